-- expect: answer
CREATE INDEX by_null ON t ((NULL::text::date), (NULL::date)); SELECT count(*) FROM t;
CREATE INDEX by_null ON t (id) WHERE d > CAST(NULL::varchar AS date); SELECT count(*) FROM t;
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT nextval('c_id_seq'), setval('c_id_seq', 10), nextval('"c_id_seq"'), setval('c_id_seq', 3, false); INSERT INTO c (s) VALUES ('a') RETURNING id;
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT setval('c_id_seq', max(id)), pg_get_serial_sequence('public.c', 'id'), pg_get_serial_sequence('c', 's') FROM c;
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); ALTER TABLE c RENAME TO d; CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT pg_get_serial_sequence('c', 'id'), pg_get_serial_sequence('d', 'id');
CREATE TABLE c (id BIGINT GENERATED ALWAYS AS IDENTITY, s TEXT); INSERT INTO c VALUES (DEFAULT, 'a'); INSERT INTO c OVERRIDING SYSTEM VALUE VALUES (9, 'b'); SELECT * FROM c;
CREATE TABLE c (user_id SMALLINT, title VARCHAR(9), FOREIGN KEY (title, user_id) REFERENCES reports (title, user_id));
ALTER TABLE rates ADD COLUMN owner BIGINT REFERENCES users CHECK (owner > 0); SELECT * FROM rates;
CREATE TABLE c (i INTEGER); CREATE VIEW d AS WITH c AS (SELECT 1 AS c) SELECT c FROM c; DROP TABLE c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES c); INSERT INTO c VALUES (1, NULL), (2, 1), (3, 2); DROP TABLE c;

-- expect: error
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT setval('c_id_seq', 0);
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT nextval('c_s_seq');
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); SELECT pg_get_serial_sequence('c', 'missing');
CREATE TABLE c (id BIGINT GENERATED ALWAYS AS IDENTITY, s TEXT); SELECT setval('c_id_seq', 9223372036854775807); INSERT INTO c (s) VALUES ('a');
CREATE TABLE c (id BIGINT GENERATED ALWAYS AS IDENTITY, s TEXT); INSERT INTO c SELECT 1, 'a';
CREATE TABLE c (i BIGINT DEFAULT nextval('missing_seq'));
CREATE TABLE c (i BIGINT DEFAULT missing(1));
CREATE TABLE c (i BIGINT DEFAULT 1 DEFAULT 2);
CREATE TABLE c (i BIGINT NULL NOT NULL);
CREATE TABLE c (i BIGINT REFERENCES users (missing));
CREATE TABLE c (i BIGINT REFERENCES report_totals (id));
CREATE TABLE c (i NUMERIC(9,2) REFERENCES users);
CREATE TABLE c (i BIGINT); CREATE TABLE d (i BIGINT REFERENCES c);
ALTER TABLE rates ADD COLUMN merchant TEXT REFERENCES expenses (merchant);
CREATE VIEW c AS SELECT missing FROM rates;
CREATE VIEW c AS SELECT 1 AS i; CREATE VIEW d AS SELECT (SELECT i FROM rates, c LIMIT 1); DROP VIEW c;
CREATE TABLE c (i BIGINT PRIMARY KEY); CREATE TABLE d (i BIGINT REFERENCES c); DROP TABLE c;
CREATE TABLE c (i BIGINT); CREATE UNIQUE INDEX u ON c (i); CREATE TABLE d (i BIGINT REFERENCES c (i)); DROP INDEX u;
TRUNCATE report_totals;
