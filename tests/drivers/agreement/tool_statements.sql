-- expect: answer
CREATE EXTENSION pg_trgm; CREATE TABLE d (id INT, doc JSONB, tags TEXT[], title TEXT); CREATE INDEX ON d USING gin (doc jsonb_path_ops) WITH (fastupdate = off); CREATE INDEX ON d USING gin (tags) WHERE id > 0; CREATE INDEX ON d USING gist (title public.gist_trgm_ops); CREATE INDEX ON d USING brin (id); CREATE INDEX ON d USING hash (title); INSERT INTO d VALUES (1, '{"a": 1}', '{x}', 'Red chair'); ALTER TABLE d ALTER title TYPE VARCHAR(20); SELECT id FROM d WHERE doc @> '{"a": 1}' AND tags && '{x}' AND title ILIKE '%CH%' AND id > 0; SELECT split_part(indexdef, ' WITH', 1), amname FROM pg_indexes JOIN pg_class ON relname = indexname JOIN pg_am a ON a.oid = relam WHERE tablename = 'd';
CREATE EXTENSION pg_trgm; SELECT similarity('Red chair', 'red chairs!'), similarity('', ''), similarity('Ünï-code 12', 'üni code'), similarity('a', NULL);
CREATE TABLE e (a TEXT CHECK (a IN ('x', 'y''s')), b VARCHAR(9) CHECK ("b" IN ('x', 'y'))); SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'e'::regclass;
CREATE TABLE e (sid VARCHAR NOT NULL COLLATE "default", span INTERVAL DAY TO SECOND, wait INTERVAL SECOND(6)) WITH (OIDS=FALSE); ALTER TABLE e DISABLE ROW LEVEL SECURITY, ENABLE TRIGGER ALL; INSERT INTO e VALUES ('a', '1 month 1:30', '5') RETURNING *;
CREATE FUNCTION add_two(n INT) RETURNS INT BEGIN ATOMIC SELECT n + 2;END; SELECT add_two(1), pg_get_functiondef('add_two'::regproc) LIKE 'CREATE OR REPLACE FUNCTION public.add_two(n %'; SELECT routine_type::text, data_type::text FROM information_schema.routines WHERE routine_name = 'add_two';
CREATE TABLE e (n INT, m INT); INSERT INTO e VALUES (1, 1); CREATE PROCEDURE p(a INT, n INT) LANGUAGE sql AS 'UPDATE e SET m = a + p.n + n'; CALL p(10, 100); TABLE e;
CREATE SEQUENCE s; DO $$BEGIN RAISE NOTICE 'at %', 1;PERFORM nextval('s');IF false THEN RAISE 'no';END IF;END$$; SELECT nextval('s');
SELECT typname, typinput::text, typoutput::text, typreceive::text, typsend::text FROM pg_type WHERE typname IN ('bool', 'int4', '_int4', 'text', 'varchar', 'numeric', 'date', 'timestamptz', 'interval', 'uuid', 'jsonb', 'inet', 'bytea', 'float8');
SELECT t.typname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE proname = 'array_recv' AND t.typname IN ('int4', '_int4');
SELECT relname, reltype > 0 FROM pg_class WHERE relname IN ('users', 'users_pkey', 'report_totals');
SELECT pg_index_column_has_property('users_pkey', 1, p) FROM unnest('{asc,desc,nulls_last}'::text[]) p;
SELECT pg_sleep(0.001)::text, pg_sleep(NULL)::text;
SET LOCAL work_mem = '64MB'; SET LOCAL enable_seqscan = off; SET LOCAL synchronous_commit = off; SET LOCAL ROLE 'admin'; RESET ROLE; SET SESSION AUTHORIZATION DEFAULT; SHOW work_mem;
SET LOCAL search_path TO "public", "$user", "Other"; SHOW search_path;
SELECT e.name::text FROM pg_catalog.pg_available_extensions() e (name, version, comment) WHERE name = 'pg_trgm';
-- expect: error
CREATE UNIQUE INDEX ON users USING hash (email);
DO $$BEGIN IF EXISTS (SELECT FROM users) THEN RAISE EXCEPTION '% users', (SELECT count(*) FROM users);END IF;END$$;
LOCK TABLE missing IN EXCLUSIVE MODE;
