"""Equal request IDs or commands are taken as different, and different commands as equal.

--control sends the first form of each case twice.
"""

import uuid

import psycopg

from common import run_check, start_cluster


def try_statement(cursor, text, parameters=None, copy_data=None):
    """Returns "ok" or the SQLSTATE."""
    try:
        if copy_data is None:
            cursor.execute(text, parameters)
        else:
            with cursor.copy(text) as copy:
                copy.write(copy_data)
        return "ok"
    except psycopg.Error as error:
        return error.sqlstate


def list_cases(connection):
    """Each is (name, first attempt, second attempt, expected outcome of the second attempt)."""
    cursor = connection.cursor()
    insert = "INSERT INTO payments VALUES ('rent') WITH (request_id = {})"
    copy = "COPY payments FROM STDIN WITH (FORMAT csv, request_id 'upload-7', priority '{}')"
    shared = "INSERT INTO payments VALUES (%(priority)s) WITH (request_id = 'shared', priority = %(priority)s)"
    request_id = uuid.uuid4()
    return [
        ("a uuid parameter in binary format, then in text format",
         (cursor, insert.format("%b"), [request_id]), (cursor, insert.format("%t"), [request_id]), "ok"),
        ("COPY that is retried with another priority",
         (cursor, copy.format("low"), None, "rent\n"), (cursor, copy.format("high"), None, "rent\n"), "ok"),
        ("another value of a parameter that is also the priority",
         (cursor, shared, {"priority": "low"}), (cursor, shared, {"priority": "high"}), "22023"),
    ]


def find_violations(is_control):
    violations = []
    with start_cluster() as cluster:
        connection = cluster.open_connection("b1")
        connection.execute("CREATE TABLE payments (description TEXT)")
        for name, first_attempt, second_attempt, expected_outcome in list_cases(connection):
            if is_control:
                second_attempt, expected_outcome = first_attempt, "ok"
            outcomes = [try_statement(*first_attempt), try_statement(*second_attempt)]
            row_count = connection.execute("DELETE FROM payments").rowcount
            is_right = (outcomes, row_count) == (["ok", expected_outcome], 1) or ("0A000" in outcomes and row_count <= 1)
            print(f"{'ok' if is_right else 'wrong'}: {name}: outcomes {outcomes} and row count {row_count}, "
                  f"expected {['ok', expected_outcome]} and 1")
            if not is_right:
                violations.append(name)
    return violations


run_check(find_violations, "each retry was recognized, and each other command refused")
