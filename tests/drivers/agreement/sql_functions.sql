-- expect: answer
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; SELECT gross(10), gross(cents, 0.07), public.gross(NULL) FROM expenses; SELECT gross(sum(cents)), gross(gross(1)) FROM expenses GROUP BY user_id; SELECT gross($1) \bind '5'; SELECT * FROM gross(3); SELECT g FROM gross(3) g;
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; CREATE TABLE c (net NUMERIC CHECK (gross(net) < 100), total NUMERIC GENERATED ALWAYS AS (gross(net)) STORED, fee NUMERIC DEFAULT gross(1)); CREATE INDEX ON c (gross(net)); INSERT INTO c (net) VALUES (10) RETURNING *, gross(net);
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; CREATE VIEW v AS SELECT gross(10); CREATE OR REPLACE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql RETURN net + rate; SELECT * FROM v; SELECT pg_get_function_arguments(oid), pg_get_function_result(oid) FROM pg_proc WHERE proname = 'gross'; DROP FUNCTION gross(numeric, numeric) CASCADE; SELECT count(*) FROM pg_views WHERE viewname = 'v';
CREATE FUNCTION spent(id BIGINT) RETURNS BIGINT STABLE STRICT LANGUAGE sql AS 'SELECT coalesce(sum(cents), 0) FROM expenses WHERE user_id = spent.id'; SELECT id, spent(id), spent(NULL) FROM users; WITH expenses AS (SELECT 1 AS user_id, 5 AS cents) SELECT spent(1); UPDATE users SET name = spent(id)::text RETURNING name;
CREATE FUNCTION costs(minimum INT) RETURNS TABLE (id BIGINT, dollars NUMERIC) LANGUAGE sql AS $$ SELECT id, cents / 100.0 FROM expenses WHERE cents >= minimum ORDER BY id $$; SELECT * FROM costs(500); SELECT u.id, c.dollars FROM users u JOIN costs(u.id::int * 300) c ON c.id = u.id; SELECT count(costs.id) FROM users, LATERAL costs(id::int);
CREATE FUNCTION first_email(low TEXT) RETURNS TEXT LANGUAGE sql AS 'SELECT email FROM users WHERE email > low ORDER BY id DESC'; SELECT first_email(''), first_email('zzz'); SELECT * FROM first_email('zzz');
CREATE FUNCTION shadowed(id INT) RETURNS BIGINT LANGUAGE sql AS 'SELECT count(*) FROM users WHERE id = id'; SELECT shadowed(1);
CREATE FUNCTION twice(x FLOAT8) RETURNS BOOLEAN LANGUAGE sql AS 'SELECT x = x'; SELECT twice(random());
CREATE FUNCTION halve(x FLOAT8) RETURNS FLOAT8 LANGUAGE sql AS 'SELECT x / 2'; SELECT count(DISTINCT halve(random())) FROM generate_series(1, 5);
CREATE FUNCTION find_email(key BIGINT) RETURNS TEXT LANGUAGE sql AS 'SELECT email FROM users WHERE id = key'; SELECT find_email(min(id)) FROM users;
CREATE FUNCTION evens(n INT) RETURNS SETOF INT LANGUAGE sql AS 'SELECT 2 * i FROM generate_series(1, n) i'; SELECT evens(3); SELECT * FROM evens(2);
CREATE SCHEMA a; CREATE FUNCTION a.people() RETURNS SETOF users LANGUAGE sql AS 'SELECT * FROM users'; SELECT id, email FROM a.people();
CREATE FUNCTION year_of(year DATE) RETURNS INT LANGUAGE sql AS 'SELECT extract(year FROM year)'; SELECT year_of('2026-04-01');
-- expect: error
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; SELECT gross('a'::text);
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; SELECT gross();
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; CREATE VIEW v AS SELECT gross(10); DROP FUNCTION gross;
CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$; CREATE FUNCTION gross(net NUMERIC, rate NUMERIC DEFAULT 0.2) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS $$ SELECT round(net * (1 + rate), 2) $$;
CREATE FUNCTION f() RETURNS INT LANGUAGE sql AS 'SELECT missing FROM users';
-- expect: answer or refusal
CREATE FUNCTION twice(x FLOAT8) RETURNS BOOLEAN LANGUAGE sql AS 'SELECT x = x'; SELECT twice(random()) FROM users;
CREATE FUNCTION find_email(key BIGINT) RETURNS TEXT LANGUAGE sql AS 'SELECT email FROM users WHERE id = key'; SELECT find_email(count(*)) FROM users;
CREATE FUNCTION find_email(key BIGINT) RETURNS TEXT LANGUAGE sql AS 'SELECT email FROM users WHERE id = key'; SELECT id, find_email(row_number() OVER (ORDER BY id)) FROM users;
CREATE FUNCTION make_key() RETURNS UUID LANGUAGE sql AS 'SELECT gen_random_uuid() AS key'; SELECT count(DISTINCT make_key()) FROM users;
CREATE FUNCTION square(x FLOAT8) RETURNS FLOAT8 LANGUAGE sql AS 'SELECT x * x'; SELECT count(DISTINCT square(random())) FROM users;
CREATE FUNCTION f(n INT) RETURNS INT LANGUAGE sql AS 'SELECT 1'; CREATE OR REPLACE FUNCTION f(n INT) RETURNS INT LANGUAGE sql AS 'SELECT CASE WHEN n < 1 THEN 1 ELSE n * f(n - 1) END'; SELECT f(3);
