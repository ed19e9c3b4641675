"""A committed request ID returns its first result on a new connection, also after ADD COLUMN.

--control omits the ALTER TABLE.
"""
import asyncio

import asyncpg

from common import IS_CONTROL, PASSWORD, Cluster, compare_results, run_statements, run_test


async def send_request(cluster):
    connection = await asyncpg.connect(host="127.0.0.1", port=cluster.ports["a1"]["sql"], user="admin",
                                       password=PASSWORD, database="ledger")
    try:
        row = await connection.fetchrow("INSERT INTO receipts (cents) VALUES ($1) RETURNING * WITH (request_id = $2)",
                                        1990, "request-1")
        return row["id"], row["cents"]
    except asyncpg.PostgresError as error:
        return f"ERROR {error.sqlstate} {error}"
    finally:
        await connection.close()


def test_retry(directory):
    cluster = Cluster(directory / "cluster").start_nodes()
    connection = cluster.open_connection()
    run_statements(connection, ["CREATE TABLE receipts (id SERIAL PRIMARY KEY, cents BIGINT)"])
    first_result = asyncio.run(send_request(cluster))
    if not IS_CONTROL:
        run_statements(connection, ["ALTER TABLE receipts ADD COLUMN note TEXT"])
    return compare_results((f"retry {number}", first_result, asyncio.run(send_request(cluster))) for number in (1, 2, 3))


run_test(test_retry)
