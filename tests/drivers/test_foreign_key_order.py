"""The checks and actions of foreign keys run in PostgreSQL's order wherever the order decides the result."""

import contextlib
import random
import re

import psycopg
import pytest

ACTIONS = ["CASCADE"] * 4 + ["NO ACTION", "RESTRICT", "SET NULL"]
TABLES = ["t0", "t1", "t2", "t3"]


def make_random_case(generator):
    """Returns a script that creates and fills TABLES with random keys, and the statements to compare."""
    def make_reference(parents):
        return (f"REFERENCES {generator.choice(parents)} ON DELETE {generator.choice(ACTIONS)} "
                f"ON UPDATE {generator.choice(ACTIONS)}")

    def make_value():
        return generator.choice(["1", "1", "2", "3", "NULL", "NULL"])

    script = ["CREATE TABLE t0 (id INT PRIMARY KEY, a INT, b INT)"]
    for index, table in enumerate(TABLES[1:], 1):
        script.append(f"CREATE TABLE {table} (id INT PRIMARY KEY, a INT {make_reference(TABLES[:index])}, "
                      f"b INT, FOREIGN KEY ({generator.choice('abb')}) {make_reference(TABLES[:index + 1])})")
    for table in TABLES:
        rows = ", ".join(f"({key}, {make_value()}, {make_value()})" for key in (1, 2, 3))
        script.append(f"INSERT INTO {table} VALUES {rows}")
    for table in generator.sample(TABLES, generator.randrange(3)):
        script.append(f"ALTER TABLE {table} ADD c INT {make_reference(TABLES)}")
        script.append(f"UPDATE {table} SET c = CASE id WHEN 1 THEN 1 ELSE {make_value()} END")
    return script, [statement for table in TABLES[:2] for statement in (
        f"DELETE FROM {table}", f"DELETE FROM {table} WHERE id = 1", f"UPDATE {table} SET id = id + 10")]


def check_references(connection, script):
    """Asserts that each row has the parents that the keys in script require."""
    for definition in script:
        for column, parent in re.findall(r"([abc])(?: INT|\)) REFERENCES (\w+)", definition):
            query = f"SELECT * FROM {definition.split()[2]} WHERE {column} IS NOT NULL"
            assert not connection.execute(f"{query} AND {column} NOT IN (SELECT id FROM {parent})").fetchall()


def run_case(connection, script, statements):
    """Returns each statement's error, or its row count and the rows of TABLES. Drops the tables."""
    results = []
    connection.execute("; ".join(script))
    for statement in statements:
        try:
            with connection.transaction(force_rollback=True):
                results.append([connection.execute(statement).rowcount] + [
                    connection.execute(f"SELECT * FROM {table} ORDER BY 1").fetchall() for table in TABLES])
                check_references(connection, script)
        except psycopg.IntegrityError as error:
            results.append(error)
    connection.execute("; ".join([f"ALTER TABLE {table} DROP COLUMN IF EXISTS c" for table in TABLES]
                                 + [f"DROP TABLE {table}" for table in reversed(TABLES)]))
    return results


def test_random_keys_agree_with_postgres(connection, postgres_database):
    connection.prepare_threshold = None
    with psycopg.connect(postgres_database, autocommit=True, prepare_threshold=None) as postgres:
        for seed in range(60):
            case = make_random_case(random.Random(seed))
            for actual, expected in zip(run_case(connection, *case), run_case(postgres, *case)):
                if isinstance(expected, list):
                    assert actual == expected, case
                # PostgreSQL also checks the unchanged keys of a row that the transaction writes twice.
                elif not str(expected).startswith("insert or update"):
                    assert getattr(actual, "sqlstate", None) in ("23001", "23503"), case


