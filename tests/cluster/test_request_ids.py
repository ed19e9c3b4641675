"""Request IDs: a retry changes nothing and returns the first result."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pytest
from psycopg import errors

from support.protocol import Client, open_session_socket
from support.sql import expect_sqlstate


def make_insert(table):
    return f"INSERT INTO {table} (value) VALUES (%s) RETURNING id WITH (request_id = %s)"


def test_retry_at_any_node_returns_the_first_result(cluster, table):
    for node in cluster.nodes:
        assert node.query(make_insert(table), "a", table) == [(1,)]
    assert cluster.query_replicas(f"SELECT * FROM {table}") == [(1, "a")]


def test_options_clause_may_precede_returning(connection, table):
    insert = f"INSERT INTO {table} (value) VALUES ('a')"
    for tail in [f"WITH (request_id = '{table}', priority = 'low') RETURNING id",
                 f"WITH (priority = 'high', request_id = '{table}')RETURNING id;",
                 f"WITH (request_id = ('{table}'::text), priority = ('low')) RETURNING id",
                 f"RETURNING id WITH (request_id = '{table}')"]:
        assert connection.execute(f"{insert} {tail}").fetchall() == [(1,)]
    with expect_sqlstate("22023"):
        connection.execute(f"{insert} WITH (request_id = '{table}') RETURNING value")
    with expect_sqlstate("42601"):
        connection.execute(f"DELETE FROM {table} WITH (priority = 'low') WHERE id = 1")
    update = f"UPDATE {table} SET value = value || %s WITH (request_id = %s, priority = %s) RETURNING value"
    for priority in ["low", "high"]:
        assert connection.execute(update, ["b", table + "2", priority]).fetchall() == [("ab",)]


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


def run_with_flush(node, statement):
    """Awaits the result before the Sync, as psycopg's pipeline mode does. Returns the SQLSTATEs."""
    with open_session_socket(node.connection_string) as session_socket:
        replies = Client(session_socket).run_with_flush([statement])
    return [reply_type for reply_type, _ in replies if len(reply_type) > 1]


@pytest.mark.parametrize("sqlstate, values", [
    ("P0001", "NULL, 1 WHERE CASE WHEN EXISTS (SELECT 1 FROM {0}) THEN true ELSE fail('empty') IS NULL END"),
    ("23514", "NULL, count(*) FROM {0}"),
    ("23503", "1, 1"),  # It fails only at the Sync.
])
def test_error_after_a_flush_is_a_final_result(cluster, connection, table, sqlstate, values):
    connection.execute(f"""CREATE TABLE {table}_child (
        parent_id INT REFERENCES {table} DEFERRABLE INITIALLY DEFERRED, amount INT CHECK (amount > 0))""")
    insert = f"INSERT INTO {table}_child SELECT {values.format(table)} RETURNING amount"
    request = f"{insert} WITH (request_id = '{table}')"
    assert run_with_flush(cluster.nodes[-1], request) == [sqlstate]
    connection.execute(f"INSERT INTO {table} VALUES (1, 'a')")
    assert run_with_flush(cluster.nodes[-1], request) == [sqlstate]
    with expect_sqlstate(sqlstate):
        cluster.nodes[0].query(request)
    for _ in range(2):
        assert run_with_flush(cluster.nodes[-1], f"{insert} WITH (request_id = '{table} again')") == []
    assert cluster.query_replicas(f"SELECT count(*) FROM {table}_child") == [(1,)]


def test_success_after_a_flush_commits_only_with_its_batch(connection, table):
    with expect_sqlstate("23505"), connection.pipeline():
        assert connection.execute(make_insert(table), ("a", table)).fetchall() == [(1,)]
        connection.execute(f"INSERT INTO {table} VALUES (1, 'b')")
    assert connection.execute(make_insert(table), ("c", table)).fetchall() == [(1,)]


def run_simple_query(connection, statements):
    connection.execute("; ".join(statements))


def run_batch(connection, statements):
    with connection.pipeline():
        for statement in statements:
            connection.execute(statement)


def run_whole_block(connection, statements):
    run_simple_query(connection, ["BEGIN", *statements, "COMMIT"])


def run_interactive_block(connection, statements):
    with connection.transaction():
        for statement in statements:
            connection.execute(statement)


