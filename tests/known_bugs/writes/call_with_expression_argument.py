"""If one argument of a CALL is an expression, its bound parameters are converted in UTC.

The expected values are those of PostgreSQL 18's casts in the zone America/New_York.
"""

import datetime

import psycopg

from common import IS_CONTROL, report_case, run_main, run_statement

EVENING = datetime.datetime(2026, 1, 1, 22)
EVENING_WITH_OFFSET = EVENING.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=-5)))
# The name, the type of the procedure's parameter, the bound value, and the expected stored value.
CASES = [
    ("timestamp_to_timestamptz", "TIMESTAMPTZ", EVENING, "2026-01-01 22:00:00-05"),
    ("date_to_timestamptz", "TIMESTAMPTZ", EVENING.date(), "2026-01-01 00:00:00-05"),
    ("timestamptz_to_date", "DATE", EVENING_WITH_OFFSET, "2026-01-01"),
    ("timestamptz_to_timestamp", "TIMESTAMP", EVENING_WITH_OFFSET, "2026-01-01 22:00:00"),
]


def check_call_arguments(cluster):
    failures = []
    connection = cluster.connect()
    connection.execute("SET TIME ZONE 'America/New_York'")
    first_argument = "'00000000-0000-4000-8000-000000000001'" if IS_CONTROL else "gen_random_uuid()"
    for name, type_name, value, expected in CASES:
        connection.execute(f"CREATE TABLE {name} (id UUID, value {type_name})")
        connection.execute(
            f"CREATE PROCEDURE {name}(id UUID, value {type_name}) AS $$ INSERT INTO {name} VALUES (:id, :value) $$")
        try:
            connection.execute(f"CALL {name}({first_argument}, %s)", [value])
        except (psycopg.ProgrammingError, psycopg.NotSupportedError) as error:
            report_case(failures, name, f"error {error.sqlstate}", not IS_CONTROL, expected)
            continue
        actual = run_statement(connection, f"SELECT value FROM {name}")
        report_case(failures, name, actual, actual == expected, expected)

    # A computed NUMERIC reaches an integer parameter through a double.
    connection.execute("CREATE PROCEDURE echo_integer(value BIGINT) AS $$ SELECT :value $$")
    actual = run_statement(connection, f"CALL echo_integer(9007199254740993.0{'' if IS_CONTROL else ' + 0'})")
    report_case(failures, "computed_numeric_to_bigint", actual,
                actual == "9007199254740993" or actual.startswith(("ERROR 22", "ERROR 42")), "9007199254740993")
    return failures


if __name__ == "__main__":
    run_main(check_call_arguments)
