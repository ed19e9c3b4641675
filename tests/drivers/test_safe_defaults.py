"""Mistakes that would otherwise succeed with a wrong value, a lost constraint or file, or a leak."""

import contextlib
import stat
import subprocess
import tomllib

import psycopg
import pytest

from support.cluster import Cluster, ClusterError
from support.waiting import wait_until


@pytest.mark.parametrize("statement", ["SET LOCAL quorate.request_id = 'r'",
                                       "SELECT set_config('quorate.request_id', 'r', true)"])
def test_request_id_outside_a_block_is_refused(connection, statement):
    with pytest.raises(psycopg.errors.NoActiveSqlTransaction, match="outside a transaction block"):
        connection.execute(statement)
    assert connection.execute("SHOW quorate.request_id").fetchall() == [("",)]


def test_request_id_covers_the_statements_that_are_sent_with_it(connection, table):
    batch = f"SET LOCAL quorate.request_id = '{table}'; INSERT INTO {table} (value) VALUES ('once')"
    connection.execute(batch)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        connection.execute(batch)
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchall() == [(1,)]


def test_null_request_id_is_refused(connection):
    with pytest.raises(psycopg.errors.NullValueNotAllowed), connection.transaction():
        connection.execute("SELECT set_config('quorate.request_id', %s, true)", [None])


def test_time_zone_of_the_startup_packet_is_applied(run_client):
    process = run_client("psql", "-XAtc", "SELECT TIMESTAMPTZ '2025-01-01'",
                         extra_variables={"PGTZ": "America/New_York"})
    assert (process.stdout, process.stderr) == ("2025-01-01 00:00:00-05\n", "")


@pytest.mark.parametrize("columns", ["a INTEGER PRIMRY KEY", "a TEXT UNIQE", "a INTEGER b TEXT",
                                     "a INT AUTO_INCREMENT PRIMARY KEY"])
def test_stray_word_after_a_type_is_refused(connection, unique_name, columns):
    with pytest.raises(psycopg.errors.SyntaxError, match="neither part of a type nor a constraint"):
        connection.execute(f"CREATE TABLE {unique_name} ({columns})")


def test_types_of_several_words_are_accepted(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (a UNSIGNED BIG INT, b NATIONAL CHARACTER VARYING(5),
        c DOUBLE PRECISION, d TIMESTAMP(3) WITH TIME ZONE, e TIME WITHOUT TIME ZONE)""")
    assert len(connection.execute(f"SELECT * FROM {unique_name}").description) == 5


def test_unenforced_match_full_is_refused(connection, unique_name):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="MATCH FULL"):
        connection.execute(f"""CREATE TABLE {unique_name} (a INT, b INT, UNIQUE (a, b),
                               FOREIGN KEY (b, a) REFERENCES {unique_name} (a, b) MATCH FULL)""")


def test_backslash_escapes_a_wildcard_of_ilike(connection):
    query = r"""SELECT 'A_b' ILIKE %(pattern)s, 'axb' ILIKE %(pattern)s, 'axb' NOT ILIKE 'a\_b' = true,
                       'a\b' ILIKE 'a\_' ESCAPE '!'"""
    assert connection.execute(query, {"pattern": r"a\_b"}).fetchall() == [(True, False, True, True)]


def test_printed_psql_command_has_no_password(cluster):
    assert cluster.password not in cluster.psql_command
    assert subprocess.check_output(cluster.psql_command.strip() + " -XwAtc 'SELECT 7'", shell=True) == b"7\n"


def test_connection_does_not_become_a_later_user_of_its_name(cluster, connection, unique_name):
    connection.execute(f"CREATE USER {unique_name} PASSWORD 'first' ROLE read_only")
    with cluster.nodes[-1].connect(user=unique_name, password="first") as old_connection:
        connection.execute(f"ALTER USER {unique_name} PASSWORD 'second'")
        connection.execute("SELECT 1")  # Waits until the node has applied the change.
        assert old_connection.execute("SELECT current_user").fetchall() == [(unique_name,)]
        connection.execute(f"DROP USER {unique_name}; CREATE USER {unique_name} PASSWORD 'third' ROLE admin")
        connection.execute("SELECT 1")
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            old_connection.execute(f"CREATE TABLE {unique_name} (a)")


def test_serve_keeps_the_files_of_a_foreign_directory(cluster, tmp_path):
    invoice = tmp_path / "outgoing/invoice.txt"
    invoice.parent.mkdir()
    invoice.touch()
    result = subprocess.run(cluster.make_serve_command(cluster.nodes[0], tmp_path), capture_output=True)
    assert b"is not a node's data directory" in result.stderr
    assert invoice.exists()


def test_dev_keeps_a_foreign_cluster_file(tmp_path):
    (tmp_path / "cluster.toml").write_text("name = 'production'")
    with pytest.raises(ClusterError, match="belongs to another cluster"):
        Cluster("--layout", "1", "--no-emulation", "--directory", str(tmp_path))
    assert (tmp_path / "cluster.toml").read_text() == "name = 'production'"


def test_data_files_are_private(cluster):
    records = cluster.nodes[0].data_directory / "state/records"
    assert [stat.S_IMODE(path.stat().st_mode) for path in (records, records / "CURRENT")] == [0o700, 0o600]


def test_world_readable_secrets_get_one_warning():
    with contextlib.closing(Cluster("--layout", "1", "--no-emulation", "--tls")) as cluster:
        node = cluster.nodes[0]
        settings = tomllib.loads(cluster.config_file.read_text())
        paths = [cluster.config_file.parent / settings[key]
                 for key in ("secret_file", "admin_password_file", "tls_key_file")]
        for path in paths:
            path.chmod(0o644)
        cluster.control(f"stop {node.name}")
        cluster.control(f"start {node.name}")
        wait_until(lambda: node.read_log().count("serves SQL") == 2, "the node has started again")
        warnings = [line for line in node.read_log().splitlines() if "readable by all users" in line]
        assert len(warnings) == 1 and all(str(path) in warnings[0] for path in paths)
        assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o640] * 3


def test_node_does_not_start_with_a_secret_that_stays_world_readable(deploy):
    deployment = deploy()
    deployment.set_keys(admin_password_file="/proc/self/comm")  # Its mode is 644, and cannot change.
    process = deployment.start_node(deployment.nodes[0])
    assert process.wait(60) != 0
    assert "is readable by all users" in deployment.nodes[0].read_log()