@pytest.mark.parametrize("run_command", [run_simple_query, run_batch, run_whole_block, run_interactive_block])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("write", ["INSERT INTO {0} (value) VALUES ('a')", "INSERT INTO {0} VALUES (9, 'a')",
                                   "CALL {0}_insert()"])
def test_retry_with_a_write_that_has_no_id_is_refused(cluster, connection, table, run_command, order, write):
    connection.execute(f"CREATE PROCEDURE {table}_insert() AS $$ INSERT INTO {table} (value) VALUES ('a') $$")
    statements = [write.format(table), f"INSERT INTO {table} VALUES (5, 'b') WITH (request_id = '{table}')"]
    run_command(connection, statements[::order])
    fails_before_the_id_is_sent = run_command is run_interactive_block and order == 1 and "9" in write
    with expect_sqlstate("23505" if fails_before_the_id_is_sent else "22023"):
        run_command(connection, statements[::order])
    assert cluster.nodes[0].query(f"SELECT value FROM {table} ORDER BY value") == [("a",), ("b",)]


@pytest.mark.parametrize("other_statements", [
    ["SELECT * FROM {0}"], ["CALL {0}_read()"], ["SAVEPOINT s", "DELETE FROM {0}", "ROLLBACK TO s"],
    ["SET LOCAL quorate.request_id = '{0} block'", "UPDATE {0} SET value = 'b'"],
])
@pytest.mark.parametrize("run_command", [run_whole_block, run_interactive_block])
def test_retry_that_repeats_no_write_is_accepted(connection, table, run_command, other_statements):
    connection.execute(f"CREATE PROCEDURE {table}_read() AS $$ SELECT * FROM {table} $$")
    request = f"INSERT INTO {table} (value) VALUES ('b') WITH (request_id = '{table}')"
    run_command(connection, [f"DELETE FROM {table}", request, request])
    run_command(connection, [*(statement.format(table) for statement in other_statements), request])
    assert connection.execute(f"SELECT value FROM {table}").fetchall() == [("b",)]


def begin_block_with_savepoint(connection, table):
    connection.execute(f"BEGIN; INSERT INTO {table} VALUES (1, 'a') WITH (request_id = '{table}')")
    connection.execute("SAVEPOINT s")


@pytest.mark.parametrize("run_command", [run_whole_block, run_interactive_block])
def test_retry_of_a_block_may_have_a_write_that_it_undoes(cluster, table, run_command):
    for node in cluster.nodes:
        with node.connect() as connection:
            run_command(connection, [
                "SAVEPOINT s", f"DELETE FROM {table} WITH (request_id = '{table}-undone')", "ROLLBACK TO s",
                f"INSERT INTO {table} VALUES (1, 'a') WITH (request_id = '{table}')", "SAVEPOINT s",
                f"DELETE FROM {table}", f"DELETE FROM {table} WITH (request_id = '{table}-undone')",
                "ROLLBACK TO s", f"INSERT INTO {table} VALUES (2, 'b') WITH (request_id = '{table}-2')"])
    assert cluster.query_replicas(f"SELECT id FROM {table} ORDER BY id") == [(1,), (2,)]


def test_retry_gets_the_error_that_its_first_attempt_handled(cluster, connection, table):
    for _ in range(2):
        begin_block_with_savepoint(connection, table)
        with expect_sqlstate("23505"):
            connection.execute(f"INSERT INTO {table} VALUES (1, 'b')")
        connection.execute("ROLLBACK TO s; COMMIT")
    assert cluster.query_replicas(f"SELECT * FROM {table}") == [(1, "a")]


@pytest.mark.parametrize("key, code", [("1", "23505"), ("invalid", "22P02")])
@pytest.mark.parametrize("write", ["INSERT INTO {} VALUES", "CALL {}"])
def test_retry_compares_the_arguments_of_an_undone_write_by_value(
        cluster, connection, unique_name, write, key, code):
    def run_block(placeholder, amount):
        with connection.transaction():
            connection.execute(f"INSERT INTO {unique_name} (id) VALUES (1) "
                               f"WITH (request_id = '{unique_name}')")
            with contextlib.suppress(errors.lookup(code)), connection.transaction():
                connection.execute(f"{write.format(unique_name)} (%t{f', {placeholder}' * 4})",
                                   [key, 7, True, b"data", Decimal(amount)])

    columns = "size INTEGER, is_open BOOLEAN, content BYTEA, amount NUMERIC"
    connection.execute(f"CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY, {columns}); "
                       f"CREATE PROCEDURE {unique_name}(id INTEGER, {columns}) AS $$ "
                       f"INSERT INTO {unique_name} VALUES (:id, :size, :is_open, :content, :amount) $$")
    run_block("%b", "1.5")
    run_block("%t", "1.50")
    with expect_sqlstate("22023"):
        run_block("%b", "2.5")
    assert cluster.query_replicas(f"SELECT id FROM {unique_name}") == [(1,)]


