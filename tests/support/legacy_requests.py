"""Requests that release 279b3df recorded with other fingerprints or result types than a later one would."""

import asyncio
import datetime
from decimal import Decimal
from typing import Any

import asyncpg  # type: ignore[import]
from psycopg.types.json import Jsonb

from support.cluster import Node

REQUEST_SCHEMA = [
    """CREATE TABLE payments (paid_at TIMESTAMPTZ, details JSONB, currency CHAR(3), amount NUMERIC(8,2),
                              cents BIGINT)""",
    """CREATE PROCEDURE add_payment(cents BIGINT, currency CHAR) AS $$
         INSERT INTO payments (cents, currency) VALUES (:cents, :currency);
         SELECT sum(cents) AS total, avg(cents) AS mean, max(currency) AS currency FROM payments;
       $$"""]
PAID_AT = datetime.datetime(2026, 4, 15, tzinfo=datetime.timezone.utc)


def send_requests(node: Node, paid_at: datetime.datetime = PAID_AT) -> list[tuple[Any, ...]]:
    """Returns one row for each request."""
    async def send_with_asyncpg() -> list[tuple[Any, ...]]:
        connection = await asyncpg.connect(node.connection_string)
        try:
            return [tuple(await connection.fetchrow(*request)) for request in (
                ("INSERT INTO payments (paid_at, details, amount, currency) VALUES ($1, $2, $3, 'USD') "
                 "RETURNING currency WITH (request_id = 'binary')", paid_at, '{"b":1}', Decimal("1.50")),
                ("CALL add_payment($1, $2) WITH (request_id = 'call')", 1990, "USD"))]
        finally:
            await connection.close()

    rows = node.query("INSERT INTO payments (paid_at, details) VALUES (%s, %s) RETURNING 1 AS one "
                      "WITH (request_id = 'mixed')", paid_at, Jsonb({"merchant": "cafe", "tip": 2}))
    return rows + asyncio.run(send_with_asyncpg())
