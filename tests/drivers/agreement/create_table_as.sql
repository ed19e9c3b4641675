-- expect: answer
CREATE TABLE c AS SELECT y FROM t; SELECT y FROM c;
CREATE TABLE c AS SELECT user_id, sum(cents) AS cents FROM expenses GROUP BY 1; SELECT cents / 100 FROM c;
CREATE TABLE c AS SELECT * FROM t; SELECT * FROM c;
SET TIME ZONE 'America/New_York'; CREATE TABLE c AS SELECT * FROM t; SELECT * FROM c;
CREATE TABLE public.c AS SELECT * FROM expenses ORDER BY id DESC LIMIT 2; SELECT * FROM c;
CREATE TABLE c AS WITH c AS (SELECT d FROM t) SELECT * FROM c; SELECT d + 1 FROM c;
CREATE TABLE c AS VALUES (1.50, 'a'), (2.125, NULL); SELECT * FROM c;
CREATE TABLE c AS SELECT n / 3 AS quotient, n * n AS product, -n AS negation FROM t; SELECT * FROM c;
CREATE TABLE c AS SELECT -n AS a, abs(n) AS b, n + n AS d, round(n, 1) AS e, coalesce(n, 0) AS f FROM t WHERE false; INSERT INTO c VALUES (1.2345, 1.2345, 1.2345, 1.2345, 1.2345) RETURNING *;
CREATE TABLE c AS SELECT sum(n) AS a, max(n) AS b, avg(n) AS d FROM t; INSERT INTO c VALUES (1.2345, 1.2345, 1.2345); SELECT * FROM c;
CREATE TABLE c AS SELECT v || v AS a, upper(v) AS b, coalesce(v, 'long') AS d, max(v) OVER () AS e FROM (SELECT c AS v FROM t) s; INSERT INTO c VALUES ('long', 'long', 'long', 'long'); SELECT * FROM c;
CREATE TABLE c AS SELECT 'a'::char(3) AS a, 'abc'::bpchar AS b, 'a'::varchar AS d, 1::smallint AS e, '-0'::float8 AS f; SELECT * FROM c;
CREATE TABLE c AS SELECT '{"b": 1,  "a": 1.0}'::json AS a, '{"b": 1,  "a": 1.0}'::jsonb AS b; SELECT * FROM c;
CREATE TABLE c AS SELECT ts::timestamp(0) AS a, z::timestamptz(1) AS b, tm::time(0) AS d FROM t WHERE false; INSERT INTO c VALUES ('2026-01-01 01:02:03.66', '2026-01-01 01:02:03.66', '01:02:03.66') RETURNING *;
CREATE TABLE c AS SELECT 'a' AS a, NULL AS b, true AS "Quoted name"; SELECT * FROM c;
CREATE TABLE c AS SELECT id, $1::date AS day, $2::numeric AS amount FROM t WHERE i + 0 > $3 \bind '2026-1-2' '1.50' '1'; SELECT * FROM c;
CREATE TABLE IF NOT EXISTS c AS SELECT id FROM t; CREATE TABLE IF NOT EXISTS c AS SELECT id FROM t; SELECT * FROM c;

-- expect: error
CREATE TABLE t AS SELECT * FROM t;
CREATE TABLE c AS SELECT * FROM c;
CREATE TABLE c AS SELECT id, id FROM t;
CREATE TABLE c AS SELECT 1 / (id - 2) AS quotient FROM t;
CREATE TABLE c AS SELECT 'ab'::varchar(2) AS a; INSERT INTO c VALUES ('abc');
CREATE TABLE c AS SELECT 1::smallint AS a; INSERT INTO c VALUES (40000);
CREATE TABLE c AS SELECT 1::numeric(3,2) AS a; INSERT INTO c VALUES (10);

-- expect: answer or refusal
CREATE TABLE c AS SELECT INTERVAL '1 day' AS a; SELECT * FROM c;
CREATE TABLE c AS SELECT ARRAY[1] AS a; SELECT * FROM c;
CREATE TABLE c AS SELECT id FROM t WITH NO DATA; SELECT * FROM c;
CREATE TABLE c (a) AS SELECT id FROM t; SELECT * FROM c;
CREATE TABLE d (n NUMERIC(5,1)); CREATE TABLE c AS SELECT * FROM (SELECT max(n) AS a FROM d) s; INSERT INTO c VALUES (1.25); SELECT * FROM c;
CREATE TABLE c AS SELECT a FROM (SELECT 1::numeric(3,2) AS a) s; INSERT INTO c VALUES (10);
