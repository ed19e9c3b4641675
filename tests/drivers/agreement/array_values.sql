-- expect: answer
SELECT 1.50 OPERATOR(pg_catalog.=) 1.5, 10.0 OPERATOR(pg_catalog.<) 9 + 0.5, 1::oid OPERATOR(pg_catalog.<>) 2::oid, 'a' OPERATOR(pg_catalog.=) 'a' || 'b';
SELECT ARRAY[1, 2, NULL], ARRAY['a b', '', 'NULL'], ARRAY[1.50, 2], ARRAY[]::int[], ARRAY['1', '2']::bigint[], ARRAY[0.1::real];
SELECT ARRAY[id, i], ARRAY[n, 1], ARRAY[r], ARRAY[s, c], ARRAY[b], ARRAY[d], ARRAY[z], ARRAY[u], ARRAY[j], ARRAY[y], ARRAY[tm] FROM t ORDER BY id;
SELECT (ARRAY[n, 1])[1], (ARRAY[r])[1], (ARRAY[y])[1], (ARRAY[s, 'x'])[id], (ARRAY[1, 2, 3])[id:3], (ARRAY[1, 2, 3])[:2], (ARRAY[1, 2, 3])[2:] FROM t ORDER BY id;
SELECT a[1], a[0], a[NULL], cardinality(a), array_length(a, 1), array_length(a, 2), array_lower(a, 1), array_upper(a, 1), array_dims(a), array_ndims(a) FROM (VALUES ('{5,6}'::int[]), ('{}'), (NULL)) v (a);
SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || ARRAY[2.5], ARRAY['a'] || '{b}', ARRAY['a'] || 'b'::text, NULL::int[] || 1, array_cat(NULL::int[], NULL), array_append(NULL, 1);
SELECT ARRAY[1, 2] @> ARRAY[2], ARRAY[1] <@ '{1,2}', ARRAY[1, NULL] && ARRAY[NULL::int], ARRAY[1.0] @> ARRAY[1.00], ARRAY[1] @> '{}';
SELECT ARRAY[2] < ARRAY[10], ARRAY[1.0] = ARRAY[1.00], ARRAY[1, NULL] > ARRAY[1, 2], ARRAY['a'] < ARRAY['a', 'a'], ARRAY[2.5::float8] < ARRAY[10::float8];
SELECT DISTINCT ARRAY[amount] FROM expenses ORDER BY 1;
SELECT min(ARRAY[amount]), max(ARRAY[merchant]), greatest(ARRAY[2], ARRAY[10]) FROM expenses;
SELECT array_position(ARRAY['a', NULL], NULL), array_position(ARRAY[1, 2, 1], 1, 2), array_positions(ARRAY[1, 2, 1], 1), array_remove(ARRAY[1, NULL, 2], NULL), array_replace(ARRAY[1, 2], 2, 5);
SELECT array_to_string(ARRAY[1, NULL, 3], ','), array_to_string(ARRAY[true, NULL], '-', '?'), array_fill(7, ARRAY[3]), trim_array(ARRAY[1, 2, 3], 1);
SELECT ARRAY(SELECT amount FROM expenses e WHERE e.user_id = u.id ORDER BY e.id DESC) FROM users u ORDER BY id;
SELECT user_id, array_agg(amount ORDER BY id DESC), array_agg(DISTINCT category), array_agg(miles ORDER BY miles, id) FILTER (WHERE id > 3) FROM expenses GROUP BY 1 ORDER BY 1;
SELECT array_agg(id) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id;
SELECT string_agg(merchant, ',' ORDER BY amount DESC, id), string_agg(DISTINCT category, '/' ORDER BY category DESC) FROM expenses;
SELECT id FROM t, (SELECT ARRAY[1, 4] AS a) v WHERE id = ANY(a) ORDER BY id;
SELECT user_id FROM expenses GROUP BY 1 HAVING 'meals' = ANY(array_agg(category)) ORDER BY 1;
SELECT id, i > ALL (ARRAY[0, 7]), i <= ANY (ARRAY[7, NULL]), i = ALL ('{}'), s LIKE ANY (ARRAY['H%', 'x']), s NOT ILIKE ALL ('{h%}'), s ~ ANY ('{^w}') FROM t ORDER BY id;
SELECT id, amount >= ALL (SELECT amount FROM expenses WHERE amount > 0), cents < ANY (SELECT i FROM t), id <> ANY (SELECT 1) FROM expenses ORDER BY id;
SELECT user_id FROM expenses GROUP BY 1 HAVING count(*) >= ALL (SELECT count(*) FROM expenses GROUP BY user_id);
CREATE TABLE c (k VARCHAR(9) CHECK (k::text = ANY ((ARRAY['a'::varchar, 'b'::varchar])::text[]))); INSERT INTO c VALUES ('a'), (NULL); SELECT * FROM c ORDER BY 1;
SELECT ROW(1, 'a b', NULL, '', 1.50, true), (1, ARRAY[1, 2]), ROW(ROW('"', 2)), ROW(1, NULL) IS NULL, (NULL, NULL) IS NULL, (1, 2) IS NOT NULL;
SELECT r::text, r.* IS NULL FROM rates r ORDER BY r;
SELECT count(DISTINCT (user_id, amount)), array_agg(ROW(id, day) ORDER BY id) FROM expenses;
UPDATE t SET (i, s) = ROW(1, 'x') WHERE ROW(id, 1) = ROW(1, 1) RETURNING i, s;

-- expect: error
SELECT ARRAY[];
SELECT ARRAY[1, 'a'];
SELECT ARRAY[1] @> ARRAY['a'];
SELECT cardinality('{1}');
SELECT ARRAY(SELECT 1, 2);
SELECT array_agg(DISTINCT id ORDER BY i) FROM t;
SELECT abs(id ORDER BY id) FROM t;
CREATE TABLE c (k TEXT CHECK (k = ANY ('{a,b}'))); INSERT INTO c VALUES ('c');

-- expect: answer or refusal
SELECT ARRAY[[1, 2], [3, 4]];
SELECT ARRAY[ARRAY['a', 'b'], ARRAY['c', 'd']]::varchar[];
SELECT 'a' = ANY (ARRAY[ARRAY['a', 'b']]::text[]);
SELECT '{{1},{2}}'::int[];
SELECT a [1] FROM (SELECT ARRAY[5] AS a) v;
SELECT array_sort(ARRAY[3, NULL, 1], true), array_reverse(ARRAY[1, 2]);
CREATE TABLE c (n NUMERIC[]); INSERT INTO c SELECT array_agg(g::numeric) FROM generate_series(1, 3) g; INSERT INTO c VALUES (ARRAY[1.50, 2, 1e30]); UPDATE c SET n = ARRAY[n[2], n[3] + 1]; SELECT * FROM c;
CREATE TABLE c AS SELECT array_agg(g::numeric) AS n, array_agg(g::float8) AS f, array_agg(g::real / 3::real) AS r FROM generate_series(1, 3) g; SELECT * FROM c;
