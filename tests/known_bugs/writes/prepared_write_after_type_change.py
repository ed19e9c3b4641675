"""A statement that asyncpg has cached stores a wrong value after its column gets another type.

The expected values are those of PostgreSQL 18's assignment casts in the zone America/New_York.
"""

import asyncio
import datetime

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from common import IS_CONTROL, report_case, run_main

EVENING = datetime.datetime(2026, 1, 1, 22, tzinfo=datetime.timezone(datetime.timedelta(hours=-5)))
# The name, the old and the new type, the argument, and the expected stored value.
CASES = [
    ("timestamptz_to_date", "TIMESTAMPTZ", "DATE", EVENING, "2026-01-01"),
    ("timestamptz_to_timestamp", "TIMESTAMPTZ", "TIMESTAMP", EVENING, "2026-01-01 22:00:00"),
    ("boolean_to_text", "BOOLEAN", "TEXT", True, "true"),
]


async def check_cached_statements(cluster):
    failures = []
    options = conninfo_to_dict(cluster.connection_strings[1])
    connection = await asyncpg.connect(host=options["host"], port=options["port"], user=options["user"],
                                       password=options["password"], database=options["dbname"])
    await connection.execute("SET TIME ZONE 'America/New_York'")
    for name, old_type, new_type, argument, expected in CASES:
        insert = f"INSERT INTO {name} (value) VALUES ($1{'::' + old_type if IS_CONTROL else ''})"
        await connection.execute(f"CREATE TABLE {name} (id INT, value {old_type})")
        await connection.execute(insert, argument)
        cluster.connect(3).execute(f"DELETE FROM {name}; ALTER TABLE {name} DROP COLUMN value; "
                                   f"ALTER TABLE {name} ADD COLUMN value {new_type}")
        try:
            await connection.execute(insert, argument)
        except asyncpg.PostgresError as error:
            report_case(failures, name, f"error {error.sqlstate}", not IS_CONTROL, expected)
            continue
        actual = await connection.fetchval(f"SELECT value::text FROM {name}")
        report_case(failures, name, actual, actual == expected, expected + " or an error")
    await connection.close()
    return failures


if __name__ == "__main__":
    run_main(lambda cluster: asyncio.run(check_cached_statements(cluster)))
