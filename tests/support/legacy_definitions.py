"""Schemas for the fixtures of release 279b3df whose upgrade once changed their answers."""

UPGRADABLE_STATEMENTS = """
CREATE TABLE receipts (id INTEGER PRIMARY KEY, account_id INTEGER, amount NUMERIC(12,2), \
    is_paid BOOLEAN, rate REAL)
INSERT INTO receipts VALUES (1, 1, 9.50, true, 3), (2, 2, 250, true, 1), (3, 2, 800, false, 1)
CREATE TABLE payouts (id INTEGER)
CREATE VIEW totals AS SELECT account_id, sum(amount) AS total FROM receipts GROUP BY account_id
CREATE VIEW large_totals AS SELECT account_id FROM totals WHERE total > 100
CREATE TRIGGER clear_receipts AFTER INSERT ON payouts BEGIN \
    DELETE FROM receipts WHERE account_id IN (SELECT account_id FROM totals WHERE total >= 1000); END
DROP VIEW totals
CREATE VIEW totals AS SELECT account_id, sum(amount) AS total FROM receipts GROUP BY account_id
CREATE TABLE audit (amount TEXT, is_paid TEXT, rate TEXT, message TEXT)
CREATE TRIGGER audit_receipt AFTER INSERT ON receipts WHEN new.is_paid = 1 BEGIN \
    INSERT INTO audit SELECT new.amount, new.is_paid, new.rate, '$' || (new.amount * 1.10); END
CREATE VIEW settlement AS SELECT bool_and(is_paid) AS is_settled, bool_or(is_paid) AS is_begun FROM receipts
CREATE VIEW growth AS WITH RECURSIVE years (number, balance) AS (SELECT 1, 100 UNION ALL \
    SELECT number + 1, balance * 1.5 FROM years WHERE balance < 1000) SELECT * FROM years
CREATE VIEW failing AS SELECT to_char(amount, '9') FROM receipts
CREATE TABLE cards (number TEXT, paid_on DATE, amount NUMERIC(12,2), details JSON, \
    upload_key TEXT AS (paid_on::text || '|' || amount::text) STORED UNIQUE, \
    last_digits TEXT AS (substr(number, -4)) STORED, city TEXT AS (details ->> 'address.city') STORED)
INSERT INTO cards VALUES ('4111222233334444', '2026-01-01', 19.90, '{"address": {"city": "Tampa"}}')
CREATE TABLE stored_logins (code TEXT UNIQUE, email TEXT PRIMARY KEY, \
    login TEXT AS (lower(email)) STORED UNIQUE)
CREATE TABLE virtual_logins (email TEXT, login TEXT AS (lower(email)), CONSTRAINT by_login UNIQUE (login))
INSERT INTO stored_logins VALUES ('a', 'Émile'), ('b', 'émile'), ('c', 'Ölaf')
INSERT INTO virtual_logins VALUES ('Émile'), ('émile'), ('Ölaf')
CREATE TABLE users (email TEXT, login TEXT AS (lower(email)) STORED UNIQUE, \
    created_at TIMESTAMP DEFAULT LOCALTIMESTAMP CHECK (created_at <= LOCALTIMESTAMP))
INSERT INTO users (email) VALUES ('Émile')
CREATE TABLE vendors (email TEXT, login TEXT AS (lower(email)) STORED UNIQUE)
CREATE TABLE invoices (login TEXT REFERENCES vendors (login) ON UPDATE SET NULL)
INSERT INTO vendors VALUES ('ÉMILE')
INSERT INTO invoices SELECT login FROM vendors
CREATE TABLE categories (code CHAR(5) PRIMARY KEY, flag CHAR(1) DEFAULT ' ')
CREATE TABLE expenses (code CHAR(5) REFERENCES categories)
INSERT INTO categories (code) VALUES ('AB   ')
INSERT INTO expenses VALUES ('AB   ')
CREATE TABLE filters (document JSONB PRIMARY KEY, copy JSONB UNIQUE) WITHOUT ROWID
INSERT INTO filters VALUES ('{"min":1.0}', '1'), ('{"min":10}', '2'), ('{"min":9}', '3')
""".strip().splitlines()

# This release refuses a constant that is no integer in ORDER BY.
REFUSED_STATEMENTS = ["CREATE TABLE names AS SELECT 'kept' AS name",
                      "CREATE VIEW sorted_names AS SELECT name FROM names ORDER BY -0.5"]
