-- expect: answer
CREATE TABLE c (a INTEGER, b INT, s SERIAL, r REAL, f FLOAT, p FLOAT(24), q FLOAT(25), g pg_catalog.int4); INSERT INTO c (a, b, r, f, p, q, g) VALUES (1250, 2, 0.1, 0.1, 0.1, 0.1, 1) RETURNING *; SELECT a + 100, sum(a), r = 0.1, r = '0.1', r IN (0.1, 0.2), r IN (0.1), r BETWEEN 0.1 AND 0.2, r = ANY (ARRAY[0.1, 0.2]), nullif(r, 0.1) FROM c GROUP BY a, r;
SELECT 1, length('a'), 1::integer, CAST('2' AS INT), 2147483648, -2147483648, DATE '2026-01-02' - DATE '2026-01-01', 1 << 31;
SELECT 0.1::real + 0.2::real, 0.1::real + 1, 0.1::real * 0.5, 1::real / 3::real, -0.1::real, abs(0.1::real), 0.1::real::float8, 0.1::real::text, concat(0.1::real), coalesce(0.1::real, 1), 16777217::real, 16777217 = 16777216::real;
SELECT 1234567::real, 999999::real, 1e-5::real, 0.0001::real, 3.4e38::real, 1e-45::real, 1.2345678::real::numeric, 1.2345678::real::numeric(9,7), 2.5::real::int, 'Infinity'::real, '{0.1,2}'::real[];
SELECT x::numeric, x::numeric(14,7), x::text, x::bigint, x * x, x + 1.5 FROM (VALUES (1.2345678::real), (123456.78::real)) v (x);
SELECT sum(x), avg(x), min(x), sum(x) OVER () FROM (VALUES (0.1::real), (0.1::real), (0.1::real)) v (x) GROUP BY x;
CREATE TABLE c (n NUMERIC, m NUMERIC(9,7), s TEXT, r REAL); INSERT INTO c (r) VALUES (1.2345678); UPDATE c SET n = r, m = r, s = r RETURNING *;
CREATE TABLE c (code NATIONAL CHAR(3), name NATIONAL CHARACTER VARYING(4), one NCHAR); INSERT INTO c VALUES ('EU ', 'a ', 'x') RETURNING code = 'EU', *;
SELECT 'debit'::"char", 'a'::"char" = 'ab', 'a'::"char" = 'ab'::text, 'é'::"char", 'ab'::national char, 'a'::"char" IN ('a', 'b');
CREATE TABLE c (kind "char"); INSERT INTO c VALUES ('debit') RETURNING kind, kind = 'd';
CREATE TABLE Fees (FeeId INT, "Rate" INT); INSERT INTO Fees VALUES (1, 2) RETURNING FeeId, *; SELECT FeeId, FeeId AS Other, 1 AS "Kept", * FROM Fees; SELECT * FROM Fees f (Renamed); WITH W2 (Named) AS (SELECT 1) SELECT * FROM W2;
CREATE TABLE c ("Rate" INT); CREATE VIEW Cv AS SELECT 1 AS Rate, "Rate" AS "Kept" FROM c; SELECT * FROM cv; ALTER TABLE c RENAME "Rate" TO Price; SELECT * FROM c;
CREATE TABLE a (id INT, amount INT); CREATE VIEW short_list (K) AS SELECT id, amount FROM a; SELECT * FROM short_list;
CREATE TABLE n (id SERIAL); SELECT count(*) FROM pg_class WHERE relname = 'n_id_seq';
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c VALUES (9223372036854775807, 1), (70000, 2); INSERT INTO c (n) SELECT 1 WHERE false; SELECT sum(id), max(id) FROM c;

-- expect: error
SELECT 2147483647 + 1;
SELECT coalesce('a'::"char", 'bc'::text);
SELECT 2147483648::integer;
SELECT 3e38::real * 2::real;
SELECT 1e-40::real * 1e-10::real;
SELECT 1e39::real;
CREATE TABLE c (a INTEGER); INSERT INTO c VALUES (2147483648);
CREATE TABLE c (a INTEGER PRIMARY KEY); INSERT INTO c VALUES (2147483648);
CREATE TABLE c (kind charge_kind);
CREATE TABLE c (state print_state);
SELECT '1'::print_state;
CREATE TABLE a (id INT); CREATE VIEW long_list (k, l) AS SELECT id FROM a;
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c (n) VALUES (1);
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c (n) SELECT 1 ON CONFLICT DO NOTHING;
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c VALUES (DEFAULT, 1);
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c DEFAULT VALUES;
CREATE TABLE c (id BIGINT PRIMARY KEY, n INT); INSERT INTO c VALUES (NULL, 1);

-- expect: answer or refusal
CREATE TABLE c (nights int4range); INSERT INTO c VALUES ('7');
