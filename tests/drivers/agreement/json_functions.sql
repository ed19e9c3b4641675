-- expect: answer
SELECT details #> '{client,id}', details #>> '{tags,-1}', details::json #> '{}', jsonb_extract_path_text(details, 'client', 'name'), details['tags'][0], jsonb_typeof(details -> 'project') FROM expenses ORDER BY id;
SELECT details @> '{"tags": ["b"]}', details <@ '{"project": 10.0, "billable": false}', details ? 'note', details ?| ARRAY['tip', 'x'], details ?& '{project,billable}' FROM expenses ORDER BY id;
SELECT '[1, [2]]'::jsonb @> '1', '[1, [2]]'::jsonb @> '2', '["a"]'::jsonb ? 'a', '"a"'::jsonb ? 'a', '[1]'::jsonb || '2', '{"a": 1}'::jsonb || '[2]', '["a", 1]'::jsonb - 'a', '[1, 2]'::jsonb - -1;
SELECT details || '{"project": 1, "z": null}', details - 'project', details - ARRAY['tags', 'note'], details #- '{tags,0}', jsonb_strip_nulls(details), jsonb_pretty(details) FROM expenses ORDER BY id;
SELECT jsonb_set(details, '{client,id}', '7'), jsonb_set(details, '{new}', '1', false), jsonb_set(details, '{tags,9}', '"c"'), jsonb_insert(details, '{tags,0}', '0', true) FROM expenses ORDER BY id;
SET TIME ZONE 'Asia/Kolkata'; SELECT to_json(t), to_jsonb(t.*), json_build_object('n', n, 1, z, 'a', ARRAY[s]), jsonb_build_array(r, j, NULL, tm), row_to_json(ROW(id, y), true), array_to_json(ARRAY[d]) FROM t ORDER BY id;
SELECT json_build_object(), jsonb_build_array(), json_object('{a,1,b,NULL}'), jsonb_object(ARRAY['b', 'a'], ARRAY['1', '2']), json_strip_nulls('{"a": [null], "b": null}');
SELECT json_agg(amount ORDER BY id), jsonb_agg(DISTINCT category), json_object_agg(id, day ORDER BY id), jsonb_object_agg(id, details) FROM expenses;
SELECT u.id, json_agg(r ORDER BY r.id) FROM users u LEFT JOIN reports r ON r.user_id = u.id GROUP BY 1 ORDER BY 1;
SELECT id, tag, value FROM expenses, jsonb_array_elements_text(details -> 'tags') tag ORDER BY 1, 2;
SELECT id, e.* FROM expenses, jsonb_each(details) e ORDER BY 1, 2;
SELECT * FROM json_each_text('{"a": "x", "b": null, "a": [1,  2]}') WITH ORDINALITY;
SELECT * FROM json_each('{"a": 1.0}') WITH ORDINALITY;
SELECT json_array_elements('[1, {"a":  2}]'), jsonb_object_keys('{"bb": 1, "c": 2}');

-- expect: error
SELECT json_build_object(NULL, 1);
SELECT jsonb_set('[1]', '{a}', '2');
SELECT '{}'::json @> '{}';
