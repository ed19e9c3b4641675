"""A session's time zone has the same effects as in PostgreSQL, on every node."""

from datetime import date, datetime, timezone

import psycopg
import pytest

from support.waiting import wait_until

NEW_YEAR_UTC = datetime(2025, 1, 1, tzinfo=timezone.utc)
ZONES = ["America/New_York", "UTC", "Australia/Lord_Howe", "America/Sao_Paulo", "GMT-05:30"]


@pytest.fixture
def compare_servers(postgres_database, cluster):
    """A function that checks that `read_results(connection)` yields the same on both servers."""

    def compare_results(read_results):
        results = []
        for connection_string in (postgres_database, cluster.nodes[-1].connection_string):
            with psycopg.connect(connection_string, autocommit=True, prepare_threshold=None,
                                 options="-c TimeZone=Asia/Tokyo") as connection:
                results.append(list(read_results(connection)))
        assert results[0] and results[1] == results[0]

    return compare_results


def fetch_texts(connection, statement, parameters=None):
    result = connection.execute(statement, parameters).pgresult
    return [[result.get_value(row, column) for column in range(result.nfields)]
            for row in range(result.ntuples)]


def test_each_form_of_set_is_applied_and_reported(compare_servers):
    def read_results(connection):
        for statement in [
                "SELECT 1", "SET TIME ZONE 'america/new_york'", "SET TIME ZONE -7", "SET TIME ZONE 5.5",
                "SET timezone = '+05:30'", "SET timezone TO 'gmt-03:00'", "SET TIME ZONE 'Etc/UTC'",
                "SET TIME ZONE INTERVAL '-08:20' HOUR TO MINUTE", "SET TIME ZONE LOCAL", "SET TIME ZONE UTC",
                "RESET timezone", "SELECT set_config('TimeZone', 'Etc/GMT+3', false)",
                "BEGIN", "SET LOCAL TIME ZONE 'Europe/Berlin'", "COMMIT",
                "BEGIN", "SET TIME ZONE 'Asia/Kathmandu'", "ROLLBACK", "RESET ALL"]:
            connection.execute(statement)
            yield (statement, connection.info.parameter_status("TimeZone"),
                   fetch_texts(connection, "SHOW TIME ZONE"),
                   fetch_texts(connection,
                               "SELECT TIMESTAMPTZ '2025-07-01', TIMESTAMPTZ '0001-01-01 00:00Z'"))

    compare_servers(read_results)


@pytest.mark.parametrize("zone", ["Mars/Olympus", "", "America", "localtime", "200", "nan"])
def test_unknown_zone_is_refused(connection, zone):
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="timezone"):
        connection.execute(f"SET TIME ZONE '{zone}'")


def test_arithmetic_follows_daylight_saving_time(compare_servers):
    intervals = ["1 day", "24 hours", "-1 month", "1.5 weeks", "0.3 years 1.25 months -1.5 days 0.5 seconds"]
    items = ["z", "z::text", "z::date", "z::time", "z::timestamp", "z::date < z", "z::timestamp = z",
             *(f"z {sign} INTERVAL '{interval}'" for sign in "+-" for interval in intervals),
             *(f"date_trunc('{unit}', z)" for unit in ("hour", "day", "week", "quarter")),
             *(f"extract({field} FROM z)" for field in ("epoch", "second", "hour", "dow", "doy")),
             "date_trunc('month', z::date)", "date_part('epoch', z::timestamp)",
             "date_part('epoch', z::date)"]

    def read_results(connection):
        for zone in ZONES:
            connection.execute(f"SET TIME ZONE '{zone}'")
            for text in ["2024-03-10 02:30", "2024-03-09 02:30", "2024-11-03 01:30",
                         "2024-11-03 05:30:00.25Z", "2018-11-04 12:00", "2024-04-07 01:45",
                         "1880-01-31 23:59:59.5", "2300-07-01"]:
                yield zone, text, fetch_texts(
                    connection, f"SELECT {', '.join(items)} FROM (SELECT %s::timestamptz AS z) AS p", [text])

    compare_servers(read_results)


