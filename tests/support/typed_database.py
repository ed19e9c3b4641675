"""Definitions of every kind, and the answers that the release which stored them gave."""

from support.cluster import Node

SCRIPT = """
CREATE TABLE invoices (id SERIAL PRIMARY KEY, email TEXT, amount NUMERIC CHECK (amount * 2 < 1e6),
  fee NUMERIC(8,2) DEFAULT 1.5, rate DOUBLE PRECISION DEFAULT 3, is_paid BOOLEAN DEFAULT true,
  flag CHAR(2) DEFAULT ' ', due_on DATE DEFAULT '2026-01-31', details JSONB DEFAULT '{"b":1.0, "a":[]}',
  created_at TIMESTAMPTZ DEFAULT now() CHECK (created_at <= now()),
  login TEXT GENERATED ALWAYS AS (lower(email)) STORED UNIQUE,
  label TEXT GENERATED ALWAYS AS (email || '|' || fee::text) STORED,
  gross NUMERIC GENERATED ALWAYS AS (amount * 1.10 + fee) VIRTUAL);
CREATE INDEX invoices_by_gross ON invoices (gross) WHERE email LIKE '%@x';
CREATE INDEX invoices_by_rate ON invoices (ln(rate));
CREATE TABLE invoice_audit (line TEXT);
CREATE TRIGGER audit_invoice AFTER INSERT ON invoices BEGIN
  INSERT INTO invoice_audit SELECT 'Paid $' || new.fee || ' ' || new.is_paid || ' ' || new.amount / 3; END;
CREATE VIEW invoice_totals AS
  SELECT login, sum(gross) AS total, bool_and(is_paid) AS is_paid, max(due_on + 30) AS late_on
  FROM invoices GROUP BY login;
CREATE VIEW large_invoices AS SELECT * FROM invoice_totals WHERE total > 100;
INSERT INTO invoices (email, amount) VALUES ('Émile@x', 9.50), ('Ölaf@x', 1050.000000000000000001);
CREATE TABLE recorded_answers (answers TEXT);
"""
QUERIES = (
    "INSERT INTO invoices (id, email, amount) VALUES (100, 'Zoë@x', 200.10) RETURNING login, label, gross",
    "SELECT id, amount, fee, rate, flag, due_on, details, login, label, gross FROM invoices ORDER BY id",
    "SELECT id FROM invoices WHERE gross > 100 AND email LIKE '%@x' ORDER BY gross",
    "SELECT count(*) FROM invoices WHERE ln(rate) = ln(3::float8) AND flag = ' '",
    "SELECT * FROM large_invoices ORDER BY total",
    "SELECT * FROM invoice_audit ORDER BY line",
)


def compute_answers(node: Node) -> str:
    with node.connect() as connection, connection.transaction(force_rollback=True):
        return "\n".join(repr(connection.execute(query).fetchall()) for query in QUERIES)


def write_typed_database(node: Node) -> None:
    with node.connect() as connection:
        connection.execute(SCRIPT)
    node.query("INSERT INTO recorded_answers VALUES (%s)", compute_answers(node))


def check_typed_database(node: Node) -> None:
    assert [(compute_answers(node),)] == node.query("SELECT answers FROM recorded_answers")
