"""The three forms of a command, pipelining, and error codes."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.sql import ENDLESS_QUERY, Outcome, expect_sqlstate, receive_outcomes, send_commands


def test_statements_of_one_query_are_all_or_nothing(cluster, connection, table):
    with expect_sqlstate("23505"):
        connection.execute(f"INSERT INTO {table} VALUES (1, 'a'); INSERT INTO {table} VALUES (1, 'b')")
    with expect_sqlstate("23505"):
        connection.cursor().executemany(f"INSERT INTO {table} VALUES (%s, 'a')", [(1,), (2,), (1,)])
    assert cluster.query_replicas(f"SELECT * FROM {table}") == []


def test_block_reads_its_own_writes_and_hides_them_until_commit(cluster, connection, table):
    with connection.transaction():
        connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
        assert connection.execute(f"SELECT * FROM {table}").fetchall() == [(1, "a")]
        assert cluster.query_replicas(f"SELECT * FROM {table}") == []
    assert cluster.query_replicas(f"SELECT * FROM {table}") == [(1, "a")]


def test_write_skew_between_blocks_is_a_conflict(cluster, table):
    with cluster.nodes[0].connect(autocommit=False) as first, cluster.nodes[3].connect(False) as second:
        for row, connection in enumerate((first, second)):
            assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)
            connection.execute(f"INSERT INTO {table} VALUES (%s, 'a')", (row,))
        first.commit()
        with expect_sqlstate("40001"):
            second.commit()
    assert cluster.query_replicas(f"SELECT id FROM {table}") == [(0,)]


def test_serial_keys_do_not_make_blocks_conflict(cluster, connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id BIGSERIAL PRIMARY KEY, value TEXT)")
    with cluster.nodes[0].connect(autocommit=False) as first, cluster.nodes[3].connect(False) as second:
        keys = [block.execute(f"INSERT INTO {unique_name} (value) VALUES ('a') RETURNING id").fetchone()
                for block in (first, second)]
    assert cluster.query_replicas(f"SELECT id FROM {unique_name} ORDER BY id") == sorted(keys)


def test_concurrent_increments_are_serializable_and_never_conflict(cluster, connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (0, 'counter')")

    def increment(node):
        with node.connect() as writer:
            return [writer.execute(f"UPDATE {table} SET id = id + 1 RETURNING id").fetchone()[0]
                    for _ in range(50)]

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        values = sum(executor.map(increment, cluster.nodes), [])
    assert sorted(values) == list(range(1, 50 * len(cluster.nodes) + 1))


def test_pipelined_commands_run_in_order_and_fail_alone(connection, table):
    statements, expected = [], []
    for number in range(1, 201):
        statements += [f"INSERT INTO {table} SELECT count(*) + 1, 'a' FROM {table} RETURNING id",
                       f"INSERT INTO {table} VALUES ({number}, 'duplicate')"]
        expected += [Outcome(None, b"%d" % number), Outcome("23505")]
        if number % 50 == 0:
            statements.append(f"SELECT count(*) FROM {table}")
            expected.append(Outcome(None, b"%d" % number))
    send_commands(connection, statements)
    assert receive_outcomes(connection, len(statements)) == expected


@pytest.mark.parametrize("statement, sqlstate", [
    ("INSERT INTO {0}_child VALUES (NULL, 1)", "23502"),
    ("INSERT INTO {0}_child VALUES (2, 1)", "23503"),
    ("INSERT INTO {0} VALUES (1, 'again')", "23505"),
    ("INSERT INTO {0}_child VALUES (1, 0)", "23514"),
    ("INSERT INTO {0}_child VALUES (1, 'many')", "22P02"),
    ("INSERT INTO", "42601"),
    ("SELECT * FROM {0}_missing", "42P01"),
    ("UPDATE {0} SET missing = 1", "42703"),
    ("SELECT " + "(" * 5000 + "1" + ")" * 5000, "54000"),
], ids=lambda value: value[:40])
def test_error_has_its_sqlstate_and_the_connection_goes_on(connection, table, statement, sqlstate):
    connection.execute(f"""INSERT INTO {table} VALUES (1, 'a');
        CREATE TABLE {table}_child (parent INTEGER NOT NULL REFERENCES {table},
                                    amount INTEGER CHECK (amount > 0))""")
    with expect_sqlstate(sqlstate):
        connection.execute(statement.format(table))
    assert connection.execute(f"SELECT count(*) FROM {table}_child").fetchone() == (0,)


@pytest.mark.parametrize("statement", ["{query}", "INSERT INTO {table} (id) SELECT * FROM ({query})"])
def test_statement_timeout_stops_a_statement(connection, table, statement):
    connection.execute("SET statement_timeout = 200")
    with expect_sqlstate("57014"):
        connection.execute(statement.format(table=table, query=ENDLESS_QUERY))
    connection.execute("SET statement_timeout = 0")
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == []


def test_slow_write_does_not_stall_unrelated_commits(cluster, connection, table):
    connection.execute(f"CREATE TABLE {table}_slow (id INTEGER)")
    with cluster.nodes[2].connect() as slow_writer:
        # The slow write outlasts the others at any speed, and one that waits for it fails.
        slow_writer.execute("SET statement_timeout = '1h'")
        connection.execute("SET statement_timeout = '30s'")
        send_commands(slow_writer, [f"INSERT INTO {table}_slow SELECT * FROM ({ENDLESS_QUERY})"])
        for number in range(100):
            connection.execute(f"INSERT INTO {table} VALUES (%s, 'a')", (number,))
        slow_writer.cancel()
        assert receive_outcomes(slow_writer, 1) == [Outcome("57014")]


def test_copy_is_one_command(cluster, connection, table):
    def copy_rows(text):
        with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv)") as copy:
            copy.write(text)

    with expect_sqlstate("23505"):
        copy_rows("1,a\n1,b\n")
    copy_rows('1,"a,b"\n2,\n')
    with cluster.nodes[0].connect() as reader, reader.cursor().copy(f"COPY {table} TO STDOUT") as copy:
        assert b"".join(bytes(chunk) for chunk in copy) == b"1\ta,b\n2\t\\N\n"


def test_abandoned_block_affects_no_other_client(cluster, connection, table):
    abandoned = cluster.nodes[-1].connect(autocommit=False)
    abandoned.execute(f"INSERT INTO {table} VALUES (1, 'abandoned')")
    connection.execute(f"INSERT INTO {table} VALUES (1, 'kept')")
    abandoned.close()
    assert cluster.query_replicas(f"SELECT value FROM {table}") == [("kept",)]


def test_wrong_password_is_refused(cluster):
    with pytest.raises(psycopg.OperationalError, match="password"):
        cluster.nodes[0].connect(password="wrong")
