"""Mistakes that would otherwise succeed with a wrong value, a lost constraint or a leaked file."""

import stat

import psycopg
import pytest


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


def test_other_time_zone_is_refused(connection):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="America/New_York"):
        connection.execute("SET TIME ZONE 'America/New_York'")


@pytest.mark.parametrize("zone, has_warning", [("America/New_York", True), ("Etc/UTC", False)])
def test_other_time_zone_at_startup_gets_a_warning(run_client, zone, has_warning):
    process = run_client("psql", "-XAtc", "SHOW TimeZone", extra_variables={"PGTZ": zone})
    assert process.stdout == "UTC\n"
    assert ("TimeZone stays UTC" in process.stderr) == has_warning


def test_data_files_are_private(cluster):
    records = cluster.nodes[0].data_directory / "state/records"
    assert [path for path in (records, records / "CURRENT") if stat.S_IMODE(path.stat().st_mode) & 0o077] == []
