"""Seeded transactions that mix DDL, savepoints and COPY have the same results in steps as without them.

Each program runs twice. The second run has a `quorate.stepped_change_threshold` of 0, and pads a number in each
row of a COPY with spaces. So every COPY is large, while both runs store the same few rows.
"""

import random
from dataclasses import dataclass

import pytest
from psycopg import pq

from support.long_changes import check_files, wait_for_cleanup

LARGE_COPY_BYTES = 8 * 2**20
ROW_COUNT = 150  # More than the first step takes.
TRANSACTION_COUNT = 14
RECEIPTS = ("CREATE TABLE receipts (id INTEGER PRIMARY KEY, ref INTEGER, code TEXT, state state DEFAULT 'paid',"
            " at TIMESTAMP DEFAULT '2024-01-02 03:04', CONSTRAINT one_code UNIQUE (code));"
            "CREATE INDEX by_ref ON receipts (ref)")
SCHEMA = f"""
    CREATE TYPE state AS ENUM ('draft', 'paid');
    CREATE TABLE accounts (id INTEGER PRIMARY KEY, ref INTEGER, code TEXT);
    CREATE TABLE invoices (id INTEGER PRIMARY KEY,
                           ref INTEGER REFERENCES accounts DEFERRABLE INITIALLY DEFERRED, code TEXT);
    CREATE TABLE lines (id INTEGER PRIMARY KEY,
                        ref INTEGER REFERENCES invoices DEFERRABLE INITIALLY DEFERRED, code TEXT);
    CREATE TABLE tree (id INTEGER PRIMARY KEY, ref INTEGER, code TEXT);
    CREATE TABLE events (id INTEGER, ref INTEGER REFERENCES accounts, code TEXT);
    CREATE TABLE reviews (id INTEGER);
    CREATE TABLE rules (level INTEGER);
    {RECEIPTS};
    CREATE VIEW active_rules AS SELECT level FROM rules;
    CREATE TRIGGER add_review AFTER INSERT ON events WHEN EXISTS (SELECT 1 FROM active_rules)
        BEGIN INSERT INTO reviews VALUES (NEW.id); END;
    INSERT INTO rules VALUES (1);
    INSERT INTO accounts SELECT i, 1, md5(i::text) FROM generate_series(1, {ROW_COUNT}) i;
    INSERT INTO invoices SELECT * FROM accounts;
    INSERT INTO lines SELECT id, id, code FROM invoices;
    INSERT INTO receipts (id, ref, code) SELECT i, 1, md5(i::text) FROM generate_series(-2000, {ROW_COUNT}) i;
    INSERT INTO tree VALUES (1, 1, ''), (0, -5, 'its parent is missing');
    ALTER TABLE tree ADD FOREIGN KEY (ref) REFERENCES tree NOT VALID;
    ALTER TABLE receipts ADD CONSTRAINT has_ref CHECK (ref > 0) NOT VALID"""
TABLES = ["lines", "invoices", "events", "accounts", "receipts", "tree", "reviews"]
# By the table that a transaction concentrates on. `{0}` is a number that no other statement has.
STATEMENTS = {
    "receipts": [
        "ALTER TABLE receipts DROP CONSTRAINT one_code, ADD CONSTRAINT one_code UNIQUE (code)",
        "DO $$ BEGIN DROP INDEX by_ref; CREATE INDEX by_ref ON receipts (ref); END $$",
        "DO $$ BEGIN ALTER TABLE receipts RENAME TO other; DELETE FROM other WHERE id % 7 = 0;"
        " ALTER TABLE other RENAME TO receipts; END $$",
        f"DROP TABLE receipts; {RECEIPTS}",
        "REINDEX TABLE receipts",
        "CREATE INDEX index_{0} ON receipts (length(code), ref)",
        "ALTER TABLE receipts VALIDATE CONSTRAINT has_ref",
        "ALTER TABLE receipts ADD COLUMN column_{0} INTEGER DEFAULT 5",
        "ALTER TABLE receipts ALTER at TYPE DATE; ALTER TABLE receipts ALTER ref TYPE BIGINT USING ref + 1",
        "ALTER TYPE state ADD VALUE 'label_{0}' BEFORE 'paid';"
        " ALTER TABLE receipts ADD CHECK (state < 'label_{0}' OR id > 0)",
    ],
    "events": ["CREATE OR REPLACE VIEW active_rules AS SELECT level FROM rules WHERE level = {0} % 2",
               "UPDATE rules SET level = 1 - level"],
    "accounts": ["REINDEX TABLE receipts"],
    "tree": ["CREATE INDEX index_{0} ON tree (ref)"],
    "invoices": ["TRUNCATE invoices, lines", "DELETE FROM lines"],
}
COMMON_STATEMENTS = ["INSERT INTO {1} (id, ref, code) VALUES (-10000 - {0}, 1, 'row {0}')",
                     "SELECT count(*), sum(id) FROM {1}", "DELETE FROM {1} WHERE id > 0 AND id % 50 = 49"]


