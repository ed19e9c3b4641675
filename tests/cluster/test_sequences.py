"""setval and nextval, although each node caches blocks of values."""

import pytest

from support.sql import expect_sqlstate
from support.waiting import wait_until


def insert_in_block(node):
    """A block draws from its node's cache."""
    with node.connect(autocommit=False) as connection:
        return connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchone()[0]


def test_setval_invalidates_cached_blocks_and_survives_failover(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    survivors = [node for node in cluster.nodes if node != master]
    master.query("CREATE TABLE t (id SERIAL PRIMARY KEY)")
    assert max(insert_in_block(node) for node in cluster.nodes) < 5000

    assert survivors[0].query("SELECT setval('t_id_seq', 5000)") == [(5000,)]
    assert survivors[1].query("SELECT nextval('public.t_id_seq')") == [(5001,)]
    assert min(insert_in_block(node) for node in cluster.nodes) > 5001

    master.query("SELECT setval(pg_get_serial_sequence('t', 'id'), 90000, false)")
    cluster.control(f"kill {master.name}")
    cluster.wait_for_master(survivors)
    assert survivors[0].query("INSERT INTO t DEFAULT VALUES RETURNING id") == [(90000,)]
    cluster.control(f"start {master.name}")
    cluster.wait_for_master()
    assert min(insert_in_block(node) for node in cluster.nodes) > 90000

    with survivors[0].connect(autocommit=False) as connection:
        connection.execute("DELETE FROM t")
        connection.execute("SELECT setval('t_id_seq', 1, false)")
        assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(1,)]
    assert cluster.query_replicas("SELECT id FROM t") == [(1,)]

    master.query("CREATE USER reader PASSWORD 'secret' ROLE read_only")
    with master.connect(user="reader", password="secret") as connection, expect_sqlstate("42501"):
        connection.execute("SELECT setval('t_id_seq', 7)")


def test_rollback_keeps_the_effect_of_setval(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node != master)
    master.query("CREATE TABLE t (id SERIAL PRIMARY KEY)")

    def draw_value():
        return master.query("SELECT nextval('t_id_seq')")[0][0]

    with follower.connect() as connection:
        connection.execute("BEGIN; SELECT setval('t_id_seq', 100)")
        assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(101,)]
        connection.execute("ROLLBACK")
        values = [101, draw_value()]
        assert 101 < values[1] < 200  # The follower has cached the values after 101.
        connection.execute("BEGIN")
        for _ in range(100):
            values += [connection.execute("SELECT nextval('t_id_seq')").fetchone()[0], draw_value()]
        connection.execute("COMMIT")
        assert min(values) == 101 and len(set(values)) == len(values)

        connection.execute("BEGIN; SELECT setval('t_id_seq', 1, false); ROLLBACK")
        assert draw_value() == 1

        for end_statement, value in [("ROLLBACK", 200), ("COMMIT", 300)]:
            with expect_sqlstate("22012"):
                connection.execute(f"BEGIN; SELECT setval('t_id_seq', {value}); SELECT 1 / 0")
            connection.execute(end_statement)
            assert draw_value() == value + 1

        connection.execute("BEGIN; SAVEPOINT s; SELECT setval('t_id_seq', 400); ROLLBACK TO s; COMMIT")
        assert draw_value() == 401

        # The rollback removes the sequence that setval changed, and restores another of the same name.
        connection.execute("BEGIN; DROP TABLE t; CREATE TABLE t (id SERIAL)")
        connection.execute("SELECT setval('t_id_seq', 7); ROLLBACK")
        assert draw_value() == 402
    assert cluster.query_replicas("SELECT id FROM t") == []


def test_setval_in_a_block_takes_effect_at_once(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node != master)
    master.query("CREATE TABLE t (id SERIAL PRIMARY KEY)")

    def insert_row():
        return master.query("INSERT INTO t DEFAULT VALUES RETURNING id")[0][0]

    for value, end_method in [(100, "rollback"), (200, "commit"), (300, "close")]:
        connection = follower.connect(autocommit=False)
        connection.execute("SELECT setval('t_id_seq', %s)", [value])
        assert insert_row() == value + 1
        getattr(connection, end_method)()
        connection.close()
        assert insert_row() == value + 2

    with follower.connect(autocommit=False) as connection:
        first_key = connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchone()[0]
        connection.execute("SELECT setval('t_id_seq', max(id) + 1000) FROM t")
        connection.execute("SELECT setval('t_id_seq', 2000)")
        assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(2001,)]
        connection.execute("SELECT setval('t_id_seq', 2500)")
        master.query("SELECT setval('t_id_seq', 3000)")
    assert master.query("SELECT id FROM t WHERE id > 302 ORDER BY id") == [(first_key,), (2001,)]
    assert insert_row() == 3001

    with follower.connect(autocommit=False) as connection:
        connection.execute("SELECT setval('t_id_seq', 4000)")
        assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall() == [(4001,)]
        master.query("SELECT setval('t_id_seq', 5000)")
        with expect_sqlstate("40001"):
            connection.commit()
    assert master.query("SELECT id FROM t WHERE id > 3001") == []
    assert insert_row() > 5000  # The failed COMMIT may have drawn a value.

    with follower.connect(autocommit=False) as connection:
        connection.execute("CREATE TABLE u (id SERIAL)")
        connection.execute("SELECT setval('u_id_seq', 10)")
        connection.execute("SELECT setval('u_id_seq', 20)")
    assert master.query("SELECT nextval('u_id_seq')") == [(21,)]