def test_local_times_compare_exactly_near_a_transition(compare_servers):
    def read_results(connection):
        connection.execute("SET TIME ZONE 'America/New_York'; CREATE TABLE shifts (ts TIMESTAMP)")
        for day in ["2024-03-10", "2024-11-03"]:
            times = [f"{day} {hour}:{minute}" for hour in range(9) for minute in ("00", "30")]
            connection.cursor().executemany("INSERT INTO shifts VALUES (%s)", [[time] for time in times])
            for condition in ["ts < {0}", "ts >= {0}", "{0} >= ts", "{0} = ts", "ts <> {0}",
                              "ts BETWEEN {0} AND now()", "ts NOT BETWEEN {0} AND now()",
                              "ts IN ({0}, now())", "ts = ANY (ARRAY[now(), {0}])", "NOT ts > {0}"]:
                for time in times[10:]:
                    clause = condition.format(f"TIMESTAMPTZ '{time}Z'")
                    yield clause, fetch_texts(connection, f"SELECT ts FROM shifts WHERE {clause} ORDER BY ts")

    compare_servers(read_results)


def test_input_is_read_in_the_zone_of_its_statement(compare_servers):
    def read_results(connection):
        connection.execute("CREATE TABLE inputs (z TIMESTAMPTZ)")
        # Repeated statements have cached plans.
        for zone in ZONES * 3:
            connection.execute(f"SET TIME ZONE '{zone}'")
            connection.execute("INSERT INTO inputs VALUES ('2025-01-01')")
            for value in ["2025-01-01", date(2025, 1, 1), datetime(2025, 1, 1), NEW_YEAR_UTC]:
                connection.execute("INSERT INTO inputs VALUES (%s)", [value])
            with connection.cursor().copy("COPY inputs FROM STDIN") as copy:
                copy.write("2025-01-01 00:00\n2025-01-01 00:00+01\n")
            with connection.transaction():
                yield fetch_texts(connection, "INSERT INTO inputs VALUES ('2025-02-01') RETURNING z")
                connection.execute("SET LOCAL TIME ZONE 'Europe/Berlin'")
                yield fetch_texts(connection, "INSERT INTO inputs VALUES ('2025-02-01') RETURNING z")
            yield fetch_texts(connection, "SELECT count(*) FROM inputs WHERE z = '2025-01-01'")
            for array in ["{2025-01-01}", [NEW_YEAR_UTC], [date(2025, 1, 1)]]:
                yield fetch_texts(connection, "SELECT count(*) FROM inputs WHERE z = ANY(%s)", [array])
        with connection.cursor().copy("COPY (SELECT z FROM inputs ORDER BY z) TO STDOUT") as copy:
            yield from map(bytes, copy)

    compare_servers(read_results)


def test_views_and_defaults_use_the_zone_of_their_caller(compare_servers):
    def read_results(connection):
        connection.execute("""
            SET TIME ZONE 'UTC';
            CREATE TABLE events (z TIMESTAMPTZ, fixed TIMESTAMPTZ DEFAULT '2025-01-01',
                                 midnight TIMESTAMPTZ DEFAULT DATE '2025-01-01',
                                 day DATE DEFAULT CURRENT_DATE);
            CREATE VIEW local_events AS SELECT z::date AS day, date_trunc('day', z) AS start, fixed, midnight,
                extract(hour FROM z) AS hour, z >= DATE '2025-01-01' AS is_new, 'at ' || z AS label
              FROM events""")
        for zone in ZONES + ["Etc/GMT+12", "Etc/GMT-14"]:
            connection.execute(f"SET TIME ZONE '{zone}'")
            yield fetch_texts(connection, "INSERT INTO events (z) VALUES (%s) RETURNING day = now()::date",
                              [NEW_YEAR_UTC])
            yield fetch_texts(connection, "SELECT * FROM local_events ORDER BY midnight")

    compare_servers(read_results)


