"""Times each driver's ordinary operations on one connection. The server is named by libpq's variables.

Each client yields (operation, milliseconds) for every repetition, and starts with an empty table `notes`.
"""

import asyncio
import io
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator

import asyncpg  # type: ignore[import]
import psycopg
import psycopg2  # type: ignore[import]
import sqlalchemy  # type: ignore[import]
import sqlalchemy.orm  # type: ignore[import]

from support.node_postgres import unpack_node_postgres

Timings = Iterator[tuple[str, float]]

DIRECTORY = Path(__file__).parent
REPEAT_COUNT = 30
BATCH_ROW_COUNT = 1000
INSERT = "INSERT INTO notes (body) VALUES (%s)"
SELECT = "SELECT body FROM notes WHERE id = %s"
BATCH = [[f"note {number}"] for number in range(BATCH_ROW_COUNT)]
COPY_SIZES = {"1 MB": 10**6, "60 MB": 60 * 10**6}  # The limit is 64 MiB.


def repeat_operation(name: str, operation: Callable[[], Any], count: int = REPEAT_COUNT) -> Timings:
    for _ in range(count):
        start = time.perf_counter()
        operation()
        yield name, (time.perf_counter() - start) * 1000


def time_connection(connection: Any, insert_batch: Callable[[Any], Any]) -> Timings:
    """Takes a connection of Python's database API."""
    cursor = connection.cursor()
    connection.autocommit = True
    yield from repeat_operation("insert", lambda: cursor.execute(INSERT, ["note"]))
    yield from repeat_operation("read", lambda: cursor.execute(SELECT, [1]))
    connection.autocommit = False
    yield from repeat_operation("block", lambda: (cursor.execute(INSERT, ["note"]), connection.commit()))
    yield from repeat_operation("batch", lambda: (insert_batch(cursor), connection.commit()), 5)
    connection.close()


def time_psycopg2() -> Timings:
    return time_connection(psycopg2.connect(""), lambda cursor: cursor.executemany(INSERT, BATCH))


def time_psycopg3() -> Timings:
    return time_connection(psycopg.connect(), lambda cursor: cursor.executemany(INSERT, BATCH))


def time_asyncpg() -> Timings:
    run = asyncio.new_event_loop().run_until_complete
    connection = run(asyncpg.connect())

    async def run_block() -> None:
        async with connection.transaction():
            await connection.execute(INSERT % "$1", "note")

    yield from repeat_operation("insert", lambda: run(connection.execute(INSERT % "$1", "note")))
    yield from repeat_operation("read", lambda: run(connection.fetchval(SELECT % "$1", 1)))
    yield from repeat_operation("block", lambda: run(run_block()))
    yield from repeat_operation("batch", lambda: run(connection.executemany(INSERT % "$1", BATCH)), 5)
    run(connection.close())


def time_sqlalchemy() -> Timings:
    note_class = type("Note", (sqlalchemy.orm.declarative_base(),), {
        "__tablename__": "notes", "id": sqlalchemy.Column(sqlalchemy.Integer, primary_key=True),
        "body": sqlalchemy.Column(sqlalchemy.Text)})
    sessions = sqlalchemy.orm.sessionmaker(sqlalchemy.create_engine("postgresql+psycopg2://"))

    def run_session(operation: Callable[[Any], Any]) -> Callable[[], None]:
        def run_block() -> None:
            with sessions.begin() as session:
                operation(session)
        return run_block

    yield from repeat_operation("block", run_session(lambda session: session.add(note_class(body="note"))))
    yield from repeat_operation("read", run_session(lambda session: session.get(note_class, 1)))
    yield from repeat_operation(
        "batch", run_session(lambda session: session.add_all(note_class(body=row[0]) for row in BATCH)), 5)


def run_program(arguments: list[str], **variables: str) -> Timings:
    """Runs a program that prints an operation and its milliseconds on each line."""
    output = subprocess.check_output([*arguments, str(REPEAT_COUNT), str(BATCH_ROW_COUNT)],
                                     env={**os.environ, **variables}, text=True)
    for line in output.splitlines():
        operation, milliseconds = line.split()
        yield operation, float(milliseconds)


def time_jdbc() -> Timings:
    return run_program(["java", str(DIRECTORY / "JdbcTiming.java")],
                       CLASSPATH="/usr/share/java/postgresql.jar")


def time_node_postgres() -> Timings:
    with tempfile.TemporaryDirectory() as directory:
        variables = unpack_node_postgres(Path(directory))
        yield from run_program(["node", str(DIRECTORY / "node_timing.js")], **variables)


def time_copy() -> Timings:
    connection = psycopg2.connect("")
    connection.autocommit = True
    cursor = connection.cursor()
    for label, byte_count in COPY_SIZES.items():
        numbers = range(10**8, 10**8 + byte_count // 100)
        data = "".join(f"{number},{random.randbytes(45).hex()[1:]}\n" for number in numbers).encode()
        cursor.execute("DELETE FROM notes")
        output = io.BytesIO()
        yield from repeat_operation(
            f"in {label}", lambda: cursor.copy_expert("COPY notes FROM STDIN CSV", io.BytesIO(data)), 1)
        yield from repeat_operation(
            f"out {label}", lambda: cursor.copy_expert("COPY notes TO STDOUT CSV", output), 1)
        if output.getvalue() != data:
            raise RuntimeError(f"COPY TO returned other data than the {label} that COPY FROM loaded")
    connection.close()


CLIENTS = {"psycopg2": time_psycopg2, "psycopg3": time_psycopg3, "asyncpg": time_asyncpg,
           "sqlalchemy": time_sqlalchemy, "pgjdbc": time_jdbc, "node-postgres": time_node_postgres,
           "copy": time_copy}
