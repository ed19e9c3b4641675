-- expect: answer
SELECT 'a'::char(3)::bytea, '9'::char(3)::json, '9'::char(3)::jsonb, '9'::char(3)::int, 'a'::char(3)::text;
SELECT c::bytea, c::json FROM (SELECT '9'::char(3) AS c UNION ALL SELECT '10'::char(3)) t;
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::char(36)::uuid;
UPDATE w SET i = (SELECT count(*) FILTER (WHERE o.id < w.id) FROM w o);

-- expect: error
SELECT 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::char(40)::uuid;
DELETE FROM w WHERE EXISTS (SELECT sum(2) FILTER (WHERE EXISTS (SELECT 1 FROM w o WHERE o.id = w.id)) FROM rates);
UPDATE w SET i = (SELECT count(*) FILTER (WHERE w.id > 0) FROM rates);
UPDATE w SET i = 1 RETURNING (SELECT max(2) FILTER (WHERE (SELECT w.id) > 0) FROM rates);