def test_procedures_and_triggers_use_the_session_zone_and_jobs_utc(cluster):
    with psycopg.connect(cluster.nodes[-1].connection_string, autocommit=True) as connection:
        connection.execute("""
            CREATE TABLE visits (id INTEGER PRIMARY KEY, z TIMESTAMPTZ, noon TIMESTAMPTZ, day DATE);
            CREATE TRIGGER set_day AFTER INSERT ON visits BEGIN
              UPDATE visits SET day = NEW.z::date WHERE id = NEW.id;
            END;
            CREATE PROCEDURE add_visit(id INTEGER, z TIMESTAMPTZ) AS $$
              INSERT INTO visits (id, z, noon) VALUES (:id, :z, '2025-01-01 12:00') $$""")
        connection.execute("CALL add_visit(1, '2025-01-01')")
        connection.execute("SET TIME ZONE 'America/New_York'")
        job_id, = connection.execute(
            "SELECT enqueue('add_visit', 2, TIMESTAMP '2024-12-31 19:00')").fetchone()
        connection.execute("CALL add_visit(3, '2024-12-31 19:00')")
        connection.execute("CALL add_visit(4, '2024-12-31 19:00'::timestamptz)")
        connection.execute("CALL add_visit(4 + 1, TIMESTAMP '2024-12-31 19:00')")
        for row in enumerate(["2024-12-31 19:00", datetime(2024, 12, 31, 19), NEW_YEAR_UTC], start=6):
            connection.execute("CALL add_visit(%s, %s)", row)
        wait_until(lambda: connection.execute("SELECT job_state(%s)", [job_id]).fetchone() == ("committed",),
                   "the job to commit")

    utc_row = (NEW_YEAR_UTC, NEW_YEAR_UTC.replace(hour=12), date(2025, 1, 1))
    new_york_row = (NEW_YEAR_UTC, NEW_YEAR_UTC.replace(hour=17), date(2024, 12, 31))
    for node in cluster.nodes:
        with psycopg.connect(node.connection_string) as connection:
            rows = connection.execute("SELECT z, noon, day FROM visits ORDER BY id").fetchall()
        assert rows == [utc_row] * 2 + [new_york_row] * 6


@pytest.mark.parametrize("expression", ["z::date", "date(z)", "date_trunc('day', z)", "extract(hour FROM z)",
                                        "z + INTERVAL '1 day'", "z::text", "z > ts", "ts::timestamptz"])
def test_stored_value_cannot_depend_on_the_zone(connection, unique_name, expression):
    connection.execute(f"CREATE TABLE {unique_name} (z TIMESTAMPTZ, ts TIMESTAMP)")
    for statement in [f"CREATE INDEX {unique_name}_index ON {unique_name} (({expression}))",
                      f"CREATE INDEX {unique_name}_index ON {unique_name} (z) WHERE ({expression}) IS NULL",
                      f"CREATE TABLE {unique_name}_copy (z TIMESTAMPTZ, ts TIMESTAMP, "
                      f"g BOOLEAN GENERATED ALWAYS AS (({expression}) IS NULL) STORED)"]:
        with pytest.raises(psycopg.errors.InvalidObjectDefinition):
            connection.execute(statement)


def test_literal_in_a_trigger_body_has_the_zone_of_the_writer(connection, unique_name):
    connection.execute("""
        CREATE TABLE {0} (z TIMESTAMPTZ);
        CREATE TABLE {0}_log (id INT, z TIMESTAMPTZ);
        CREATE UNIQUE INDEX {0}_key ON {0}_log (id) WHERE z > '2020-01-01';
        CREATE TRIGGER {0}_insert AFTER INSERT ON {0} WHEN new.z = '2025-01-01' BEGIN
          INSERT INTO {0}_log VALUES (1, '2025-01-01'), (2, TIMESTAMPTZ '2025-01-01'),
              (3, ('2025-01-01')::timestamptz(0)), (4, ifnull(nullif(new.z, new.z), '2025-01-01')),
              (5, '2025-01-01 05:00+00'), (6, new.z), (7, NULL);
          INSERT INTO {0}_log VALUES (6, new.z)
              ON CONFLICT (id) WHERE z > '2020-01-01' DO UPDATE SET z = '2025-01-01';
          DELETE FROM {0}_log
              WHERE id = 7 AND new.z < '2025-01-01' AND new.z = ANY('{{"2024-12-31 19:00"}}');
        END""".format(unique_name))
    with connection.transaction():
        connection.execute("SET LOCAL TIME ZONE 'America/New_York'")
        connection.execute(f"INSERT INTO {unique_name} VALUES (%s)", [NEW_YEAR_UTC])
    connection.execute(f"ALTER TABLE {unique_name}_log RENAME z TO logged_at")
    rows = connection.execute(f"SELECT logged_at FROM {unique_name}_log").fetchall()
    assert rows == [(NEW_YEAR_UTC.replace(hour=5),)] * 6
