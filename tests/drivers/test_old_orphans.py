"""Rows that lack their parent under a NOT VALID foreign key hide no new violation, and cause no error."""

import random

import psycopg
import pytest

KEY_COUNT = 6
CHILD_FORMS = {
    "rowid": "(id BIGINT PRIMARY KEY, parent_id INTEGER, up BIGINT)",
    "text_key": "(id TEXT PRIMARY KEY, parent_id INTEGER, up TEXT)",
    "without_rowid": "(id BIGINT PRIMARY KEY, parent_id INTEGER, up BIGINT) /* WITHOUT ROWID */",
}


def make_schema(generator, child_form):
    def choose_timing():
        return generator.choice(["", "DEFERRABLE INITIALLY DEFERRED"])

    action = generator.choice(["", "ON DELETE CASCADE", "ON DELETE SET NULL", "ON UPDATE CASCADE"])
    return f"""
        DROP TABLE IF EXISTS payments, children, parents;
        CREATE TABLE parents (id INTEGER PRIMARY KEY);
        CREATE TABLE children {child_form};
        CREATE INDEX ON children (parent_id);
        CREATE TABLE payments (parent_id INTEGER REFERENCES parents {choose_timing()});
        INSERT INTO parents VALUES (1), (2), (3);
        INSERT INTO payments VALUES (1);
        INSERT INTO children VALUES ('1', 1, '1'), ('2', 4, '1'), ('3', 2, '6'), ('4', 5, NULL);
        ALTER TABLE children ADD CONSTRAINT to_parent FOREIGN KEY (parent_id) REFERENCES parents {action}
            {choose_timing()} NOT VALID;
        ALTER TABLE children ADD FOREIGN KEY (up) REFERENCES children {choose_timing()} NOT VALID"""


def make_statement(generator):
    a, b, c, d = (generator.randint(1, KEY_COUNT) for _ in range(4))
    return generator.choice([
        f"INSERT INTO parents VALUES ({a}) ON CONFLICT DO NOTHING",
        f"INSERT INTO payments VALUES ({a})",
        f"INSERT INTO children VALUES ('{a}', {b}, '{c}') ON CONFLICT DO NOTHING",
        f"DELETE FROM parents WHERE id = {a}",
        f"DELETE FROM payments WHERE parent_id = {a}",
        f"DELETE FROM children WHERE id IN ('{a}', '{b}')",
        f"UPDATE parents SET id = {a} WHERE id = {b}",
        f"UPDATE children SET id = '{a}' WHERE id = '{b}'",
        f"UPDATE children SET parent_id = CASE id WHEN '{a}' THEN {c} ELSE {d} END "
        f"WHERE id IN ('{a}', '{b}')",
        f"UPDATE children SET up = '{a}' WHERE id IN ('{b}', '{c}')",
        "UPDATE children SET parent_id = parent_id, up = up",
    ])


def make_block(generator):
    """PostgreSQL checks the unchanged key of a row that its block has written, so it has one update."""
    statements, has_updated_children = ["BEGIN"], False
    for _ in range(generator.randint(1, 5)):
        statement = make_statement(generator)
        may_update_children = statement.startswith(("UPDATE", "DELETE FROM parents"))
        if may_update_children and has_updated_children:
            continue
        if generator.random() < 0.2:
            statements += ["SAVEPOINT s", statement, "ROLLBACK TO s"]
        else:
            statements.append(statement)
            has_updated_children |= may_update_children
    return [*statements, "COMMIT"]


def run_statements(connection, statements):
    """Returns each statement's tag or SQLSTATE."""
    outcomes = []
    for statement in statements:
        try:
            outcomes.append(connection.execute(statement).statusmessage)
        except psycopg.Error as error:
            outcomes.append(error.sqlstate)
    return outcomes


@pytest.mark.parametrize("form_name", CHILD_FORMS)
def test_random_writes_have_the_outcomes_of_postgres(postgres_database, cluster, form_name):
    generator = random.Random(form_name)
    with (psycopg.connect(postgres_database, autocommit=True) as postgres,
          psycopg.connect(cluster.nodes[0].connection_string, autocommit=True) as quorate):
        for _ in range(40):
            schema = make_schema(generator, CHILD_FORMS[form_name])
            postgres.execute(schema)
            quorate.execute(schema.replace("/* WITHOUT ROWID */", "WITHOUT ROWID"))
            history = []
            for _ in range(6):
                is_block = generator.random() < 0.6
                statements = make_block(generator) if is_block else [make_statement(generator)]
                history.append(statements)
                expected, actual = (
                    [run_statements(connection, statements),
                     *(connection.execute(f"TABLE {table} ORDER BY 1").fetchall()
                       for table in ("parents", "children", "payments"))]
                    for connection in (postgres, quorate))
                assert actual == expected, (schema, history)


@pytest.fixture
def deferred_tables(connection):
    connection.execute("""
        CREATE TABLE accounts (id INTEGER PRIMARY KEY);
        CREATE TABLE receipts (id INTEGER PRIMARY KEY, account_id INTEGER, payer_id INTEGER,
                               code INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO receipts VALUES (1, 99, NULL, 1);
        ALTER TABLE receipts ADD CONSTRAINT to_account FOREIGN KEY (account_id) REFERENCES accounts
            DEFERRABLE INITIALLY DEFERRED NOT VALID;
        ALTER TABLE receipts ADD FOREIGN KEY (payer_id) REFERENCES accounts DEFERRABLE INITIALLY DEFERRED""")
    yield
    connection.execute("ROLLBACK; DROP TABLE receipts, accounts")


@pytest.mark.parametrize("script, expected_outcome", [
    ("INSERT INTO receipts VALUES (2, NULL, 7); SET CONSTRAINTS to_account IMMEDIATE", "SET CONSTRAINTS"),
    ("INSERT INTO receipts VALUES (2, 7); SET CONSTRAINTS to_account IMMEDIATE", "23503"),
    ("INSERT INTO receipts VALUES (2, 7); UPDATE receipts SET id = 3 WHERE id = 2; "
     "INSERT INTO accounts VALUES (7); COMMIT", "COMMIT"),
    ("INSERT INTO receipts VALUES (2, 7); ALTER TABLE accounts RENAME id TO number; "
     "INSERT INTO accounts VALUES (7); COMMIT", "COMMIT"),
    # ROLLBACK TO restores the timing of its savepoint.
    ("SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT s; INSERT INTO accounts VALUES (1); ROLLBACK TO s; "
     "INSERT INTO receipts VALUES (2, 7)", "23503"),
    ("SAVEPOINT s; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; INSERT INTO receipts VALUES (2, 7)",
     "INSERT 0 1"),
    # The check of a duplicate outlasts the time in which its index has another name.
    ("INSERT INTO receipts (id, code) VALUES (2, 1); SAVEPOINT s; DELETE FROM receipts WHERE id = 2; "
     "ALTER TABLE receipts RENAME TO bills; INSERT INTO accounts VALUES (1); ROLLBACK TO s; COMMIT", "23505"),
])
def test_deferred_key_in_a_block(connection, deferred_tables, script, expected_outcome):
    assert run_statements(connection, ["BEGIN", *script.split("; ")])[-1] == expected_outcome
