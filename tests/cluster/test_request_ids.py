"""Request IDs: a retry changes nothing and returns the first result."""

from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest

from support.sql import expect_sqlstate


def make_insert(table):
    return f"INSERT INTO {table} (value) VALUES (%s) RETURNING id WITH (request_id = %s)"


def test_retry_at_any_node_returns_the_first_result(cluster, table):
    for node in cluster.nodes:
        assert node.query(make_insert(table), "a", table) == [(1,)]
    assert cluster.query_replicas(f"SELECT * FROM {table}") == [(1, "a")]


def test_retry_returns_the_first_row_count(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a'), (2, 'b')")
    for _ in range(2):
        assert connection.execute(f"DELETE FROM {table} WITH (request_id = '{table}')").rowcount == 2


def test_concurrent_attempts_take_effect_once(cluster, table):
    def insert_all(node):
        with node.connect() as connection:
            return [connection.execute(make_insert(table), (str(number), f"{table}{number}")).fetchone()
                    for number in range(50)]

    with ThreadPoolExecutor(len(cluster.nodes)) as executor:
        results = list(executor.map(insert_all, cluster.nodes))
    assert results == [[(number + 1,) for number in range(50)]] * len(cluster.nodes)
    assert cluster.query_replicas(f"SELECT count(*) FROM {table}") == [(50,)]


def test_same_id_for_another_command_is_refused(connection, table):
    connection.execute(make_insert(table), ("a", table))
    with expect_sqlstate("22023"):
        connection.execute(make_insert(table), ("b", table))
    with expect_sqlstate("22023"):
        connection.execute(f"DELETE FROM {table} WITH (request_id = %s)", (table,))
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == [(1, "a")]


@pytest.mark.parametrize("value, expected", [("a", "a"), (Decimal("1E+3"), "1000")])
def test_arguments_compare_by_value_in_any_wire_format(connection, table, value, expected):
    for placeholder in ("%t", "%b"):
        values = f"VALUES ({placeholder}, {placeholder})"
        connection.execute(f"INSERT INTO {table} {values} WITH (request_id = %s)", (7, value, table))
    assert connection.execute(f"SELECT * FROM {table}").fetchall() == [(7, expected)]


def test_constraint_error_is_a_final_result(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'first')")
    for _ in range(2):
        with expect_sqlstate("23505"):
            connection.execute(f"INSERT INTO {table} VALUES (1, 'second') WITH (request_id = '{table}')")
        connection.execute(f"DELETE FROM {table}")


def test_fail_is_a_final_result(connection, table):
    connection.execute(f"""CREATE PROCEDURE {table}_check() AS $$
        SELECT fail('empty') WHERE NOT EXISTS (SELECT 1 FROM {table}); $$""")
    for _ in range(2):
        with expect_sqlstate("P0001"):
            connection.execute(f"CALL {table}_check() WITH (request_id = '{table}')")
        connection.execute(f"INSERT INTO {table} (value) VALUES ('a')")


def test_other_errors_leave_the_id_unused(connection, unique_name):
    statement = f"INSERT INTO {unique_name} VALUES (1) WITH (request_id = '{unique_name}')"
    with expect_sqlstate("42P01"):
        connection.execute(statement)
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER)")
    assert connection.execute(statement).rowcount == 1


@pytest.mark.parametrize("in_block", [False, True])
def test_each_id_covers_its_own_statement_however_the_retry_is_grouped(cluster, table, in_block):
    rows = [(str(number), f"{table}{number}") for number in range(4)]
    with cluster.nodes[2].connect(autocommit=not in_block) as connection:
        connection.cursor().executemany(make_insert(table), rows[:2])
        connection.commit()
        connection.cursor().executemany(make_insert(table), rows[1:])
        assert connection.execute(make_insert(table), rows[0]).fetchall() == [(1,)]
    assert cluster.query_replicas(f"SELECT value FROM {table} ORDER BY id") == [(value,) for value, _ in rows]


@pytest.mark.parametrize("setting", ["SET LOCAL quorate.request_id = '{}'",
                                     "SELECT set_config('quorate.request_id', '{}', true)"])
def test_id_of_a_block_refuses_its_retry(connection, table, setting):
    def run_block():
        with connection.transaction():
            connection.execute(setting.format(table))
            connection.execute(f"INSERT INTO {table} (value) VALUES ('a')")

    run_block()
    with expect_sqlstate("22023"):
        run_block()
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchall() == [(1,)]


def test_id_is_scoped_to_its_user(cluster, connection, table):
    connection.execute(f"CREATE USER {table} PASSWORD 'secret'")
    assert connection.execute(make_insert(table), ("a", table)).fetchall() == [(1,)]
    with cluster.nodes[0].connect(user=table, password="secret") as other_user:
        assert other_user.execute(make_insert(table), ("a", table)).fetchall() == [(2,)]


def test_id_has_1_to_128_bytes(connection, table):
    connection.execute(make_insert(table), ("a", table.ljust(128, "x")))
    for request_id in ("", table.ljust(129, "x")):
        with pytest.raises(Exception, match="128") as raised:
            connection.execute(make_insert(table), ("a", request_id))
        assert raised.value.sqlstate != "22023"


def test_priority_is_accepted_on_a_statement_and_a_connection(connection, table):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a') WITH (request_id = '{table}', priority = 'low')")
    for priority in ("high", "low", "normal"):
        connection.execute(f"SET quorate.priority = '{priority}'")
        assert connection.execute(f"UPDATE {table} SET value = %s", (priority,)).rowcount == 1
    with pytest.raises(Exception, match="priority") as raised:
        connection.execute("SET quorate.priority = 'urgent'")
    assert raised.value.sqlstate != "22023"
