-- expect: answer
ALTER TABLE users ADD created_at TIMESTAMPTZ NOT NULL DEFAULT now(); INSERT INTO users (id, email) VALUES (9, 'x'); SELECT id, created_at = now() FROM users; ALTER TABLE users DROP created_at;
SET TIME ZONE 'Asia/Kolkata'; ALTER TABLE expenses ADD a TIMESTAMP DEFAULT CURRENT_TIMESTAMP; ALTER TABLE expenses ADD b DATE DEFAULT CURRENT_DATE + 30; SELECT a = LOCALTIMESTAMP, b - CURRENT_DATE FROM expenses; ALTER TABLE expenses DROP a; ALTER TABLE expenses DROP b;
ALTER TABLE reports ADD token UUID NOT NULL UNIQUE DEFAULT gen_random_uuid(); SELECT count(DISTINCT token) FROM reports; ALTER TABLE reports DROP token; SELECT * FROM reports WHERE user_id = 2;
ALTER TABLE rates ADD number BIGSERIAL UNIQUE; SELECT count(DISTINCT number) FROM rates; ALTER TABLE rates DROP number;
ALTER TABLE rates ADD a NUMERIC(8,2) DEFAULT 1.0 / 3; ALTER TABLE rates ADD b CHAR(4) DEFAULT upper('a'); ALTER TABLE rates ADD c BIGINT DEFAULT nullif(1, 1); SELECT * FROM rates;
ALTER TABLE expenses ADD total BIGINT GENERATED ALWAYS AS (cents * quantity) STORED; UPDATE expenses SET cents = 1 WHERE id = 2; SELECT id, total FROM expenses;
ALTER TABLE rates ADD owner BIGINT NOT NULL DEFAULT 4 REFERENCES users ON DELETE CASCADE; SELECT * FROM rates; DELETE FROM users WHERE id = 4; SELECT * FROM rates;
ALTER TABLE users ADD mentor BIGINT DEFAULT abs(-1) REFERENCES users; SELECT * FROM users;
ALTER TABLE reports ADD code TEXT CONSTRAINT By_Code UNIQUE NOT DEFERRABLE; ALTER TABLE reports ADD "Slug" NUMERIC UNIQUE; UPDATE reports SET code = id::text, "Slug" = id; INSERT INTO reports (id, user_id, "Slug") VALUES (1, 1, 10.0) ON CONFLICT ("Slug") DO UPDATE SET code = 'x'; SELECT id FROM reports WHERE code = 'x'; SELECT id FROM reports WHERE user_id = 2 AND title = 'Offsite'; SELECT relname::text FROM pg_class WHERE relname IN ('by_code', 'reports_Slug_key');
ALTER TABLE users ADD code BIGINT UNIQUE REFERENCES users (code); CREATE TABLE c (code BIGINT REFERENCES users (code)); DROP TABLE c; ALTER TABLE users DROP code;
ALTER TABLE reports DROP title; INSERT INTO reports (id, user_id) VALUES (1, 2); SELECT * FROM reports WHERE id < 12;
CREATE TABLE c (a TEXT UNIQUE, b TEXT UNIQUE CHECK (b <> a), k BIGINT, PRIMARY KEY (k), CONSTRAINT pair UNIQUE (b, a), CHECK (a < b), CHECK (k > 0), FOREIGN KEY (a) REFERENCES rates DEFERRABLE); INSERT INTO c VALUES ('EUR', 'x', 1); ALTER TABLE c DROP a; INSERT INTO c VALUES ('x', 2), ('y', 1), ('z', 3) ON CONFLICT DO NOTHING; SELECT * FROM c;
CREATE INDEX a ON expenses (day DESC NULLS LAST, cents NULLS FIRST); CREATE UNIQUE INDEX b ON t (lower(s) NULLS LAST); SELECT day, cents FROM expenses ORDER BY day DESC NULLS LAST, cents NULLS FIRST;

