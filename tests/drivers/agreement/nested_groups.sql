-- expect: answer
SELECT u.id, row_number() OVER (ORDER BY u.id), (SELECT sum(e.id + u.id) + row_number() OVER () FROM expenses e) FROM users u;
SELECT DISTINCT ON (user_id) 'one' AS label, user_id FROM expenses WHERE user_id IS NOT NULL GROUP BY GROUPING SETS ((label, user_id), ()) ORDER BY user_id;
SELECT * FROM (SELECT 'one' AS label, count(*) FROM expenses GROUP BY ROLLUP (label) ORDER BY 2 FETCH FIRST 1 ROW WITH TIES) tied;
SELECT DISTINCT ON (user_id) 'one', user_id FROM expenses WHERE user_id IS NOT NULL GROUP BY GROUPING SETS ((1, 2), ()) ORDER BY user_id;
(SELECT DISTINCT ON (user_id) user_id, NULL FROM expenses GROUP BY ROLLUP (user_id) ORDER BY user_id) UNION ALL SELECT 1, 2;
SELECT id / 10, id + 1, count(*) FROM expenses GROUP BY ROLLUP (id / 10, id);
SELECT u.*, ROW(u.*), json_agg(u), count(*) FROM users u GROUP BY id, ROLLUP (name);
SELECT (SELECT id.id), count(*) FROM users id GROUP BY ROLLUP (id.id);

-- expect: answer or refusal
SELECT id OPERATOR(pg_catalog./) 10, count(*) FROM expenses GROUP BY ROLLUP (id / 10, id);
SELECT to_json(u), count(*) FROM users u GROUP BY id, ROLLUP (name);
SELECT (SELECT to_json(u.*)), count(*) FROM users u GROUP BY id, ROLLUP (name);
SELECT to_json(u), generate_series(1, count(*)) FROM users u GROUP BY id;