@pytest.mark.parametrize("ending", ["RELEASE s", "ROLLBACK TO s; {} WITH (request_id = '{}-2')"])
def test_retry_does_not_fail_on_the_rows_of_its_first_attempt(connection, table, ending):
    write = f"INSERT INTO {table} VALUES (2, 'b')"
    begin_block_with_savepoint(connection, table)
    connection.execute(f"{write}; {ending.format(write, table)}; COMMIT")
    begin_block_with_savepoint(connection, table)
    with expect_sqlstate("22023"):
        connection.execute(write)


@pytest.mark.parametrize("is_handled_write_repeated", [True, False])
def test_retry_does_not_get_the_error_of_another_write(connection, table, is_handled_write_repeated):
    def handle_duplicate():
        with expect_sqlstate("23505"):
            connection.execute(write, [1])
        connection.execute("ROLLBACK TO s")

    write = f"INSERT INTO {table} VALUES (%s, 'b')"
    begin_block_with_savepoint(connection, table)
    handle_duplicate()
    connection.execute(write, [2])
    connection.execute(f"ROLLBACK TO s; {write % 2} WITH (request_id = '{table}-2'); COMMIT")
    begin_block_with_savepoint(connection, table)
    if is_handled_write_repeated:
        handle_duplicate()
    with expect_sqlstate("22023"):
        connection.execute(write, [2])


def test_retry_cannot_commit_a_write_that_its_first_attempt_undid(cluster, connection, table):
    begin_block_with_savepoint(connection, table)
    connection.execute(f"DELETE FROM {table}; ROLLBACK TO s; COMMIT")
    begin_block_with_savepoint(connection, table)
    connection.execute(f"DELETE FROM {table}")
    with expect_sqlstate("22023"):
        connection.execute("COMMIT")
    assert cluster.query_replicas(f"SELECT id FROM {table}") == [(1,)]


@pytest.mark.parametrize("query", ["SELECT setval('{}_keys_id_seq', 50)",
                                   "SELECT 1 / (id - 50) FROM {}_reset"])
def test_retry_does_not_call_setval_after_a_savepoint(connection, table, query):
    connection.execute(f"CREATE TABLE {table}_keys (id SERIAL); "
                       f"CREATE VIEW {table}_reset AS SELECT setval('{table}_keys_id_seq', 50) AS id")
    begin_block_with_savepoint(connection, table)
    with expect_sqlstate("22012"):
        connection.execute(f"UPDATE {table} SET id = 0; UPDATE {table} SET id = 1 / id")
    connection.execute("ROLLBACK TO s; COMMIT")
    begin_block_with_savepoint(connection, table)
    with expect_sqlstate("22023"):
        connection.execute(query.format(table))
    connection.execute("ROLLBACK")
    assert connection.execute(f"SELECT nextval('{table}_keys_id_seq')").fetchall() == [(1,)]


@pytest.mark.parametrize("other_value, has_write_without_id", [("a", True), ("b", False)])
def test_id_that_commits_during_a_block_refuses_it(cluster, table, other_value, has_write_without_id):
    with cluster.nodes[-1].connect(autocommit=False) as connection:
        if has_write_without_id:
            connection.execute(f"INSERT INTO {table} (value) VALUES ('c') RETURNING id")
        connection.execute(make_insert(table), ("a", table))
        cluster.nodes[0].query(make_insert(table), other_value, table)
        with expect_sqlstate("22023"):
            connection.commit()
    assert cluster.query_replicas(f"SELECT value FROM {table}") == [(other_value,)]