@pytest.mark.parametrize("key_type, table_option", [("INTEGER", ""), ("FLOAT8", "WITHOUT ROWID")])
def test_new_foreign_key_is_checked_before_later_actions(connection, postgres_database, key_type,
                                                         table_option):
    def list_results(database, option):
        results = run_case(database, [
            f"""CREATE TABLE t0 (id {key_type} PRIMARY KEY,
                                 a INT REFERENCES t0 ON UPDATE CASCADE,
                                 b INT REFERENCES t0 ON UPDATE SET NULL) {option}""",
            "CREATE TABLE t1 (id INT PRIMARY KEY)",
            "CREATE TABLE t2 (id INT PRIMARY KEY)",
            f"""CREATE TABLE t3 (id {key_type} PRIMARY KEY, a INT REFERENCES t2 ON DELETE CASCADE,
                                 b INT DEFAULT 9 REFERENCES t1 ON DELETE SET DEFAULT,
                                 c INT REFERENCES t1 ON DELETE CASCADE) {option}""",
            "ALTER TABLE t2 ADD c INT REFERENCES t1 ON DELETE CASCADE",
            """INSERT INTO t0 VALUES (1, 3, NULL), (2, NULL, NULL), (3, NULL, NULL);
               INSERT INTO t1 VALUES (1), (2); INSERT INTO t2 VALUES (1, 1);
               INSERT INTO t3 VALUES (1, 1, 1, NULL), (2, NULL, 2, 2)"""], refused + accepted)
        return [getattr(result, "sqlstate", result) for result in results]

    update = "UPDATE t0 SET id = id + 10, "
    upsert = "INSERT INTO t0 (id, a) VALUES {} ON CONFLICT (id) DO UPDATE SET id = 12"
    refused = [update + "a = 2", update + "b = 2", "DELETE FROM t1 WHERE id = 1",
               upsert.format("(5, 2), (2, NULL)")]
    accepted = [update + "a = 1", update + "b = 1", update + "a = a", update + "a = 13", update + "a = id",
                update + "a = 2, b = 1", "DELETE FROM t1 WHERE id = 2", upsert.format("(2, NULL), (5, 2)")]
    connection.prepare_threshold = None
    with psycopg.connect(postgres_database, autocommit=True, prepare_threshold=None) as postgres:
        expected = list_results(postgres, "")
    assert [result == "23503" for result in expected] == [True] * len(refused) + [False] * len(accepted)
    assert list_results(connection, table_option) == expected


@pytest.mark.parametrize("table_option", ["", "WITHOUT ROWID"])
@pytest.mark.parametrize("is_restrict_older", [True, False])
def test_restrict_allows_deleting_a_tree_beside_a_cascade_and_a_trigger(connection, table_option,
                                                                        is_restrict_older):
    keys = ["parent INT REFERENCES replies ON DELETE RESTRICT",
            "root INT REFERENCES replies ON DELETE CASCADE"]
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE topics (id INT PRIMARY KEY); INSERT INTO topics VALUES (1), (2);
            CREATE TABLE replies (id INT PRIMARY KEY, topic INT REFERENCES topics ON DELETE CASCADE,
                                  {", ".join(keys if is_restrict_older else keys[::-1])}) {table_option};
            CREATE TABLE deletions (id INT);
            CREATE TRIGGER audit AFTER DELETE ON replies BEGIN INSERT INTO deletions VALUES (old.id); END;
            INSERT INTO replies (id, topic, parent, root)
                VALUES (1, 1, NULL, NULL), (2, 1, 1, 1), (3, 1, 2, 1), (4, 2, NULL, NULL)""")
        for target in ["replies WHERE id < 4", "topics WHERE id = 1",
                       "replies WHERE id < 3" if is_restrict_older else "replies WHERE id = 1"]:
            with connection.transaction(force_rollback=True):
                connection.execute(f"DELETE FROM {target}")
                assert sorted(connection.execute("SELECT id FROM deletions")) == [(1,), (2,), (3,)]
        with pytest.raises(psycopg.errors.RestrictViolation), connection.transaction():
            connection.execute("DELETE FROM replies WHERE id = 2")
        connection.execute("""CREATE TRIGGER keep_reply BEFORE DELETE ON replies WHEN old.id = 3
                              BEGIN SELECT RAISE(IGNORE); END""")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute("DELETE FROM replies")


def test_triggers_keep_the_order_of_sqlite(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""
            CREATE TABLE users (id INT PRIMARY KEY);
            CREATE TABLE documents (editor INT REFERENCES users,
                                    owner INT REFERENCES users ON DELETE CASCADE);
            CREATE TRIGGER reassign AFTER DELETE ON users BEGIN
                UPDATE documents SET editor = owner WHERE editor = old.id; END;
            INSERT INTO users VALUES (1), (2); INSERT INTO documents VALUES (1, 1), (1, 2);
            DELETE FROM users WHERE id = 1""")
        assert connection.execute("SELECT * FROM documents").fetchall() == [(2, 2)]


