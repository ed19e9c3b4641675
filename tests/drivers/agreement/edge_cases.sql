-- expect: answer
SELECT * FROM json_each($1) \bind '{"a":"x"}';
SELECT value FROM json_each(' {"a":"x"}');
SELECT json('{"a":  1}'), json(j), json(j::text) FROM t;
SELECT k IN (v, x), k IN ('a ', x || 'z'), k BETWEEN v AND x FROM (SELECT 'a'::char(3) k, 'a '::varchar v, 'a '::text x, id FROM t) s;
SELECT c::char(3)::bpchar, (s || ' ')::bpchar, (c || ' ')::bpchar = 'ab', 'a '::bpchar, CHAR 'abc', CHAR 'a ' FROM t;
INSERT INTO w (i, r) VALUES (9007199254740993, 9007199254740992); SELECT i = 9007199254740992::float8, i > r, i = r + 0, i IN (r, 1) FROM w;
SELECT id FROM t WHERE id = $1::float8 OR i < $2::float8 \bind '1' '-0.5';
INSERT INTO w (id, r) VALUES (1, 0.3), (2, 0.4), (3, 0.1), (4, 0.2), (5, NULL), (6, 0.7), (7, 0.8), (8, NULL); SELECT id, count(*) OVER (ORDER BY r RANGE 0.1 PRECEDING), count(*) OVER (ORDER BY r DESC RANGE 0.1 PRECEDING), count(*) OVER (ORDER BY r NULLS FIRST RANGE BETWEEN 0.3 PRECEDING AND 0.1 PRECEDING), count(*) OVER (ORDER BY r RANGE BETWEEN 0.3 PRECEDING AND 0.1 PRECEDING), count(*) OVER (ORDER BY r DESC RANGE BETWEEN 0.3 PRECEDING AND 0.1 PRECEDING), count(*) OVER (ORDER BY r DESC NULLS LAST RANGE BETWEEN 0.1 PRECEDING AND 0.1 FOLLOWING), count(*) OVER (ORDER BY r RANGE BETWEEN 0.1 FOLLOWING AND 0.3 FOLLOWING) FROM w;
SET TIME ZONE 'Asia/Tokyo'; SELECT right(CURRENT_TIME::text, 3), CURRENT_TIME::text = substr(now()::text, 12);
SET TIME ZONE 'Asia/Tokyo'; INSERT INTO w (tm) VALUES (CURRENT_TIME) RETURNING tm = now()::time;
SELECT id FROM t ORDER BY 0x1::int, id DESC;
SELECT (SELECT d IN (ts, '2026-04-15 10:00')) FROM t;
CREATE TABLE Receipts (Id INT, "Total" INT); SELECT table_name::text, column_name::text FROM information_schema.columns WHERE table_name = 'receipts';
CREATE TABLE "Receipts" (id INT); SELECT count(*) FROM information_schema.tables WHERE table_name = 'Receipts';
CREATE TABLE c ("user" TEXT); INSERT INTO c VALUES ('ann'); SELECT "user", c.user FROM c;
CREATE TABLE c (id NUMERIC PRIMARY KEY, parent NUMERIC REFERENCES c); INSERT INTO c VALUES (1.0, 1.00) RETURNING *;
CREATE TABLE p (id NUMERIC PRIMARY KEY); CREATE TABLE c (id NUMERIC REFERENCES p ON UPDATE CASCADE); INSERT INTO p VALUES (1.0); INSERT INTO c VALUES (1.0); UPDATE p SET id = 1.00; SELECT * FROM c;

-- expect: answer or refusal
SELECT v IN (k, x) FROM (SELECT 'b'::char(3) k, 'a '::varchar v, 'a'::varchar x, id FROM t) s;
INSERT INTO w (i) VALUES (9007199254740993); SELECT i = $1::float8 FROM w \bind '9007199254740992';
SELECT like('ab', 'a%');
SELECT TIMESTAMP '2026-01-01' + '1 day 3 hours'::interval day;
CREATE TABLE c ("user" TEXT); INSERT INTO c VALUES ('ann'); SELECT count(*) FROM c WHERE user = 'ann';
