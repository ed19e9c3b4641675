-- expect: answer
SELECT ' {"bb":1, "a":[1e2,1.50,-0,1.5E-3,0.0e1,12345678901234567890123.5], "bb":"\u00e9\/\n\u001f\ud83d\ude00", "":{}} '::jsonb;
SELECT j -> 'a', j ->> 'a', j -> 'b', j ->> 'b', j -> 'c', j ->> 'c', j -> 0, j ->> 'a.b', j::jsonb FROM (VALUES ('{"a":1, "a": [1 ,1e2], "b":"\u00e9", "c":null}'::json)) AS p (j);
SELECT j -> 0, j ->> -1, j -> -3, j -> 2, j -> '0' FROM (VALUES ('[1.0,{"b":1,"a":2}]'::jsonb), ('"x"'), ('{"0":1}'), ('null'), ('[]')) AS p (j);
SELECT j FROM (VALUES ('[]'::jsonb), ('null'), ('"b"'), ('"ab"'), ('-10'), ('-9.5'), ('0'), ('0.05'), ('9'), ('10'), ('false'), ('true'), ('[2]'), ('[[]]'), ('[1,1]'), ('{}'), ('{"b":1}'), ('{"aa":1}'), ('{"aa":1,"c":1}'), ('{"b":1,"d":1}')) AS p (j) ORDER BY j;
SELECT count(DISTINCT j) FROM (VALUES ('{"a":1,"b":2}'::jsonb), ('{"b":2.0,"a":1}')) AS p (j);
SELECT count(*) FROM (SELECT '1.0'::jsonb UNION SELECT '1'::jsonb) AS p;
SELECT CASE WHEN details = details THEN '10' END < '9' FROM expenses;
SELECT '1.5'::jsonb::int, '2.50'::jsonb::numeric, '1e2'::jsonb::float8, 'true'::jsonb::boolean, '"a"'::jsonb::text;
SELECT (j -> 'a')::numeric, (j -> 'a')::int, (j -> 'a')::float8, (j -> 'a')::numeric(4,1) FROM (VALUES ('{"a":2.50}'::jsonb), ('{}')) AS p (j);
SELECT json_array_length('[1,[2,3]]'), json_array_length(' []'::json), jsonb_array_length('[1]');
SELECT '"\u0000"'::json, '1e999'::json, 'x'::text || '[1,2]'::jsonb;
SELECT json_array(), json_array(1, NULL, 'a"', true, 1.50, json_array(2), '{"a":1}'::json), json_array('{"b":1,"a":2}'::jsonb);
SELECT json_array(i, n, r, s, b, d, tm, ts, z, u, y) FROM t;
SELECT * FROM json_each('{"a": "x", "caf\u00e9": [1 , 2.50], "a": null}');
SELECT id, e.key, e.value::text FROM expenses, json_each(details::json) AS e;
SELECT id FROM expenses WHERE details -> 'project' = ANY('{10.0,null}');

-- expect: error
CREATE TABLE c (j JSONB UNIQUE); INSERT INTO c VALUES ('1.0'), ('1');
SELECT '"\ud83d"'::json ->> 0;
SELECT '"\u0000"'::jsonb;
SELECT '"\ud800"'::jsonb;
SELECT '{"a":"\u0000"}'::json ->> 'a';
SELECT '1e999999'::jsonb;
SELECT '01'::json;
SELECT '[1,]'::jsonb;
SELECT '1'::json = '1'::json;
SELECT DISTINCT details::json FROM expenses;
SELECT '1'::json::int;
SELECT merchant ->> 'a' FROM expenses;
CREATE TABLE c (j JSONB UNIQUE); INSERT INTO c VALUES ('{"a":1,"b":2}'), ('{"b": 2, "a": 1}');

-- expect: answer or refusal
SELECT '"1"'::jsonb::int;
SELECT '1'::jsonb::boolean;
SELECT json_array_length('{}');
SELECT details || '{}' FROM expenses;
SELECT max(details) FROM expenses;

-- expect: error
SELECT j -> '-9223372036854775808' + 0 FROM t;
SELECT j::json ->> (r * 1e10)::int FROM t;

-- expect: answer
SELECT j -> 'x' -> id, j -> 'x' ->> -id, j -> 'x' -> NULL::int, j -> 'x' ->> $1::int FROM t \bind '1';
