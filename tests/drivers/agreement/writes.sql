-- expect: answer
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER); INSERT INTO c VALUES (1, 9), (2, 1), (3, 2); DELETE FROM c WHERE parent NOT IN (SELECT id FROM c); SELECT * FROM c;
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INTEGER); INSERT INTO c VALUES (1, 9), (2, 1), (3, 2); DELETE FROM c WHERE NOT EXISTS (SELECT 1 FROM c p WHERE p.id = c.parent); SELECT * FROM c;
UPDATE expenses SET cents = 1000 * cents / (SELECT sum(cents) FROM expenses o WHERE o.user_id = expenses.user_id); SELECT id, cents FROM expenses;
UPDATE expenses SET amount = (SELECT sum(amount) FROM expenses o WHERE o.id <= expenses.id); SELECT id, amount FROM expenses;
UPDATE expenses SET amount = (SELECT total FROM report_totals WHERE id = report_id); SELECT id, amount FROM expenses;
UPDATE expenses SET amount = 0 WHERE amount >= (SELECT avg(amount) FROM expenses o WHERE o.category = expenses.category); SELECT id, amount FROM expenses;
UPDATE expenses SET cents = 0 WHERE user_id = 1 RETURNING id, (SELECT sum(cents) FROM expenses o WHERE o.user_id = expenses.user_id);
DELETE FROM expenses WHERE user_id = 1 RETURNING id, (SELECT count(*) FROM expenses);
INSERT INTO expenses (id, cents) VALUES (20, (SELECT max(cents) + 1 FROM expenses)), (21, (SELECT max(cents) + 1 FROM expenses)) RETURNING cents;
INSERT INTO rates VALUES ('USD', 0), ('EUR', 0) ON CONFLICT (currency) DO UPDATE SET rate = (SELECT sum(rate) FROM rates o WHERE o.currency <> excluded.currency); SELECT * FROM rates;
INSERT INTO expenses (id, merchant, amount) SELECT id + 100, merchant, -amount FROM expenses WHERE report_id = 10 RETURNING *;
DELETE FROM expenses WHERE id NOT IN (SELECT min(id) FROM expenses GROUP BY amount) RETURNING id;
DELETE FROM expenses WHERE id IN (SELECT id FROM expenses ORDER BY spent_at LIMIT 2) RETURNING id;
DELETE FROM users WHERE id = 3; SELECT id FROM reports;
DELETE FROM reports WHERE status = 'approved'; SELECT id FROM expenses;
DELETE FROM users; SELECT id FROM expenses;
UPDATE expenses SET cents = cents * 1.075, quantity = amount, amount = amount / 3 RETURNING id, cents, quantity, amount;
UPDATE expenses SET quantity = miles, amount = miles * 0.655, miles = amount RETURNING id, quantity, amount, miles;
UPDATE expenses SET merchant = amount, category = spent_at RETURNING id, merchant, category;
UPDATE expenses SET merchant = category, category = merchant RETURNING id, merchant, category;
UPDATE users SET is_active = NOT is_active, name = is_active RETURNING *;
UPDATE users SET budget = budget - $1 WHERE id = $2 AND budget >= $1 RETURNING budget \bind 0.505 2;
UPDATE reports SET status = $1, version = version + 1 WHERE id = $2 AND version = $3 \bind paid 10 2;
UPDATE reports SET status = DEFAULT, title = NULL WHERE id = 10 RETURNING *;
UPDATE "reports" SET "version" = (CASE WHEN ("reports"."id" = 10) THEN 5 WHEN ("reports"."id" = 11) THEN 6 ELSE NULL END)::integer WHERE "reports"."id" IN (10, 11); SELECT id, version FROM reports;
UPDATE expenses AS e SET amount = e.amount * r.rate, currency = 'USD' FROM rates r WHERE r.currency = e.currency; SELECT id, amount FROM expenses;
UPDATE rates SET rate = v.rate FROM (VALUES ('USD', 2), ('EUR', 1.1234567)) AS v (currency, rate) WHERE v.currency = rates.currency; SELECT * FROM rates;
WITH old AS (SELECT id FROM reports WHERE approved_at < '2025-02-01') UPDATE expenses SET category = 'closed' WHERE report_id IN (SELECT id FROM old);
INSERT INTO reports (id, user_id, title) VALUES (20, 2, 'Offsite') ON CONFLICT (user_id, title) DO UPDATE SET version = reports.version + 1 RETURNING id, version;
INSERT INTO reports (id, user_id, title) VALUES (20, 3, NULL), (21, 2, 'Offsite') ON CONFLICT DO NOTHING RETURNING id;
INSERT INTO rates VALUES ('EUR', 1.0835) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate WHERE rates.rate IS DISTINCT FROM excluded.rate;
INSERT INTO users (id, email) VALUES (5, 'ÉQUIPE@example.com') ON CONFLICT (lower(email)) DO NOTHING;
INSERT INTO users (id, email, manager_id) VALUES (5, 'a', 6), (6, 'b', NULL);
INSERT INTO rates SELECT 'GBP', 1.27 WHERE NOT EXISTS (SELECT 1 FROM rates WHERE currency = 'GBP') RETURNING *;
INSERT INTO expenses (id, cents, quantity, currency) VALUES (20, 12.5, -0.5, 'EUR   ') RETURNING cents, quantity, currency;
CREATE TABLE c (id SERIAL PRIMARY KEY, paid DATE); INSERT INTO c (paid) VALUES (NULL) RETURNING paid IS NULL;
CREATE TABLE c (id INTEGER PRIMARY KEY, k INTEGER, v INTEGER, UNIQUE (k, id)); INSERT INTO c VALUES (1, 2, 0); UPDATE c SET v = 1 WHERE (id, k) IN (SELECT id, k FROM c); SELECT * FROM c;
CREATE TABLE c (id SERIAL PRIMARY KEY, s TEXT); INSERT INTO c VALUES (1, 'loaded'); SELECT setval('c_id_seq', 1); INSERT INTO c (s) VALUES ('new') ON CONFLICT DO NOTHING; SELECT s, id > 1 FROM c;
CREATE TABLE c (id BIGSERIAL PRIMARY KEY, s TEXT); INSERT INTO c VALUES (70000, 'loaded'); SELECT setval(pg_get_serial_sequence('c', 'id'), max(id)) FROM c; INSERT INTO c (s) VALUES ('new') RETURNING id > 70000;
ALTER TABLE rates ADD COLUMN fee NUMERIC(4,2) NOT NULL DEFAULT 0.125 CHECK (fee >= 0); SELECT * FROM rates;
ALTER TABLE expenses RENAME COLUMN amount TO gross; SELECT * FROM report_totals;
CREATE TABLE c (net NUMERIC(8,2), tax NUMERIC(8,2) GENERATED ALWAYS AS (net * 0.35) STORED); INSERT INTO c (net) VALUES (1.70) RETURNING *;
CREATE INDEX c ON expenses (cents DESC); SELECT id FROM users WHERE id NOT IN (SELECT cents FROM expenses);
TRUNCATE expenses; SELECT count(*) FROM expenses;

