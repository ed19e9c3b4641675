"""setval and nextval, although each node caches blocks of values."""

from support.sql import expect_sqlstate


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
        master.query("SELECT setval('t_id_seq', 3000)")
    assert master.query("SELECT id FROM t WHERE id > 302 ORDER BY id") == [(first_key,), (2001,)]
    assert insert_row() == 3001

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

    def reserve_keys():
        with node.connect(autocommit=False) as connection:
            first_key = connection.execute("SELECT nextval('t_id_seq')").fetchone()[0]
            connection.execute("SELECT setval('t_id_seq', %s)", [first_key + 49])
        return first_key

    highest_key = make_cache_stale()
    with node.connect(autocommit=False) as connection:
        last_key = connection.execute("SELECT setval('t_id_seq', nextval('t_id_seq') + 49)").fetchone()[0]
    assert last_key - 49 > highest_key

    highest_key = make_cache_stale()
    with expect_sqlstate("40001"):
        reserve_keys()
    first_key = reserve_keys()
    assert first_key > highest_key
    assert node.query("SELECT nextval('t_id_seq')") == [(first_key + 50,)]