@pytest.mark.parametrize("script, is_refused", [
    ("""CREATE TABLE documents (owner INT, FOREIGN KEY (owner) REFERENCES users ON DELETE CASCADE);
        ALTER TABLE documents ADD editor INT REFERENCES users ON DELETE RESTRICT;
        INSERT INTO documents VALUES (1, 1)""", False),
    ("""CREATE TABLE documents (editor INT, FOREIGN KEY (editor) REFERENCES users ON DELETE RESTRICT);
        ALTER TABLE documents ADD owner INT REFERENCES users ON DELETE CASCADE;
        INSERT INTO documents VALUES (1, 1)""", True),
    ("""ALTER TABLE users ADD parent INT REFERENCES users ON DELETE RESTRICT;
        ALTER TABLE users ADD root INT REFERENCES users ON DELETE CASCADE;
        INSERT INTO users VALUES (3, 1, 1)""", True),
    ("""ALTER TABLE users ADD manager INT REFERENCES users ON DELETE RESTRICT;
        ALTER TABLE users ADD mentor INT REFERENCES users ON DELETE SET NULL;
        INSERT INTO users VALUES (2, 1, 1)""", False),
], ids=["added_restrict", "added_cascade", "own_cascade", "own_set_null"])
def test_restrict_beside_a_cascade_and_a_trigger(connection, script, is_refused):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE users (id INT PRIMARY KEY); INSERT INTO users VALUES (1); {script};
            CREATE TRIGGER audit AFTER DELETE ON users BEGIN SELECT 1; END""")
        with pytest.raises(psycopg.errors.RestrictViolation) if is_refused else contextlib.nullcontext():
            connection.execute("DELETE FROM users WHERE id < 3")


@pytest.mark.parametrize("constraint_clause, statement_clause",
                         [("", "OR REPLACE"), ("ON CONFLICT REPLACE", "")])
def test_replace_deletes_the_children_of_an_updated_row(connection, constraint_clause, statement_clause):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE users (name TEXT UNIQUE {constraint_clause});
            CREATE TABLE projects (id INT,
                                   owner TEXT REFERENCES users (name) ON UPDATE CASCADE ON DELETE CASCADE,
                                   editor TEXT REFERENCES users (name) ON UPDATE SET NULL);
            INSERT INTO users VALUES ('ANN'), ('Ann');
            INSERT INTO projects VALUES (1, 'ANN', NULL), (2, 'Ann', NULL);
            UPDATE {statement_clause} users SET name = lower(name)""")
        assert connection.execute("SELECT id, owner FROM projects").fetchall() == [(2, "ann")]


def test_upsert_without_a_target_cascades(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("""
            CREATE TABLE users (name TEXT PRIMARY KEY, email TEXT UNIQUE);
            CREATE TABLE messages (sender TEXT REFERENCES users ON UPDATE CASCADE,
                                   recipient TEXT REFERENCES users ON UPDATE CASCADE);
            INSERT INTO users VALUES ('ann', 'a'); INSERT INTO messages VALUES ('ann', 'ann');
            INSERT INTO users VALUES ('anna', 'a'), ('ann', 'b')
                ON CONFLICT DO UPDATE SET name = excluded.name""")
        assert connection.execute("SELECT * FROM messages").fetchall() == [("anna", "anna")]


def test_key_that_no_action_reaches_is_not_queued(connection, unique_name):
    def count_queue_insertions():
        return sum(row[1] == "NewRowid" for row in connection.execute(f"EXPLAIN DELETE FROM {unique_name}"))

    reference = f"INT REFERENCES {unique_name}"
    connection.execute(f"""
        CREATE TABLE {unique_name} (id INT PRIMARY KEY);
        CREATE TABLE {unique_name}_tasks (a {reference}, b {reference} ON DELETE SET NULL)""")
    assert count_queue_insertions() == 2
    connection.execute(f"CREATE TABLE {unique_name}_notes (a {reference}, b {reference})")
    assert count_queue_insertions() == 2


@pytest.mark.parametrize("event, write", [("DELETE", "DELETE FROM t"), ("UPDATE", "UPDATE t SET parent = 2")])
def test_before_trigger_that_changes_its_row_hides_no_orphan(connection, event, write):
    with connection.transaction(force_rollback=True):
        connection.execute(f"""
            CREATE TABLE t (id INT PRIMARY KEY, parent INT REFERENCES t);
            INSERT INTO t VALUES (1, NULL), (2, 1), (3, 1);
            CREATE TRIGGER detach_row BEFORE {event} ON t BEGIN
                UPDATE t SET parent = NULL WHERE id = 2; UPDATE t SET id = 9 WHERE id = 1; END""")
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute(f"{write} WHERE id = 2")


def test_catalog_omits_the_rank_of_an_added_key(run_client):
    script = ("CREATE TABLE nodes (id INT PRIMARY KEY, parent INT REFERENCES nodes); "
              "ALTER TABLE nodes ADD root INT REFERENCES nodes(id)")
    output = run_client("psql", "-X", "-c", script, "-c", r"\d nodes").stdout
    assert "FOREIGN KEY (root) REFERENCES nodes(id)" in output