-- expect: error
ALTER TABLE rates ADD code TEXT UNIQUE DEFAULT 'a';
ALTER TABLE rates ADD created_at TIMESTAMPTZ UNIQUE DEFAULT now();
ALTER TABLE rates ADD code TEXT UNIQUE; UPDATE rates SET code = 'a';
ALTER TABLE rates ADD code TEXT UNIQUE NOT NULL;
ALTER TABLE rates ADD code JSON UNIQUE;
ALTER TABLE rates ADD code BIGINT NOT NULL DEFAULT nullif(1, 1);
ALTER TABLE rates ADD day DATE DEFAULT CURRENT_DATE CHECK (day < '2000-01-01');
ALTER TABLE rates ADD owner BIGINT DEFAULT 99 REFERENCES users;
ALTER TABLE rates ADD owner BIGINT DEFAULT abs(99) REFERENCES users DEFERRABLE INITIALLY DEFERRED;
ALTER TABLE expenses ADD total BIGINT NOT NULL GENERATED ALWAYS AS (cents * quantity) STORED;
ALTER TABLE expenses ADD total BIGINT UNIQUE GENERATED ALWAYS AS (cents * quantity) STORED;
CREATE TABLE c (id INT REFERENCES w (id)); ALTER TABLE w DROP id;
CREATE TABLE c (id INT UNIQUE, parent INT REFERENCES c (id)); ALTER TABLE c DROP id;
CREATE TABLE c (a BIGINT, b TEXT, FOREIGN KEY (a, b) REFERENCES reports (user_id, title)); ALTER TABLE reports DROP title;
CREATE TABLE c (a INT UNIQUE, b INT, CHECK (a < b), CHECK (b > 0)); ALTER TABLE c DROP a; INSERT INTO c VALUES (0);
-- expect: answer
CREATE TABLE items (x TEXT, k INT PRIMARY KEY, y INT); INSERT INTO items VALUES ('a', 1, 2); ALTER TABLE items DROP x; INSERT INTO items VALUES (3, 4); INSERT INTO items SELECT k + 10, y FROM items; UPDATE items SET y = y + 1 WHERE k = 1; SELECT *, to_jsonb(items) FROM items ORDER BY k;
CREATE TABLE items (k INT PRIMARY KEY, x TEXT, y TEXT COLLATE "C"); INSERT INTO items VALUES (1, 'a', 'b'); ALTER TABLE items DROP x, ADD x INT DEFAULT 5; INSERT INTO items VALUES (1, 'c', 6), (2, 'd', DEFAULT) ON CONFLICT (k) DO UPDATE SET y = excluded.y RETURNING *;
CREATE TABLE items (k INT, x INT, y INT); INSERT INTO items VALUES (1, 2, 3); CREATE TABLE copies AS SELECT * FROM items; ALTER TABLE items DROP x; ALTER TABLE copies DROP y; INSERT INTO copies SELECT * FROM items; SELECT * FROM items NATURAL JOIN copies ORDER BY x;
CREATE TABLE items (k INT, x INT GENERATED ALWAYS AS (k * 2) STORED, y INT); INSERT INTO items (k, y) VALUES (1, 2); ALTER TABLE items DROP x; INSERT INTO items VALUES (3, 4); ALTER TABLE items ALTER y TYPE TEXT; CREATE TABLE copies (LIKE items); INSERT INTO copies SELECT * FROM items; SELECT * FROM copies ORDER BY k;
CREATE TABLE items (k INT, x INT, y INT DEFAULT 7); INSERT INTO items VALUES (1, 2, 3); ALTER TABLE items DROP x; SELECT column_name::text, ordinal_position::int, column_default::text FROM information_schema.columns WHERE table_name = 'items' ORDER BY 2;
CREATE TABLE items (k INT); INSERT INTO items VALUES (1); ALTER TABLE items ADD a TIMESTAMPTZ NOT NULL DEFAULT now(), ADD b FLOAT DEFAULT 1 / 3.0::float, ADD c BYTEA DEFAULT decode('00ff', 'hex'), ADD d TEXT DEFAULT upper('it''s'), ADD e NUMERIC DEFAULT round(1.005, 2), ADD f JSONB DEFAULT jsonb_build_object('a', 1), ADD g INT[] DEFAULT ARRAY[1, 2], ADD h FLOAT DEFAULT '-Infinity'::float * 2; INSERT INTO items (k) VALUES (2); SELECT k, a = now(), b, c, d, e, f, g, h FROM items ORDER BY k;
CREATE TABLE items (k INT); INSERT INTO items VALUES (1); ALTER TABLE items ADD a TEXT DEFAULT lower('A'); ALTER TABLE items ALTER a SET DEFAULT 'b'; INSERT INTO items (k) VALUES (2); ALTER TABLE items ALTER a DROP DEFAULT; INSERT INTO items (k) VALUES (3); CREATE INDEX ON items (a); SELECT k, a, (SELECT k FROM items WHERE a = 'a') AS first FROM items ORDER BY k;
-- expect: error
CREATE TABLE items (k INT, x INT); INSERT INTO items VALUES (1, 2); ALTER TABLE items DROP x; INSERT INTO items VALUES (1, 2);
CREATE TABLE items (k INT); INSERT INTO items VALUES (1), (2); ALTER TABLE items ADD x INT DEFAULT abs(-1) CHECK (x >= k);
CREATE TABLE items (k INT); INSERT INTO items VALUES (1), (2); ALTER TABLE items ADD x INT DEFAULT 1; UPDATE items SET x = NULL WHERE k = 2; ALTER TABLE items ALTER x SET NOT NULL;
CREATE TABLE items (k INT PRIMARY KEY); INSERT INTO items VALUES (1), (2); ALTER TABLE items ADD x INT DEFAULT 3, ADD FOREIGN KEY (x) REFERENCES items;
CREATE TABLE parents (a INT PRIMARY KEY, b INT UNIQUE); INSERT INTO parents VALUES (1, 2); CREATE TABLE items (k INT REFERENCES parents); INSERT INTO items VALUES (1); ALTER TABLE items ADD FOREIGN KEY (k) REFERENCES parents (b);
