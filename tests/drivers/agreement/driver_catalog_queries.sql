-- expect: answer
SELECT t.typname, p.proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typinput WHERE t.typname IN ('bool', '_int4', 'int8', 'numeric', 'timestamptz', 'text', 'jsonb', 'bytea') ORDER BY 1;
CREATE TABLE b (a FLOAT8 DEFAULT 1.0e-05, b FLOAT8 DEFAULT .00001, c NUMERIC DEFAULT 1.5e20, d NUMERIC DEFAULT -1E3, e NUMERIC DEFAULT 1.50, f FLOAT8 DEFAULT 5.); SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'b'::regclass ORDER BY adnum;
