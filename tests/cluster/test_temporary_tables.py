"""A temporary table belongs to one session, and is dropped however that ends."""

import psycopg
import pytest

from support.sql import expect_sqlstate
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


@pytest.mark.parametrize("role", ["read_write", "admin"])
def test_other_session_of_the_same_user_cannot_reach_a_table(cluster, connection, unique_name, role):
    connection.execute(f"CREATE USER {unique_name} PASSWORD 'secret' ROLE {role}")
    with (cluster.nodes[0].connect(user=unique_name, password="secret") as owner,
          cluster.nodes[0].connect(user=unique_name, password="secret") as other):
        owner.execute("CREATE TEMP TABLE salaries (id SERIAL); INSERT INTO salaries DEFAULT VALUES")
        [(schema,)] = owner.execute("SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()")
        owner.execute(f"TABLE {schema}.salaries")
        statements = ["TABLE {0}.salaries", 'TABLE "{0}.salaries"', "DELETE FROM {0}.salaries",
                      "TRUNCATE {0}.salaries", "SELECT setval('{0}.salaries_id_seq', 5)",
                      "TABLE {0}.salaries\n/*quorate_search_path {0} public */",
                      "ANALYZE {0}.salaries", "CREATE INDEX ON {0}.salaries (id)",
                      "CREATE TABLE {0}.added (id INT)", "CREATE TABLE pg_temp_.added (id INT)",
                      "CREATE TEMP TABLE copied AS TABLE {0}.salaries",
                      'CREATE TEMP TABLE copied AS TABLE "{0}.salaries"']
        for statement in statements + ([] if role == "admin" else ["DROP TABLE {0}.salaries"]):
            with expect_sqlstate("42501"):
                other.execute(statement.format(schema))
        with owner.transaction():
            owner.execute("SELECT setval('salaries_id_seq', 10)")
            owner.execute("INSERT INTO salaries DEFAULT VALUES")
        assert owner.execute("TABLE salaries").fetchall() == [(1,), (11,)]


def test_admin_changes_a_table_that_a_temporary_view_of_another_session_reads(cluster, connection, table):
    with cluster.nodes[0].connect() as owner:
        owner.execute(f"""CREATE TEMP TABLE staged (id INT);
                          CREATE TEMP VIEW joined AS SELECT value FROM staged JOIN {table} USING (id)""")
        connection.execute(f"""ALTER TABLE {table} RENAME value TO note;
                               ALTER TABLE {table} RENAME TO {table}_2""")
        assert owner.execute("TABLE joined").fetchall() == []


def test_permanent_table_may_have_the_prefix_of_a_temporary_schema(connection):
    connection.execute("CREATE TABLE pg_temp_readings AS SELECT 1 AS id; ANALYZE pg_temp_readings")
    assert connection.execute("TABLE pg_temp_readings").fetchall() == [(1,)]


def test_ordinary_user_analyzes_only_its_temporary_tables(cluster, connection, table):
    connection.execute(f"CREATE USER {table} PASSWORD 'secret'")
    with cluster.nodes[0].connect(user=table, password="secret") as user:
        user.execute("CREATE TEMP TABLE staged (id INT); ANALYZE staged (id)")
        with expect_sqlstate("42501"):
            user.execute(f"ANALYZE staged (id), {table}")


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
        with pytest.raises(psycopg.OperationalError):
            follower.connect()  # A write that was submitted before it has been refused by now.
        cluster.control("heal")
        wait_until(lambda: count_temporary_schemas(master) == 1, "the ended session's schema is dropped")
        wait_until(follower.is_healthy, "c1 can serve")
        assert kept.execute("TABLE staged").fetchall() == [(1,)]
