"""Seeded transactions that mix DDL, savepoints and COPY have the same results in steps as without them.

Each program runs twice. The second run pads a number in each row of a COPY with spaces, so every COPY is
large while both runs store the same few rows. With an even seed, it also runs every schema change in steps.
"""

import random
from dataclasses import dataclass

import pytest
from psycopg import pq

from support.long_changes import check_files, wait_for_cleanup

LARGE_COPY_BYTES = 8 * 2**20
ROW_COUNT = 150  # More than the first step takes.
TRANSACTION_COUNT = 2
SEEDS_PER_TEST = 10
RECEIPTS = ("CREATE TABLE receipts (id INTEGER PRIMARY KEY, ref INTEGER, code TEXT,"
            " state state DEFAULT 'paid', at TIMESTAMP DEFAULT '2024-01-02 03:04',"
            " CONSTRAINT one_code UNIQUE (code)); CREATE INDEX by_ref ON receipts (ref);"
            " ALTER TABLE receipts ADD CONSTRAINT has_ref CHECK (ref > 0) NOT VALID")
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
    ALTER TABLE tree ADD FOREIGN KEY (ref) REFERENCES tree NOT VALID"""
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

# c is a COPY into that table and o into another, d is one of its STATEMENTS, and w one of COMMON_STATEMENTS.
PATTERNS = ["dc"] * 5 + ["cc"] * 3 + ["dco", "doc", "cdc", "cwc", "wcd", "ddc", "ocw", "ccc"]


@dataclass(frozen=True)
class Statement:
    text: str
    first_id: int = 0  # The rest concerns a COPY.
    has_orphan: bool = False

    def format_data(self, is_large):
        padding = " " * (LARGE_COPY_BYTES // ROW_COUNT + 1 if is_large else 0)
        orphan_id = self.first_id + 140 if self.has_orphan else None
        return "".join(f"{row_id}{padding}\t{999_999 if row_id == orphan_id else 1}\tc{row_id}\n"
                       for row_id in range(self.first_id, self.first_id + ROW_COUNT)).encode()


CHECKS = [f"SELECT count(*), md5(string_agg(t::text, ',' ORDER BY t::text)) FROM {table} t"
          for table in TABLES]
CHECKS += [f"SELECT count(*) FROM receipts r WHERE EXISTS (SELECT 1 FROM receipts WHERE {key})"
           for key in ("code = r.code", "ref = r.ref AND id = r.id")]


def make_copy(generator, table, number, prefix=""):
    first_id = 1 if prefix or generator.random() < 0.15 else 1000 * number
    options = f"(request_id 'copy {number}')" if generator.random() < 0.5 else ""
    return Statement(f"{prefix}COPY {table} (id, ref, code) FROM STDIN {options}", first_id,
                     generator.random() < (0.5 if prefix else 0.1))


def make_transaction(generator, first_number):
    table = generator.choice([*STATEMENTS, "events"] + ["receipts"] * 6)
    # After BEGIN, a deferred key would make the COPY one command.
    if table == "invoices" and generator.random() < 0.7:
        return [make_copy(generator, table, first_number, prefix="TRUNCATE invoices, lines; ")]
    statements = [Statement("BEGIN")]
    for number, kind in enumerate(generator.choice(PATTERNS), first_number):
        is_undone = generator.random() < 0.15
        statements += [Statement("SAVEPOINT s")] * (is_undone or generator.random() < 0.1)
        if kind in "co":
            target = table if kind == "c" else generator.choice(["accounts", "events"])
            statements.append(make_copy(generator, target, number))
        else:
            texts = STATEMENTS[table] if kind == "d" else COMMON_STATEMENTS
            statements.append(Statement(generator.choice(texts).format(number, table)))
        statements += [Statement("ROLLBACK TO s")] * is_undone
    return [*statements, Statement("COMMIT" if generator.random() < 0.9 else "ROLLBACK")]


def make_program(seed):
    """Some transactions are followed by a retry of themselves, or of one of their COPY statements."""
    generator = random.Random(seed)
    # The first transactions of consecutive seeds put each of STATEMENTS before a COPY of its table.
    pairs = [(table, text) for table, texts in STATEMENTS.items() for text in texts]
    table, text = pairs[seed // 2 % len(pairs)]
    transactions = [[Statement("BEGIN"), Statement(text.format(100)), make_copy(generator, table, 100),
                     Statement("COMMIT")]]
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
            outcome = (result.command_status, [result.get_value(row, column) for row in range(result.ntuples)
                                               for column in range(result.nfields)])
    return outcome


def run_program(node, seed, has_steps):
    """Yields each statement with its outcome, and then the tables' contents."""
    user = f"seed_{seed}_{int(has_steps)}"  # Each user has its own request IDs.
    node.query(f"CREATE USER {user} PASSWORD 'a-long-password' ROLE admin")
    with node.connect(user=user, password="a-long-password") as connection:
        connection.execute(SCHEMA)
        threshold = 0 if has_steps and seed % 2 == 0 else "off"
        connection.execute(f"SET quorate.stepped_change_threshold = {threshold}")
        connection.execute("SET statement_timeout = '60s'")
        for transaction in make_program(seed):
            for statement in transaction:
                yield statement.text, run_statement(connection, statement, has_steps)
                if connection.pgconn.transaction_status == pq.TransactionStatus.INERROR:
                    yield "ROLLBACK TO s", run_statement(connection, Statement("ROLLBACK TO s"), has_steps)
            yield "-- the contents", [connection.execute(check).fetchall() for check in CHECKS]
        connection.execute(f"DROP TABLE {', '.join(TABLES)}; DROP VIEW active_rules; DROP TABLE rules;"
                           "DROP TYPE state")


def check_seed(node, seed):
    expected_outcomes = list(run_program(node, seed, has_steps=False))
    history = f"seed {seed}"
    for expected, actual in zip(expected_outcomes, run_program(node, seed, has_steps=True), strict=True):
        history += "\n" + expected[0]
        assert actual == expected, history


@pytest.mark.parametrize("first_seed", range(0, 4 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_steps_change_no_result(start_cluster, first_seed):
    layout = "1,1,1" if first_seed == 0 else "1"
    cluster = start_cluster("--layout", layout, "--no-emulation", "--memory-limit", "2GiB")
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        check_seed(cluster.nodes[-1], seed)
    wait_for_cleanup(cluster)
    check_files(cluster)
