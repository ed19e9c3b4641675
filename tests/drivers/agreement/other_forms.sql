-- expect: answer
SELECT amount FROM expenses ORDER BY amount DESC NULLS LAST OFFSET 2 FETCH FIRST 2 ROWS WITH TIES;
SELECT DISTINCT category, currency FROM expenses ORDER BY category FETCH FIRST ROW WITH TIES;
SELECT user_id, count(*) FROM expenses GROUP BY 1 ORDER BY 2 DESC FETCH FIRST 0 ROWS WITH TIES;
SELECT id FROM expenses ORDER BY id FETCH FIRST 2 ROWS ONLY OFFSET 3;
SELECT (jsonb_each(details)).*, id FROM expenses ORDER BY id, 1;
SELECT (jsonb_each_text(j)).key, (jsonb_each_text(j)).value || '!' FROM t ORDER BY 1;
SELECT (t).s, (t.*).n, (rates).* FROM t, rates WHERE currency = 'USD' ORDER BY id;
SELECT * FROM jsonb_populate_recordset(NULL::users, '[{"id": 7, "name": "a", "budget": 1.005, "x": 1}, {"joined_on": "2020-01-02"}]');
SELECT u.id, a FROM json_populate_record(NULL::users, '{"id": 7}') u, json_populate_record(NULL::record, '{"a": "b"}') AS r (a varchar(1));
SELECT x IS JSON, x IS NOT JSON OBJECT, x IS JSON SCALAR, x IS JSON WITH UNIQUE KEYS FROM unnest(ARRAY['1', '{"a": [{"b": 1, "b": 2}]}', '[', '', NULL]) x;
SELECT id, j @> ANY (ARRAY['{"a": 1}', NULL]::jsonb[]), j ? ALL (ARRAY['a', 's']), j ? ANY (NULL::text[]), (id, i) > ALL (SELECT id, i FROM t WHERE id < 3) FROM t ORDER BY id;
SELECT concat(VARIADIC ARRAY[true, NULL]), concat_ws(',', VARIADIC ARRAY[1.50, 2]), format('%s %L', VARIADIC ARRAY['a', 'b']), num_nulls(VARIADIC ARRAY[1, NULL]), concat(VARIADIC NULL::int[]);
SELECT json_build_object(VARIADIC ARRAY['a', 'b']), jsonb_build_array(VARIADIC ARRAY[1, NULL]), jsonb_extract_path_text(j, VARIADIC ARRAY['x', '1']) FROM t ORDER BY id;
SELECT make_date(day => 2, year => 2026, month => 1), jsonb_set('{}', '{a}', '1', create_if_missing => false), jsonb_set_lax('{"a": 1}', '{a}', NULL, null_value_treatment => 'delete_key'), jsonb_set_lax('{}', '{a}', NULL);
SELECT N'a ', U&'d\0061t\+000061 \\ '' \D83D\DE00' AS U&"\0061", U&'!0041' UESCAPE '!', unistr('\u0041\0042');
SELECT pg_typeof(n), pg_typeof(sum(id) OVER ())::text,  pg_typeof(ARRAY[d]) = 'date[]'::regtype FROM t;
SELECT format('%*s|%1$*1$s|%4$*3$L', 3, 'a', -5, 'b'), bit_count('\x1234'::bytea), (-2)::bytea, '\xfffe'::bytea::int2, '\xfffe'::bytea::int, array_to_json(ARRAY[1, 2], true), 'null'::jsonb::numeric, 'of'::bool;
SELECT pg_size_pretty(x) FROM unnest(ARRAY[0, 10239, 10240, -10751, 10752, 10485247, 10485248, 9223372036854775807]) x;
SELECT uuid_extract_version(uuidv7()), uuid_extract_version(uuidv4()), uuid_extract_timestamp(uuidv7('1 day')) > now(), uuid_extract_timestamp('C232AB00-9414-11EC-B3C8-9F6BDECED846'), uuid_extract_timestamp('017F22E2-79B0-7CC3-98C4-DC0C0C07398F');
SELECT bool_and(u > previous), min(r), max(r) FROM (SELECT u, r, lag(u) OVER (ORDER BY i) AS previous FROM (SELECT i, uuidv7() AS u, random(-1, 1) AS r FROM generate_series(1, 500) i) q) w;
SELECT user::text, current_role::text, clock_timestamp() >= statement_timestamp();
INSERT INTO w (s) VALUES ('a'), ('a'), ('b'), ('a'); DELETE FROM w a USING w b WHERE a.s = b.s AND a.ctid > b.ctid; SELECT s FROM w ORDER BY 1;
INSERT INTO w (s) VALUES ('a'), ('a'), ('b'); DELETE FROM w WHERE ctid NOT IN (SELECT min(ctid) FROM w GROUP BY s); DELETE FROM w WHERE ctid IN (SELECT ctid FROM w WHERE s = 'b' LIMIT 1); SELECT s, count(w.*) FROM t LEFT JOIN w USING (s) GROUP BY 1 ORDER BY 1;

-- expect: error
SELECT NULL ?| '{a}';
SELECT NULL @> '{}';
SELECT ARRAY[]::oidvector;
SELECT coalesce(tm, INTERVAL '1 day') FROM t;
SELECT id FROM t FETCH FIRST 2 ROWS WITH TIES;
SELECT id FROM t ORDER BY id FETCH FIRST -1 ROWS WITH TIES;
SELECT * FROM json_to_record('{"a": "bc"}') AS r (a varchar(1));
SELECT make_date(year => 2026, month => 1);
SELECT U&'\004';
SELECT '\x123456'::bytea::int2;

-- expect: answer or refusal
SELECT ctid FROM t;
CREATE TABLE excluded (k INT PRIMARY KEY, v INT); INSERT INTO excluded VALUES (1, 2) ON CONFLICT (k) DO UPDATE SET v = excluded.v;
SELECT random(2, 1);
