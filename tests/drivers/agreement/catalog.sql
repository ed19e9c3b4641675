-- expect: answer
SELECT relname::text, relkind, relnatts, relhasindex FROM pg_class WHERE relnamespace = 'public'::regnamespace;
SELECT attrelid::regclass::text, attname::text, attnum, atttypid, atttypmod, format_type(atttypid, atttypmod), attnotnull, atthasdef, attidentity, attgenerated FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'users'::regclass, 'report_totals'::regclass, 'reports_user_id_title_key'::regclass) AND attnum > 0;
SELECT conname::text, contype, conkey, confkey, confdeltype, confrelid::regclass FROM pg_constraint WHERE connamespace = 2200 AND contype <> 'n';
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 2200 AND contype NOT IN ('c', 'n');
SELECT indexrelid::regclass, indkey, indisunique, indisprimary, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid IN ('users'::regclass, 'expenses'::regclass);
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'reports'::regclass;
SELECT column_name::text, data_type::text, is_nullable::text, character_maximum_length::int, numeric_precision::int, numeric_scale::int, udt_name::text FROM information_schema.columns WHERE table_name IN ('t', 'users');
SELECT table_name::text, table_type::text FROM information_schema.tables WHERE table_schema = 'public';
SELECT constraint_name::text, column_name::text, ordinal_position::int FROM information_schema.key_column_usage WHERE table_schema = 'public';
SELECT 'int4'::regtype, 'varchar'::regtype::oid, 23::regtype::text, to_regtype('missing'), $1::regclass::text, quote_ident('Order'), current_schemas(true)::text \bind public.users;
ALTER TABLE w DROP i; ALTER TABLE w ADD x SERIAL; SELECT attname::text, attnum FROM pg_attribute WHERE attrelid = 'w'::regclass AND attnum > 0 AND NOT attisdropped; SELECT column_default::text FROM information_schema.columns WHERE table_name = 'w' AND column_name = 'x';
SELECT table_name::text FROM information_schema.tables WHERE (table_schema = $1::text AND table_name = 't') OR (table_schema = $2::text AND table_name = 'w') \bind public public;
SELECT (e).x::int, n::int FROM (SELECT information_schema._pg_expandarray(indkey) AS e, (information_schema._pg_expandarray(indkey)).n FROM pg_index WHERE indrelid = 'reports'::regclass) keys;
SELECT (current_database() || '.public.users')::regclass, '"pg_catalog"."_text"'::regtype;
SELECT current_setting('TimeZone'), current_setting('app.missing', true), pg_backend_pid() > 0;
