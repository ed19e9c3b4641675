"""A temporary table belongs to one session, and is dropped however that ends."""

import pytest

from support.waiting import wait_until


def count_temporary_schemas(node):
    return node.query("SELECT count(*) FROM pg_namespace WHERE nspname ~ '^pg_temp_'")[0][0]


def test_first_temporary_table_takes_parameters(connection):
    connection.pgconn.prepare(b"create", b"CREATE TEMPORARY TABLE staged AS SELECT $1::int AS id")
    connection.pgconn.exec_prepared(b"create", [b"7"])
    assert connection.execute("TABLE staged").fetchall() == [(7,)]


@pytest.mark.parametrize("columns", ["LIKE {} INCLUDING ALL", "id {}_domain PRIMARY KEY"])
def test_ordinary_user_creates_a_table_with_derived_constraints(cluster, connection, table, columns):
    connection.execute(f"""CREATE DOMAIN {table}_domain AS INT CHECK (VALUE > 0);
                           CREATE USER {table} PASSWORD 'secret' ROLE read_write""")
    with cluster.nodes[0].connect(user=table, password="secret") as user:
        user.execute(f"CREATE TEMPORARY TABLE staged ({columns.format(table)})")
        assert user.execute("INSERT INTO staged (id) VALUES (1), (1) ON CONFLICT DO NOTHING").rowcount == 1


def test_tables_are_dropped_after_their_user_is(start_cluster):
    node = start_cluster("--layout", "1").nodes[0]
    node.query("CREATE USER loader PASSWORD 'secret' ROLE read_write")
    connections = [node.connect(user="loader", password="secret") for _ in range(20)]
    for connection in connections:
        connection.execute("""CREATE TEMP TABLE parents (id SERIAL PRIMARY KEY);
                              CREATE TEMP TABLE children (id INT REFERENCES parents)""")
    node.query("DROP USER loader")
    with node.connect() as kept:
        kept.execute("CREATE TEMP TABLE staged AS SELECT 1 AS id")
        for connection in connections:
            connection.close()
        wait_until(lambda: count_temporary_schemas(node) == 1, "only the open session has a schema")
        assert kept.execute("TABLE staged").fetchall() == [(1,)]


@pytest.mark.parametrize("verb", ["stop", "kill"])
def test_tables_are_dropped_after_a_restart(start_cluster, verb):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    with follower.connect() as connection:
        connection.execute("CREATE TEMP TABLE staged (id INT)")
        cluster.control(f"{verb} c1")
    cluster.control("start c1")
    wait_until(lambda: count_temporary_schemas(master) == 0, "the schema is dropped")


def test_tables_are_dropped_after_a_partition(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    master, follower = cluster.wait_for_master_in("a"), cluster.get_node("c1")
    with follower.connect() as kept:
        with follower.connect() as ended:
            for connection in kept, ended:
                connection.execute("CREATE TEMP TABLE staged AS SELECT 1 AS id")
            cluster.control("isolate c1")
            wait_until(lambda: not follower.is_healthy(), "c1 cannot serve")
        cluster.control("heal")
        wait_until(lambda: count_temporary_schemas(master) == 1, "the ended session's schema is dropped")
        wait_until(follower.is_healthy, "c1 can serve")
        assert kept.execute("TABLE staged").fetchall() == [(1,)]


def test_tables_of_a_removed_node_are_dropped(start_cluster):
    cluster = start_cluster("--no-emulation", "--preferred-master-site", "a")
    master = cluster.wait_for_master_in("a")
    with cluster.get_node("c2").connect() as lost, cluster.get_node("c1").connect() as kept:
        for connection in lost, kept:
            connection.execute("CREATE TEMP TABLE staged AS SELECT 1 AS id")
        cluster.control("kill c2")
        master.query("SELECT quorate_remove_node('c2')")
        wait_until(lambda: count_temporary_schemas(master) == 1, "the removed node's schema is dropped")
        assert kept.execute("TABLE staged").fetchall() == [(1,)]