def test_setval_does_not_start_from_an_old_cached_value(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    node = cluster.wait_for_master()
    node.query("CREATE TABLE t (id SERIAL PRIMARY KEY)")

    def make_cache_stale():
        insert_in_block(node)
        return node.query("INSERT INTO t VALUES " + ", ".join(["(DEFAULT)"] * 100) + " RETURNING id")[-1][0]

    def reserve_keys(before_setval=lambda: None):
        with node.connect(autocommit=False) as connection:
            first_key = connection.execute("SELECT nextval('t_id_seq')").fetchone()[0]
            before_setval()
            connection.execute("SELECT setval('t_id_seq', %s)", [first_key + 49])
        return first_key

    highest_key = make_cache_stale()
    with node.connect(autocommit=False) as connection:
        last_key = connection.execute("SELECT setval('t_id_seq', nextval('t_id_seq') + 49)").fetchone()[0]
    assert last_key - 49 > highest_key

    with expect_sqlstate("40001"):
        reserve_keys(before_setval=make_cache_stale)
    highest_key = make_cache_stale()
    first_key = reserve_keys()
    assert first_key > highest_key
    assert node.query("SELECT nextval('t_id_seq')") == [(first_key + 50,)]


@pytest.fixture
def sequence(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id SMALLSERIAL, note TEXT)")
    return f"'{unique_name}_id_seq'"


def fetch_next_value(connection, sequence):
    return connection.execute(f"SELECT nextval({sequence})").fetchone()[0]


@pytest.mark.parametrize("command", [
    "SELECT 1 / (setval({sequence}, 5000) - 5000)",
    "{insert}; SELECT setval({sequence}, 5000); SELECT 1 / 0",
    "BEGIN; SELECT setval({sequence}, 5000); {replace}; SELECT 1 / 0; COMMIT"])
def test_setval_outlasts_its_failed_command(cluster, connection, unique_name, sequence, command):
    with expect_sqlstate("22012"):
        connection.execute(command.format(
            sequence=sequence, insert=f"INSERT INTO {unique_name} (note) VALUES (hex(zeroblob(500000)))",
            replace=f"DROP TABLE {unique_name}; CREATE TABLE {unique_name} (id SERIAL); "
                    f"SELECT setval({sequence}, 7)"))
    connection.execute("ROLLBACK")
    assert fetch_next_value(connection, sequence) == 5001
    assert cluster.query_replicas(f"SELECT id FROM {unique_name}") == []


@pytest.mark.parametrize("is_resumed", [False, True])
def test_setval_outlasts_its_failed_statement_in_a_block(connection, sequence, is_resumed):
    connection.execute("BEGIN; SAVEPOINT s")
    with expect_sqlstate("22012"):
        connection.execute(f"SELECT 1 / (setval({sequence}, 5000) - 5000)")
    connection.execute("ROLLBACK TO s" if is_resumed else "ROLLBACK")
    assert fetch_next_value(connection, sequence) == 5001
    connection.execute("COMMIT")
    assert fetch_next_value(connection, sequence) > 5001


def test_setval_outlasts_its_failed_job(connection, unique_name, sequence):
    connection.execute(f"CREATE PROCEDURE {unique_name}() AS $$ "
                       f"SELECT setval({sequence}, 50); SELECT 1 / 0 $$")
    job_id = connection.execute(f"SELECT enqueue('{unique_name}')").fetchone()[0]
    wait_until(lambda: connection.execute(f"SELECT job_state({job_id})").fetchone() == ("failed",),
               "the job has failed")
    assert fetch_next_value(connection, sequence) == 51


@pytest.mark.parametrize("order", [1, -1])
def test_refused_retry_does_not_repeat_setval(connection, unique_name, sequence, order):
    statements = [f"SELECT setval({sequence}, 50)",
                  f"INSERT INTO {unique_name} DEFAULT VALUES WITH (request_id = '{unique_name}')"]
    for statement in statements:
        connection.execute(statement)
    with expect_sqlstate("22023"):
        connection.execute("; ".join(statements[::order]))
    assert fetch_next_value(connection, sequence) == 52


REQUEST_FORMS = ["INSERT INTO {0} DEFAULT VALUES WITH (request_id = '{0}')",
                 "SET LOCAL quorate.request_id = '{0}'; INSERT INTO {0} DEFAULT VALUES"]


@pytest.mark.parametrize("ending", ["", "; COMMIT"])
@pytest.mark.parametrize("form", [*REQUEST_FORMS, "SET LOCAL quorate.request_id = '{0}'"])
def test_first_request_id_of_a_block_cannot_follow_setval(connection, unique_name, sequence, form, ending):
    request = form.format(unique_name)

    def send_request_after_setval(expected_sqlstate):
        connection.execute(f"BEGIN; SELECT setval({sequence}, 50)")
        with expect_sqlstate(expected_sqlstate):
            connection.execute(request + ending)
        connection.execute("COMMIT")

    send_request_after_setval("0A000")
    assert connection.execute(f"SELECT id FROM {unique_name}").fetchall() == []
    connection.execute(f"BEGIN; {request}; DELETE FROM {unique_name}; COMMIT")
    send_request_after_setval("22023")


@pytest.mark.parametrize("script", ["{}", "BEGIN; {}; COMMIT", "BEGIN; SELECT 1\n{}; COMMIT"])
@pytest.mark.parametrize("form", [*REQUEST_FORMS, "SET LOCAL quorate.request_id = '{0}'"])
def test_first_request_id_of_a_batch_cannot_follow_setval(connection, unique_name, sequence, form, script):
    batch = f"SELECT setval({sequence}, 50); {form.format(unique_name)}"
    with expect_sqlstate("0A000"):
        for query in script.format(batch).splitlines():
            connection.execute(query)
    assert connection.execute(f"SELECT id FROM {unique_name}").fetchall() == []
    assert fetch_next_value(connection, sequence) == 1


@pytest.mark.parametrize("script", [
    "BEGIN; {setval}; SET LOCAL quorate.request_id = '{name}'\nCOMMIT",
    "BEGIN; SAVEPOINT s; {request}; ROLLBACK TO s\n{setval}; {request}; COMMIT"])
def test_commit_refuses_a_request_id_after_setval(connection, unique_name, sequence, script):
    opening, ending = script.format(setval=f"SELECT setval({sequence}, 50)", name=unique_name,
                                    request=REQUEST_FORMS[0].format(unique_name)).splitlines()
    connection.execute(opening)
    with expect_sqlstate("0A000"):
        connection.execute(ending)


@pytest.mark.parametrize("opening", [
    "{setval} WITH (request_id = '{name}-1')", "DELETE FROM {name} WITH (request_id = '{name}-1'); {setval}",
    "SELECT 1; SET LOCAL quorate.request_id = '{name}-1'; {setval}",
    "SAVEPOINT s; SET LOCAL quorate.request_id = '{name}-1'; ROLLBACK TO s; {setval}"])
def test_batch_may_call_setval_after_a_request_id(connection, unique_name, sequence, opening):
    opening = opening.format(setval=f"SELECT setval({sequence}, 50)", name=unique_name)
    connection.execute(f"BEGIN; {opening}; {REQUEST_FORMS[0].format(unique_name)}; COMMIT")
    assert connection.execute(f"SELECT id FROM {unique_name}").fetchall() == [(51,)]


@pytest.mark.parametrize("form", REQUEST_FORMS)
def test_retry_does_not_repeat_a_setval_after_its_request_id(connection, unique_name, sequence, form):
    def run_block():
        connection.execute("BEGIN; " + form.format(unique_name))
        connection.execute(f"SAVEPOINT s; SELECT * FROM {unique_name}_reset")
        connection.execute(f"INSERT INTO {unique_name} DEFAULT VALUES WITH (request_id = '{unique_name}-2')")
        connection.execute("COMMIT")

    connection.execute(f"CREATE VIEW {unique_name}_reset AS SELECT setval({sequence}, 5000)")
    run_block()
    with expect_sqlstate("22023"):
        run_block()
    with expect_sqlstate("3B001"):
        connection.execute("ROLLBACK TO s")
    connection.execute("ROLLBACK")
    assert fetch_next_value(connection, sequence) > 5001


@pytest.mark.parametrize("script", [
    "{setval}; ROLLBACK TO s", "ROLLBACK TO s; {setval}",
    "{setval}\nSET LOCAL quorate.request_id = 'late'\nROLLBACK TO s"])
def test_undone_request_id_does_not_cover_setval(connection, unique_name, sequence, script):
    request = f"INSERT INTO {unique_name} DEFAULT VALUES WITH (request_id = '{unique_name}-{{}}')"
    connection.execute("BEGIN; SAVEPOINT s; " + request.format(1))
    with expect_sqlstate("0A000"):
        for query in script.format(setval=f"SELECT setval({sequence}, 50)").splitlines():
            connection.execute(query)
        connection.execute(request.format(2))
    connection.execute("ROLLBACK")


def test_sequence_has_the_range_of_its_column(connection, sequence):
    with expect_sqlstate("22003"):
        connection.execute(f"SELECT setval({sequence}, 32768)")
    connection.execute(f"SELECT setval({sequence}, 32767, false)")
    assert fetch_next_value(connection, sequence) == 32767
    with expect_sqlstate("2200H"):
        fetch_next_value(connection, sequence)


def test_setval_does_not_start_from_a_replaced_counter(cluster, connection, sequence):
    reservation = f"SELECT setval({sequence}, nextval({sequence}) + 49)"
    connection.execute("BEGIN; SELECT 1")
    cluster.nodes[0].query(f"{reservation}; {reservation}")
    with expect_sqlstate("40001"):
        connection.execute(reservation)
    connection.execute("ROLLBACK")
    assert fetch_next_value(connection, sequence) == 101


def test_block_does_not_commit_keys_of_a_replaced_counter(cluster, connection, unique_name, sequence):
    connection.execute(f"BEGIN; SELECT setval({sequence}, 50)")
    cluster.nodes[0].query(f"SELECT setval({sequence}, nextval({sequence}) + 49)")
    connection.execute(f"INSERT INTO {unique_name} DEFAULT VALUES RETURNING id")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")


@pytest.mark.parametrize("form",
                         ["{} WITH (request_id = '{}')", "SET LOCAL quorate.request_id = '{1}'; {0}"])
def test_retry_on_an_old_snapshot_does_not_repeat_setval(cluster, connection, unique_name, sequence, form):
    request = form.format(f"CALL {unique_name}()", unique_name)
    connection.execute(f"CREATE PROCEDURE {unique_name}() AS $$ SELECT setval({sequence}, 50) $$")
    with cluster.nodes[0].connect() as first_client:
        first_client.execute(f"BEGIN; {request}")
        connection.execute("BEGIN; SELECT 1")
        first_client.execute("COMMIT")
        assert fetch_next_value(first_client, sequence) == 51
        with expect_sqlstate("40001"):
            connection.execute(request)
        assert fetch_next_value(first_client, sequence) == 52


@pytest.mark.parametrize("first_value, expected_value", [(None, 1), (10, 11)])
def test_commit_compares_the_calls_of_setval(cluster, connection, unique_name, sequence, first_value,
                                             expected_value):
    connection.execute(f"CREATE TABLE {unique_name}_source (id INT); CREATE PROCEDURE {unique_name}() AS $$ "
                       f"SELECT setval({sequence}, id) FROM {unique_name}_source; SELECT 1 $$")
    connection.execute(f"INSERT INTO {unique_name}_source VALUES (%s)", [first_value])
    connection.execute(f"BEGIN; CALL {unique_name}()")
    cluster.nodes[0].query(f"UPDATE {unique_name}_source SET id = 20")
    with expect_sqlstate("40001"):
        connection.execute("COMMIT")
    assert fetch_next_value(connection, sequence) == expected_value


def test_setval_does_not_replace_the_change_count(connection, unique_name, sequence):
    with expect_sqlstate("55000"):
        connection.execute(f"DELETE FROM {unique_name}; SELECT setval({sequence}, 5); SELECT changes()")


def test_commit_repeats_the_reset_of_counters_after_setval(connection, table, unique_name):
    connection.execute(f"CREATE TABLE {unique_name}_keys (id SERIAL)")
    connection.execute(f"BEGIN; SELECT setval('{unique_name}_keys_id_seq', 5); "
                       f"INSERT INTO {table} VALUES (1, 'x'); SAVEPOINT s; ROLLBACK TO s")
    with expect_sqlstate("55000"):
        connection.execute("SELECT last_insert_rowid()")
    connection.execute("ROLLBACK TO s; COMMIT")


@pytest.mark.parametrize("column_type", ["SMALLSERIAL", "SMALLINT GENERATED ALWAYS AS IDENTITY"])
def test_blocks_waste_few_values_of_a_small_sequence(cluster, connection, unique_name, column_type):
    connection.execute(f"CREATE TABLE {unique_name} (id {column_type} PRIMARY KEY, name TEXT)")
    for node in cluster.nodes[:2]:
        with node.connect(autocommit=False) as block:
            block.execute(f"INSERT INTO {unique_name} (name) VALUES " + ", ".join(["('a')"] * 2000))
    key, = connection.execute(f"INSERT INTO {unique_name} DEFAULT VALUES RETURNING id").fetchone()
    assert 4000 < key < 5000
