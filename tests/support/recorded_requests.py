"""Requests of every form, whose retries must return their first results under every later release."""

import asyncio
import datetime
import functools
import uuid
from decimal import Decimal
from typing import Any, Callable

import asyncpg  # type: ignore[import]
import psycopg
from psycopg.types.json import Json, Jsonb

from support.cluster import Connection, Node

SCHEMA = """
CREATE TABLE attempts (id SERIAL PRIMARY KEY, value TEXT CHECK (value <> 'refused'));
CREATE PROCEDURE attempt(number BIGINT, amount NUMERIC, moment TIMESTAMPTZ, flag BOOLEAN) AS $$
  INSERT INTO attempts (value) VALUES (:number::text) RETURNING id;
$$;
"""
MOMENT = datetime.datetime(2026, 4, 15, 10, 30, 0, 250_000, tzinfo=datetime.timezone.utc)
ARGUMENTS: list[tuple[str, Any]] = [
    ("smallint", 7), ("integer", 70_000), ("bigint", 2**40), ("float8", 0.1), ("float8", 1e22), ("real", 0.1),
    ("numeric", Decimal("1.50")), ("numeric", Decimal("12345678901234567890.120")), ("boolean", True),
    ("text", "é"), ("char(3)", "a "), ("bytea", b"\0\xff"), ("date", MOMENT.date()), ("time", MOMENT.time()),
    ("timestamp", MOMENT.replace(tzinfo=None)), ("timestamptz", MOMENT), ("uuid", uuid.UUID(int=7)),
    ("interval", datetime.timedelta(days=30)), ("interval", datetime.timedelta(days=-1, seconds=3700.5)),
    ("interval", datetime.timedelta(0)), ("bigint[]", [1, 2]), ("text[]", ["a b", "c"]), ("text", None),
    ("json", '{"b": 1, "a": 2}'), ("jsonb", '{"b": 1, "a": 2}')]
COPIES = [("", "a\nb\n"), ("FORMAT csv, HEADER,", "value\na\n"), ("DELIMITER '|', NULL 'none',", "none\n"),
          ("FORMAT csv, QUOTE '''', ESCAPE '\\',", "'a'\n"), ("priority 'low',", "a\n"), ("", "refused\n"),
          ("FORMAT csv, FORCE_NOT_NULL (value), FORCE_NULL (value),", "\n"),
          ("FORMAT binary,", "PGCOPY\n\xff\r\n\0" + "\0" * 8 + "\0\1\0\0\0\1a\xff\xff"),
          # These exceed the threshold of a large COPY, and the size of a command.
          ("", ("x" * 99_999 + "\n") * 90), ("", ("x" * 99_999 + "\n") * 170)]


def format_insert(type_name: str, placeholder: str, request_id: str) -> str:
    condition = f"{placeholder}::{type_name} IS NULL"
    if type_name == "interval":
        condition = f"timestamp '2026-01-01' + {placeholder}::interval IS NULL"
    return (f"INSERT INTO attempts (value) VALUES (({condition})::text) RETURNING id "
            f"WITH (request_id = '{request_id}')")


def send_copy(connection: Connection, options: str, data: str, request_id: str) -> int:
    cursor = connection.cursor()
    with cursor.copy(f"COPY attempts (value) FROM STDIN WITH ({options} request_id '{request_id}')") as copy:
        copy.write(data.encode("latin-1"))
    return cursor.rowcount


def send_with_asyncpg(node: Node, statement: str, argument: Any) -> Any:
    async def fetch_value() -> Any:
        connection = await asyncpg.connect(node.connection_string)
        try:
            return await connection.fetchval(statement, argument)
        finally:
            await connection.close()

    return asyncio.run(fetch_value())


def list_requests(node: Node, connection: Connection) -> dict[str, Callable[[], Any]]:
    def fetch_rows(statement: str, *arguments: Any) -> Any:
        return connection.execute(statement, arguments or None).fetchall()

    def send_in_block() -> Any:
        with connection.transaction():
            return [fetch_rows(format_insert("bigint", "%s", f"block {number}"), number) for number in (1, 2)]

    requests: dict[str, Callable[[], Any]] = {"block": send_in_block}
    for index, (type_name, argument) in enumerate(ARGUMENTS):
        name = f"{type_name} {index}"
        requests[f"asyncpg {name}"] = functools.partial(
            send_with_asyncpg, node, format_insert(type_name, "$1", f"asyncpg {name}"), argument)
        if type_name.startswith("json"):
            argument = (Json if type_name == "json" else Jsonb)(argument, dumps=str)
        for kind, placeholder in (("text", "%t"), ("binary", "%b")):
            requests[f"{kind} {name}"] = functools.partial(
                fetch_rows, format_insert(type_name, placeholder, f"{kind} {name}"), argument)
    for kind, arguments in (("text", "%t, %t, %t, %t"), ("binary", "%b, %b, %b, %b")):
        requests[f"{kind} call"] = functools.partial(
            fetch_rows, f"CALL attempt({arguments}) WITH (request_id = '{kind} call')",
            5, Decimal("1.50"), MOMENT, True)
    requests["literal call"] = functools.partial(
        fetch_rows, "CALL attempt(5, 1.50, '2026-04-15 10:30+02', true) WITH (request_id = 'literal call')")
    requests["comment"] = functools.partial(
        fetch_rows, " /* a */ INSERT INTO attempts VALUES (-1, 'a') RETURNING id WITH (request_id = 'c') ; ")
    requests["error"] = functools.partial(
        fetch_rows, "INSERT INTO attempts (value) VALUES (%s) WITH (request_id = 'error')", "refused")
    for index, (options, data) in enumerate(COPIES):
        requests[f"copy {index}"] = functools.partial(send_copy, connection, options, data, f"copy {index}")
    return requests


def send_recorded_requests(node: Node, names: list[str] | None = None) -> dict[str, str]:
    """Returns the result or SQLSTATE of each request, or of those in `names`."""
    outcomes = {}
    with node.connect() as connection:
        for name, send_request in list_requests(node, connection).items():
            if names is None or name in names:
                try:
                    outcomes[name] = repr(send_request())
                except (psycopg.Error, asyncpg.PostgresError) as error:
                    outcomes[name] = f"error {error.sqlstate}"
    return outcomes


def write_recorded_requests(node: Node) -> None:
    """The table `outcomes` lists the requests that the release has recorded. `attempts` is empty."""
    node.query(SCHEMA)
    outcomes = send_recorded_requests(node)
    node.query("CREATE TABLE outcomes (name TEXT, outcome TEXT); DELETE FROM attempts")
    for name, outcome in outcomes.items():
        if not outcome.startswith("error") or outcome == "error 23514":
            node.query("INSERT INTO outcomes VALUES (%s, %s)", name, outcome)
        else:
            print(f"{name}: {outcome}")
