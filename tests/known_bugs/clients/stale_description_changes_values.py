"""A statement is described with a schema that an acknowledged change has replaced."""

import asyncio
import datetime
import decimal

import asyncpg

from common import IS_CONTROL, Cluster, run_check

EXPECTED = (decimal.Decimal("12.75"), datetime.datetime(2026, 4, 15, 23, 30))
# There is no ALTER COLUMN TYPE, so a migration that widens columns copies the table.
MIGRATION = """CREATE TABLE widened (amount NUMERIC(10,2), paid_at TIMESTAMP);
    INSERT INTO widened SELECT * FROM {0}; DROP TABLE {0}; ALTER TABLE widened RENAME TO {0}"""


async def run_rounds(cluster):
    violations = []
    migrator = await asyncpg.connect(cluster.get_connection_string("a1"))
    client = await asyncpg.connect(cluster.get_connection_string("c1"))
    for round_index in range(6):
        table = f"receipts_{round_index}"
        await client.execute(f"CREATE TABLE {table} (amount INTEGER, paid_at DATE)")
        await migrator.execute(MIGRATION.format(table))
        if round_index % 2:
            index = await migrator.fetchval("SHOW quorate.commit_index")
            await client.execute(f"SET quorate.min_commit_index = {index}")
        if IS_CONTROL:
            await asyncio.sleep(1)
        await client.execute(f"INSERT INTO {table} VALUES ($1, $2)", *EXPECTED)  # Prepared for the first time.
        actual = tuple(await migrator.fetchrow(f"SELECT * FROM {table}"))
        print(f"round {round_index}: stored {actual}")
        if actual != EXPECTED:
            violations.append(f"round {round_index} stored {actual[0]} and {actual[1]}")
    await client.close()
    await migrator.close()
    return violations


def check_values():
    with Cluster() as cluster:
        return asyncio.run(run_rounds(cluster))


run_check(check_values)