-- expect: error
TRUNCATE reports;
CREATE TABLE c (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY); INSERT INTO c VALUES (5);
CREATE TABLE c (id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY); UPDATE c SET id = 5;
CREATE TABLE c (merchant TEXT REFERENCES expenses (merchant));
CREATE TABLE c (user_id TEXT REFERENCES users);
CREATE TABLE c (user_id BIGINT REFERENCES missing);
CREATE TABLE c (n INTEGER DEFAULT 'none');
CREATE TABLE c (b BOOLEAN DEFAULT 0);
ALTER TABLE rates ADD COLUMN fee INTEGER DEFAULT 0 CHECK (fee > 0);
ALTER TABLE rates ADD COLUMN fee INTEGER NOT NULL;
ALTER TABLE rates ADD COLUMN fee FLOAT NOT NULL DEFAULT (+ NULL::float8);
CREATE UNIQUE INDEX c ON expenses (amount);
UPDATE users SET budget = budget - 1;
UPDATE users SET is_active = 1;
UPDATE users SET name = 'a', name = 'b';
UPDATE expenses SET cents = merchant WHERE id = 7;
UPDATE expenses SET day = 20250101;
UPDATE expenses SET currency = 'EURO';
UPDATE expenses SET amount = amount * 1e9;
UPDATE expenses SET report_id = 99 WHERE id = 1;
UPDATE users SET budget = (SELECT abs(amount) FROM expenses WHERE user_id = users.id);
DELETE FROM users WHERE id = 1;
DELETE FROM expenses WHERE id;
DELETE FROM expenses WHERE category = 'meals' OR 'travel';
INSERT INTO rates (currency, rate, rate) VALUES ('GBP', 1, 2);
INSERT INTO rates VALUES (NULL, 1);
INSERT INTO rates VALUES ('GBP', 1), ('GBP', 2) ON CONFLICT (currency) DO UPDATE SET rate = excluded.rate;
INSERT INTO rates VALUES ('USD', 1) ON CONFLICT (rate) DO NOTHING;
CREATE INDEX c ON expenses (concat(merchant, category));
CREATE INDEX c ON expenses (('merchant'));
CREATE TABLE c (day DATE, label TEXT GENERATED ALWAYS AS (day::text) STORED);