@dataclass(frozen=True)
class Statement:
    text: str
    first_id: int = 0  # The rest concerns a COPY.
    has_orphan: bool = False

    def format_data(self, is_large):
        padding = " " * (LARGE_COPY_BYTES // ROW_COUNT + 1 if is_large else 0)
        return "".join(f"{row_id}{padding}\t{999_999 if self.has_orphan and row_id % 100 == 40 else 1}\tc{row_id}\n"
                       for row_id in range(self.first_id, self.first_id + ROW_COUNT)).encode()


def make_copy(generator, table, number, prefix=""):
    first_id = 1 if prefix or generator.random() < 0.15 else 1000 * number
    options = f"(request_id 'copy {number}')" if generator.random() < 0.4 else ""
    return Statement(f"{prefix}COPY {table} (id, ref, code) FROM STDIN {options}", first_id,
                     generator.random() < (0.5 if prefix else 0.1))


def make_transaction(generator, first_number):
    table = generator.choice([*STATEMENTS, "receipts", "receipts"])
    if table == "invoices" and generator.random() < 0.7:  # In a block, a deferred key makes the COPY one command.
        return [make_copy(generator, table, first_number, prefix="TRUNCATE invoices, lines; ")]
    statements = [Statement("BEGIN")]
    for number in range(first_number, first_number + generator.randint(2, 4)):
        is_undone = generator.random() < 0.2
        statements += [Statement("SAVEPOINT s")] * (is_undone or generator.random() < 0.15)
        draw = generator.random()
        if draw < (0.3 if number == first_number else 0.65):
            statements.append(make_copy(generator, generator.choice([table] * 5 + ["accounts", "events"]), number))
        else:
            texts = COMMON_STATEMENTS if draw > 0.92 else STATEMENTS[table]
            statements.append(Statement(generator.choice(texts).format(number, table)))
        statements += [Statement("ROLLBACK TO s")] * is_undone
    return [*statements, Statement("COMMIT" if generator.random() < 0.9 else "ROLLBACK")]


def make_program(seed):
    """Some transactions are followed by a retry of themselves, or of one of their COPY statements."""
    generator = random.Random(seed)
    transactions = []
    for index in range(TRANSACTION_COUNT):
        transactions.append(transaction := make_transaction(generator, 10 * index + 1))
        if requests := [statement for statement in transaction if "request_id" in statement.text]:
            transactions.append(generator.choice([transaction, [generator.choice(requests)]]))
    return transactions


def run_statement(connection, statement, is_large):
    """Returns the SQLSTATE, or the tag and the rows of the last result."""
    pgconn = connection.pgconn
    pgconn.nonblocking = 0
    pgconn.send_query(statement.text.encode())
    while (result := pgconn.get_result()) is not None:
        if result.status == pq.ExecStatus.COPY_IN:
            pgconn.put_copy_data(statement.format_data(is_large))
            pgconn.put_copy_end()
        elif result.status == pq.ExecStatus.FATAL_ERROR:
            outcome = result.error_field(pq.DiagnosticField.SQLSTATE).decode()
        else:
            outcome = (result.command_status, [[result.get_value(row, column) for column in range(result.nfields)]
                                               for row in range(result.ntuples)])
    return outcome


def run_program(node, seed, has_steps):
    """Yields each statement with its outcome, and the tables' contents after each transaction."""
    with node.connect() as connection:
        schema = f"seed_{seed}_{has_steps}"
        connection.execute(f"CREATE USER {schema} PASSWORD 'a-long-password' ROLE admin")  # For its own request IDs.
    with node.connect(user=schema.lower(), password="a-long-password") as connection:
        connection.execute(SCHEMA)
        connection.execute(f"SET quorate.stepped_change_threshold = {0 if has_steps else 'off'};"
                           "SET statement_timeout = '60s'")
        checks = [Statement(f"SELECT count(*), sum(id), md5(string_agg(t::text, ',' ORDER BY t::text)) FROM {table} t")
                  for table in TABLES]
        checks.append(Statement("SELECT count(*) FROM receipts r WHERE EXISTS (SELECT 1 FROM receipts WHERE code = r.code)"))
        for transaction in make_program(seed):
            for statement in transaction:
                yield statement, run_statement(connection, statement, has_steps)
                has_failed = connection.pgconn.transaction_status == pq.TransactionStatus.INERROR
                if has_failed:
                    yield None, run_statement(connection, Statement("ROLLBACK TO s"), has_steps)
            for check in checks:
                outcome = run_statement(connection, check, has_steps)
                assert not isinstance(outcome, str), (check, outcome)
                yield check, outcome
        connection.execute(f"DROP TABLE {', '.join(TABLES)}; DROP VIEW active_rules; DROP TABLE rules; DROP TYPE state")


@pytest.mark.parametrize("first_seed", range(0, 24, 6))
def test_steps_change_no_result(start_cluster, first_seed):
    cluster = start_cluster("--layout", "1,1" if first_seed == 0 else "1", "--no-emulation", "--memory-limit", "2GiB")
    node = cluster.nodes[-1]
    for seed in range(first_seed, first_seed + 6):
        expected_outcomes = list(run_program(node, seed, has_steps=False))
        history = []
        for expected, actual in zip(expected_outcomes, run_program(node, seed, has_steps=True), strict=True):
            if expected[0] is not None and not expected[0].text.startswith("SELECT count(*), sum(id), md5"):
                history.append(expected[0].text)
            assert actual == expected, f"seed {seed}, after:\n" + "\n".join(history[-12:])
    wait_for_cleanup(cluster)
    check_files(cluster)