def test_password_change_can_be_retried_at_any_node(cluster, unique_name):
    statement = f"CREATE USER {unique_name} PASSWORD '{{}}' WITH (request_id = '{unique_name}')"
    for node in cluster.nodes:
        node.query(statement.format("first"))
    with expect_sqlstate("22023"):
        cluster.nodes[0].query(statement.format("second"))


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
    connection.execute(f"CREATE USER {table} PASSWORD 'secret' ROLE read_write")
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


def test_retry_reads_a_result_at_the_size_limit(start_cluster):
    node = start_cluster("--layout", "1", "--memory-limit", "4GiB").wait_for_master()
    node.query("CREATE TABLE t (id INTEGER)")
    size = 64 * 2**20 - 30
    with node.connect() as connection:
        for _ in range(2):
            cursor = connection.execute(
                f"INSERT INTO t VALUES (1) RETURNING zeroblob({size}) WITH (request_id = 'a')", binary=True)
            assert len(cursor.fetchone()[0]) == size


def test_request_id_may_have_a_cast_after_its_parentheses(connection, table):
    """pgJDBC's simple mode writes ?::text so."""
    for request_id in (f"('{table}')::text", f"'{table}'"):
        connection.execute(f"INSERT INTO {table} VALUES (1, 'a') WITH (request_id = {request_id})")
    with expect_sqlstate("22023"):
        connection.execute(f"SELECT set_config('quorate.request_id', ('{table}')::text, true); "
                           f"DELETE FROM {table}")


def get_commit_index(connection):
    return int(connection.execute("SHOW quorate.commit_index").fetchone()[0])


@pytest.mark.parametrize("early_statement_count", [1, 2, 3, 4, 5])
def test_refused_retry_of_a_block_reports_the_index_of_its_first_attempt(cluster, connection, table,
                                                                         early_statement_count):
    block = ["BEGIN", f"SET LOCAL quorate.request_id = '{table}'", "SAVEPOINT s",
             f"INSERT INTO {table} VALUES (1, 'a')", f"SELECT count(*) FROM {table}", "COMMIT"]
    for statement in block[:early_statement_count]:
        connection.execute(statement)
    with cluster.nodes[0].connect() as first_client:
        for statement in block:
            first_client.execute(statement)
        first_index = get_commit_index(first_client)
    with expect_sqlstate("22023"):
        for statement in block[early_statement_count:]:
            connection.execute(statement)
    connection.execute("ROLLBACK")
    assert get_commit_index(connection) >= first_index


def test_commit_of_an_empty_retry_is_refused(cluster, connection, table):
    connection.execute(f"BEGIN; SET LOCAL quorate.request_id = '{table}'")
    cluster.nodes[0].query(f"BEGIN; SET LOCAL quorate.request_id = '{table}'; "
                           f"INSERT INTO {table} VALUES (1, 'a'); COMMIT")
    with expect_sqlstate("22023"):
        connection.execute("COMMIT")


def test_failed_description_reports_the_index_of_its_schema(cluster, connection, table):
    with cluster.nodes[0].connect() as other_client:
        other_client.execute(f"DROP TABLE {table}")
        drop_index = get_commit_index(other_client)
    with expect_sqlstate("42P01"):
        connection.execute(f"SELECT * FROM {table} WHERE id = %s", [1], prepare=True)
    assert get_commit_index(connection) >= drop_index


@pytest.mark.parametrize("has_new_request", [False, True])
def test_conflict_of_a_retry_with_an_undone_write_is_no_reused_id(cluster, connection, table,
                                                                  has_new_request):
    def run_block(keys):
        connection.execute("BEGIN")
        for key in keys:
            connection.execute(f"INSERT INTO {table} VALUES ({key}, 'a') WITH (request_id = '{table}{key}')")
        connection.execute(f"SELECT value FROM {table} WHERE id = 0")
        connection.execute("SAVEPOINT s")
        with expect_sqlstate("23505"):
            connection.execute(f"INSERT INTO {table} VALUES (0, 'b')")
        connection.execute("ROLLBACK TO s")

    connection.execute(f"INSERT INTO {table} VALUES (0, 'a')")
    run_block([1])
    connection.execute("COMMIT")
    keys = [1, 2] if has_new_request else [1]
    run_block(keys)
    cluster.nodes[0].query(f"UPDATE {table} SET value = 'c' WHERE id = 0")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")
    run_block(keys)
    connection.execute("COMMIT")
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchall() == [(1 + len(keys),)]