-- expect: answer or refusal
TRUNCATE reports CASCADE; SELECT count(*) FROM expenses;
TRUNCATE reports, expenses; SELECT count(*) FROM expenses;
DELETE FROM expenses USING reports WHERE reports.id = report_id AND status = 'submitted' RETURNING expenses.id;
UPDATE expenses SET amount = 0 FROM rates WHERE rates.currency = expenses.currency AND id = 1 RETURNING *;
INSERT INTO users VALUES (5, 'short@example.com') RETURNING *;
WITH moved AS (DELETE FROM expenses WHERE id = 1 RETURNING amount) SELECT sum(amount) FROM moved;
CREATE VIEW c AS SELECT * FROM rates; ALTER TABLE rates ADD COLUMN fee INTEGER; SELECT * FROM c;
CREATE TABLE c (a INTEGER, UNIQUE NULLS NOT DISTINCT (a)); INSERT INTO c VALUES (NULL), (NULL);
ALTER TABLE expenses DROP COLUMN cents;
DROP TABLE expenses;

-- expect: answer
INSERT INTO w VALUES (1, 2.5, 1.005), (2, DEFAULT, $1) RETURNING * \bind '3';
INSERT INTO w AS x SELECT id, n, '1.005' FROM t ON CONFLICT DO NOTHING RETURNING x.*;
INSERT INTO users SELECT * FROM (VALUES (1, 'a'), (9, 'b')) q ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING users.*, id;
CREATE TABLE a (x INT, id INT GENERATED ALWAYS AS IDENTITY, y INT GENERATED ALWAYS AS (x + 1) STORED); INSERT INTO a VALUES (1); INSERT INTO a SELECT 2; SELECT x, y FROM a;
UPDATE rates r SET rate = 2 FROM expenses e WHERE e.id = 1 AND e.currency = r.currency RETURNING 1, r.*;
UPDATE users SET name = 'x' RETURNING users.*, (SELECT max(name) FROM users u);
DELETE FROM users u WHERE id > 2 RETURNING u.*, (SELECT count(*) FROM users);
SELECT id, EXISTS (SELECT FROM reports WHERE user_id = users.id), NOT EXISTS (SELECT FROM reports WHERE user_id = users.id HAVING count(*) > 1) FROM users;
SELECT EXISTS (SELECT FROM expenses GROUP BY user_id OFFSET 4), EXISTS (SELECT FROM expenses ORDER BY user_id, spent_at LIMIT 1);

-- expect: error
INSERT INTO users VALUES (9);
INSERT INTO w (id, i) VALUES (1);
INSERT INTO w VALUES (1), (2, 3);
INSERT INTO w VALUES (1, 2), (3);
DELETE FROM w RETURNING t.*;
SELECT EXISTS (SELECT FROM t ORDER BY 1);

-- expect: answer
WITH c AS (SELECT DISTINCT id FROM users) DELETE FROM t WHERE id IN (SELECT c.id FROM users CROSS JOIN c WHERE c.id = 1) RETURNING (SELECT count(*) FROM c);
WITH c AS (SELECT DISTINCT id FROM users) UPDATE t SET i = 1 FROM users CROSS JOIN c WHERE c.id = 1 AND t.id = users.id RETURNING (SELECT count(*) FROM c);
WITH c AS (SELECT DISTINCT id FROM users) INSERT INTO w (i) SELECT c.id FROM users CROSS JOIN c WHERE c.id = 1 RETURNING (SELECT count(*) FROM c);
WITH c AS (SELECT DISTINCT id FROM users) INSERT INTO t (id) SELECT users.id FROM users CROSS JOIN c WHERE c.id = 1 ON CONFLICT (id) DO UPDATE SET i = (SELECT count(*) FROM c); SELECT id, i FROM t;
WITH c AS (SELECT DISTINCT id FROM users) UPDATE t SET i = (SELECT count(*) FROM c) WHERE id IN (SELECT c.id FROM users CROSS JOIN c WHERE c.id = 1); SELECT id, i FROM t;
WITH c AS (SELECT DISTINCT id FROM t) INSERT INTO t (id) SELECT users.id + 2 FROM users CROSS JOIN c WHERE c.id = 1 ORDER BY 1 DESC ON CONFLICT (id) DO UPDATE SET i = (SELECT count(*) FROM c) RETURNING i, (SELECT sum(id) FROM c);
WITH c AS (SELECT DISTINCT id, i FROM t) UPDATE t SET i = 1 FROM users CROSS JOIN c WHERE c.id = 1 AND t.id = users.id RETURNING (SELECT sum(i) FROM c);
