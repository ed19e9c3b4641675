"""COPY FROM silently drops or splits a row where PostgreSQL 18 stores it or refuses the data."""

import psycopg

from common import IS_CONTROL, report_case, run_main, run_statement

# The name, the format, the data, PostgreSQL 18's rows (None if it gives 22P04), and the control's data and rows.
CASES = [
    ("csv_drops_last_value", "csv", "a\n\\.\n", "\\.;a", 'a\n"\\."\n', "\\.;a"),
    ("csv_splits_row_at_lone_carriage_return", "csv", "a\nb\rc\n", None, "a\nbc\n", "a;bc"),
    ("text_drops_backslash_of_end_marker", "text", "a\\.b\n", None, "a\\\\.b\n", "a\\.b"),
]


def check_copy(cluster):
    failures = []
    connection = cluster.connect()
    for name, format_name, data, expected, control_data, control_expected in CASES:
        if IS_CONTROL:
            data, expected = control_data, control_expected
        connection.execute(f"CREATE TABLE {name} (value TEXT)")
        try:
            with connection.cursor().copy(f"COPY {name} FROM STDIN WITH (FORMAT {format_name})") as copy:
                copy.write(data)
        except psycopg.DataError as error:
            report_case(failures, name, f"error {error.sqlstate}", not IS_CONTROL, expected)
            continue
        actual = run_statement(connection, f"SELECT value FROM {name} ORDER BY value")
        report_case(failures, name, actual, actual == expected, expected or "an error")
    return failures


if __name__ == "__main__":
    run_main(check_copy)
