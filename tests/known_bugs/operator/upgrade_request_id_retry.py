"""An identical retry of a request that committed under 279b3df returns its first result.

--control restarts the node with 279b3df instead of upgrading it.
"""
import asyncio
import datetime

import asyncpg
import psycopg
from psycopg.types.json import Jsonb

from common import IS_CONTROL, OLD_BINARY, PASSWORD, Cluster, compare_results, run_statements, run_test

SCHEMA = [
    "CREATE TABLE receipts (id SERIAL PRIMARY KEY, paid_at TIMESTAMPTZ, details JSONB, currency CHAR(3), cents BIGINT)",
    """CREATE PROCEDURE add_receipt(cents BIGINT) AS $$
         INSERT INTO receipts (cents) VALUES (:cents);
         SELECT sum(cents) FROM receipts;
       $$""",
]


def send_psycopg_request(cluster):
    with cluster.open_connection() as connection:
        try:
            return connection.execute(
                "INSERT INTO receipts (paid_at, details) VALUES (%s, %s) RETURNING id WITH (request_id = %s)",
                [datetime.datetime(2026, 4, 15, tzinfo=datetime.timezone.utc),
                 Jsonb({"merchant": "cafe", "tip": 2}), "request-1"]).fetchall()
        except psycopg.Error as error:
            return f"ERROR {error.sqlstate} {error.diag.message_primary}"


async def send_asyncpg_request(cluster, statement, *arguments):
    connection = await asyncpg.connect(host="127.0.0.1", port=cluster.ports["a1"]["sql"], user="admin",
                                       password=PASSWORD, database="ledger")
    try:
        return [tuple(row) for row in await connection.fetch(statement, *arguments)]
    except asyncpg.PostgresError as error:
        return f"ERROR {error.sqlstate} {error}"
    finally:
        await connection.close()


def send_requests(cluster):
    return {
        "psycopg, TIMESTAMPTZ and JSONB parameters": send_psycopg_request(cluster),
        "asyncpg, CHAR(3) in the result": asyncio.run(send_asyncpg_request(
            cluster, "INSERT INTO receipts (currency) VALUES ($1) RETURNING id, currency WITH (request_id = $2)",
            "USD", "request-2")),
        "asyncpg, sum(BIGINT) in the result": asyncio.run(send_asyncpg_request(
            cluster, "CALL add_receipt($1) WITH (request_id = $2)", 1990, "request-3")),
    }


def test_retry(directory):
    cluster = Cluster(directory / "cluster", binary=OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, SCHEMA)
    first_results = send_requests(cluster)
    if any(isinstance(result, str) for result in first_results.values()):
        raise RuntimeError(f"a first attempt failed: {first_results}")
    if IS_CONTROL:
        cluster.stop_nodes()
        cluster.start_nodes()
    else:
        cluster.upgrade_nodes()
    send_requests(cluster)  # 40003 invites another retry, so the second retry is the one that is checked.
    return compare_results((name, first_results[name], result) for name, result in send_requests(cluster).items())


run_test(test_retry, needs_old_binary=True)
