"""A retry does not get its first result, or another command gets it."""

import asyncio
import datetime

import asyncpg
import psycopg
from psycopg.conninfo import conninfo_to_dict

from common import IS_CONTROL, report_case, run_main


async def fetch_with_asyncpg(cluster, statement, *arguments):
    """Returns the first column of the first row, or the SQLSTATE, from a new connection."""
    options = conninfo_to_dict(cluster.connection_strings[1])
    connection = await asyncpg.connect(host=options["host"], port=options["port"], user=options["user"],
                                       password=options["password"], database=options["dbname"])
    try:
        return await connection.fetchval(statement, *arguments)
    except asyncpg.PostgresError as error:
        return error.sqlstate
    finally:
        await connection.close()


def check_retry_after_schema_change(cluster, failures, name, statement, schema_change):
    first_result = asyncio.run(fetch_with_asyncpg(cluster, statement, 5, name))
    assert isinstance(first_result, int), first_result
    if not IS_CONTROL:
        cluster.connect().execute(schema_change)
    results = [asyncio.run(fetch_with_asyncpg(cluster, statement, 5, name)) for _ in range(3)]
    report_case(failures, name, results, results[-1] == first_result, f"the first result, {first_result}")


def get_outcome(function, *arguments):
    try:
        function(*arguments)
        return "success"
    except psycopg.Error as error:
        return error.sqlstate


def check_retries(cluster):
    failures = []
    connection = cluster.connect()
    connection.execute("""
        CREATE TABLE receipts (id SERIAL PRIMARY KEY, amount INT, paid_at TIMESTAMPTZ);
        CREATE PROCEDURE add_receipt(amount INT) AS $$ INSERT INTO receipts (amount) VALUES (:amount) RETURNING id $$""")
    check_retry_after_schema_change(
        cluster, failures, "retry_after_add_column",
        "INSERT INTO receipts (amount) VALUES ($1) RETURNING * WITH (request_id = $2)",
        "ALTER TABLE receipts ADD COLUMN note TEXT")
    check_retry_after_schema_change(
        cluster, failures, "retry_after_drop_procedure", "CALL add_receipt($1) WITH (request_id = $2)",
        "DROP PROCEDURE add_receipt")

    def copy_rows(priority):
        statement = f"COPY receipts (amount) FROM STDIN WITH (request_id 'upload', priority '{priority}')"
        with connection.cursor().copy(statement) as copy:
            copy.write("7\n")

    copy_rows("low")
    outcome = get_outcome(copy_rows, "low" if IS_CONTROL else "high")
    report_case(failures, "copy_retry_with_other_priority", outcome, outcome == "success", "success")

    # 10:00 in Tokyo, then 10:00 UTC, which is nine hours later.
    connection.execute("SET TIME ZONE 'Asia/Tokyo'")
    statement = "INSERT INTO receipts (paid_at) VALUES (%s) WITH (request_id = 'payment')"
    connection.execute(statement, [datetime.datetime(2026, 1, 1, 10)])
    other_time = datetime.datetime(2026, 1, 1, 11 if IS_CONTROL else 10, tzinfo=datetime.timezone.utc)
    outcome = get_outcome(connection.execute, statement, [other_time])
    report_case(failures, "same_id_with_other_instant", outcome, outcome == "22023", "22023")

    # psycopg2 writes NULL for None. Two unrelated blocks must not share an ID.
    outcomes = [get_outcome(cluster.connect().execute, f"BEGIN; SET LOCAL quorate.request_id = {request_id}; "
                                                       f"INSERT INTO receipts (amount) VALUES ({amount}); COMMIT")
                for amount, request_id in enumerate(["'first'", "'second'"] if IS_CONTROL else ["NULL", "NULL"])]
    report_case(failures, "null_becomes_request_id", outcomes, "22023" not in outcomes, "no 22023")
    return failures


if __name__ == "__main__":
    run_main(check_retries)
