"""ADD COLUMN and DROP COLUMN that compute values or change constraints."""

import psycopg
import pytest


def test_every_node_replays_the_same_rows_after_a_crash(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    cluster.wait_for_master()
    with psycopg.connect(cluster.nodes[-1].connection_string, autocommit=True) as connection:
        connection.execute("""CREATE TABLE t (code TEXT UNIQUE, id INT PRIMARY KEY);
                              INSERT INTO t VALUES ('a', 1), ('b', 2)""")
        connection.execute("ALTER TABLE t ADD token UUID NOT NULL UNIQUE DEFAULT gen_random_uuid()")
        with connection.transaction():
            for action in ["ADD created_at TIMESTAMPTZ NOT NULL DEFAULT now()", "ADD number SERIAL UNIQUE",
                           "ADD parent_id INT DEFAULT 1 REFERENCES t", "DROP code"]:
                connection.execute(f"ALTER TABLE t {action}")
            expected = connection.execute("SELECT * FROM t ORDER BY token").fetchall()
    cluster.control("kill all")
    cluster.control("start all")
    cluster.wait_for_master()
    for node in cluster.nodes:
        assert node.query("SELECT * FROM t ORDER BY token") == expected


def test_rollback_to_a_savepoint_restores_the_constraints(cluster):
    with psycopg.connect(cluster.nodes[-1].connection_string) as connection:
        connection.execute("""CREATE TABLE t (code TEXT UNIQUE, id INT PRIMARY KEY, CHECK (id > 0));
                              INSERT INTO t VALUES ('a', 1), ('b', 2)""")
        connection.commit()
        connection.execute("SAVEPOINT start")
        for statement, sqlstate in [
            ("ALTER TABLE t ADD email TEXT UNIQUE DEFAULT lower('X')", "23505"),
            ("SELECT email FROM t", "42703"),
            ("ALTER TABLE t DROP code; SELECT code FROM t", "42703"),
            ("INSERT INTO t VALUES ('a', 3)", "23505"),
            ("ALTER TABLE t DROP id; SELECT id FROM t", "42703"),
            ("INSERT INTO t VALUES ('c', 0)", "23514"),
            ("UPDATE sqlite_schema SET name = name", "42501"),
        ]:
            with pytest.raises(psycopg.Error) as error:
                connection.execute(statement)
            assert error.value.sqlstate == sqlstate, statement
            connection.execute("ROLLBACK TO start")
        connection.execute("ALTER TABLE t ADD email TEXT UNIQUE; INSERT INTO t VALUES ('c', 3, 'x')")
    assert cluster.nodes[0].query("SELECT * FROM t WHERE email = 'x'") == [("c", 3, "x")]
