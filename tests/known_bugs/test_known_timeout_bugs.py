"""A known issue of the README: a step that outlasts its timeout. The test states the right behavior."""

import contextlib
import random
import string
import time

import psycopg
import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_timeout_stops_a_match_with_many_alternatives(connection):
    generator = random.Random(0)
    words = ["".join(generator.choices(string.ascii_lowercase, k=6)) for _ in range(55_000)]
    pattern = "|".join(words[20_000:])
    connection.execute("SELECT '' ~ %s", [pattern])
    connection.execute("SET statement_timeout = '100ms'")
    start_time = time.monotonic()
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        connection.execute("SELECT %s ~ %s", [" ".join(words[:20_000]), pattern])
    assert time.monotonic() - start_time < 1
