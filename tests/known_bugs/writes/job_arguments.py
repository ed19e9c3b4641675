"""A job must get the same arguments as a CALL of its procedure with the same values.

The expected values are those of PostgreSQL 18's assignment casts in the zone America/New_York.
"""

import datetime

import psycopg

from common import IS_CONTROL, report_case, run_main, run_statement, wait_for_jobs

EVENING = datetime.datetime(2026, 1, 1, 22, tzinfo=datetime.timezone(datetime.timedelta(hours=-5)))

# The name, the parameter's type, the argument, its bound values, whether the procedure's name is a bound
# parameter, and the expected stored value.
CASES = [
    ("bound_name_reads_local_time_as_utc", "TIMESTAMPTZ", "%s", ["2026-01-01 22:00"], True, "2026-01-01 22:00:00-05"),
    ("bound_name_takes_utc_date", "DATE", "%s", [EVENING], True, "2026-01-01"),
    ("numeric_loses_scale", "NUMERIC", "12.50", [], False, "12.50"),
    ("numeric_column_to_text", "TEXT", "(SELECT amount FROM source)", [], False, "12.50"),
    ("small_numeric_column_to_text", "TEXT", "(SELECT rate FROM source)", [], False, "0.000000120"),
    ("boolean_to_text", "TEXT", "true", [], False, "true"),
]


def check_job_arguments(cluster):
    failures = []
    connection = cluster.connect()
    connection.execute("SET TIME ZONE 'America/New_York'")
    connection.execute("CREATE TABLE source (amount NUMERIC(12,2), rate NUMERIC(15,9))")
    connection.execute("INSERT INTO source VALUES (12.50, 0.00000012)")
    for name, type_name, argument, values, is_name_bound, expected in CASES:
        connection.execute(f"CREATE TABLE {name} (value {type_name})")
        connection.execute(f"CREATE PROCEDURE {name}(value {type_name}) AS $$ INSERT INTO {name} VALUES (:value) $$")
        try:
            if IS_CONTROL:
                connection.execute(f"CALL {name}({argument})", values)
            elif is_name_bound:
                connection.execute(f"SELECT enqueue(%s, {argument})", [name, *values])
            else:
                connection.execute(f"SELECT enqueue('{name}', {argument})", values)
        except (psycopg.ProgrammingError, psycopg.NotSupportedError) as error:
            report_case(failures, name, f"error {error.sqlstate}", not IS_CONTROL, expected)
            continue
        wait_for_jobs(connection)
        actual = run_statement(connection, f"SELECT value FROM {name}")
        report_case(failures, name, actual, actual == expected, expected)

    connection.execute("CREATE PROCEDURE echo_text(value TEXT) AS $$ SELECT :value $$")
    try:
        actual = (connection.execute("CALL echo_text(true)") if IS_CONTROL
                  else connection.execute("CALL echo_text(%s)", [True])).fetchone()[0]
    except psycopg.ProgrammingError as error:
        actual = f"error {error.sqlstate}"
    report_case(failures, "call_with_bound_boolean_to_text", actual, actual.startswith(("true", "error")), "true")
    return failures


if __name__ == "__main__":
    run_main(check_job_arguments)
