CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL, name TEXT NOT NULL);
INSERT INTO accounts
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 200000) SELECT i, 0, 'account ' || i FROM n;
CREATE TABLE events (
  account_id INTEGER, id BIGINT, amount NUMERIC(12,2) NOT NULL, note VARCHAR(80), at TIMESTAMPTZ DEFAULT now(),
  PRIMARY KEY (account_id, id)
) WITHOUT ROWID;
CREATE TABLE tickets (id SERIAL PRIMARY KEY, account_id INTEGER NOT NULL);
CREATE TABLE tokens (id UUID PRIMARY KEY, account_id INTEGER NOT NULL);
CREATE TABLE documents (id BIGINT PRIMARY KEY, body TEXT NOT NULL);
CREATE TABLE orders (id BIGINT PRIMARY KEY, account_id INTEGER NOT NULL REFERENCES accounts);
CREATE TRIGGER count_order AFTER INSERT ON orders BEGIN
  UPDATE accounts SET balance = balance + 1 WHERE id = new.account_id;
END;
CREATE TABLE transfers (id BIGINT PRIMARY KEY);
CREATE PROCEDURE transfer(id BIGINT, source INTEGER, target INTEGER) AS $$
  UPDATE accounts SET balance = balance - 5 WHERE id = :source;
  UPDATE accounts SET balance = balance + 5 WHERE id = :target;
  INSERT INTO transfers VALUES (:id);
$$;
CREATE PROCEDURE credit(id INTEGER) AS $$ UPDATE accounts SET balance = balance + 1 WHERE id = :id $$;
