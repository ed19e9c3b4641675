"""The indexes, generated columns and keys of 2843095 behave as new ones do, or give an error."""

import os
from pathlib import Path

import pytest

from support.deployment import Deployment

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

PREDICATES = ["cents > cap", "cents > (cap + 1) * 0.5 AND user_id + 1 > 0",
              "cents BETWEEN cap / 2 AND cap * 9"]
DEFINITIONS = """
    CREATE TABLE visits (id INTEGER PRIMARY KEY, user_id INTEGER, time_text TEXT,
                         month TEXT GENERATED ALWAYS AS (strftime('%Y-%m', time_text)) STORED);
    CREATE UNIQUE INDEX daily_visits ON visits (user_id, strftime('%d', time_text));
    INSERT INTO visits VALUES (1, 1, '2026-01-02 10:00:00+00'), (2, 1, '2026-01-02 11:00:00+00'),
                              (3, 2, '2026-01-02 12:00:00+00');
""" + "".join(f"""
    CREATE TABLE claims_{number} (user_id INTEGER, cents INTEGER, cap FLOAT8);
    CREATE UNIQUE INDEX by_user_{number} ON claims_{number} (user_id) WHERE {predicate};
    INSERT INTO claims_{number} VALUES (1, 5, 2.5);""" for number, predicate in enumerate(PREDICATES))


@pytest.fixture(scope="module")
def connection(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("definitions")) as deployment:
        [node] = deployment.nodes
        deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
        with node.connect() as connection:
            connection.execute(DEFINITIONS)
        deployment.stop_node(node)
        deployment.start_nodes()
        with node.connect() as connection:
            yield connection


@pytest.mark.parametrize("number, predicate", enumerate(PREDICATES))
def test_upsert_finds_an_index_that_compares_an_integer_with_a_double(connection, number, predicate):
    upsert = (f"INSERT INTO claims_{number} VALUES (1, 6, 2.5) ON CONFLICT (user_id) WHERE {predicate} "
              "DO UPDATE SET cents = 7 RETURNING cents")
    assert connection.execute(upsert).fetchall() == [(7,)]


def test_index_with_newly_equal_keys_is_rebuilt(connection):
    query = "SELECT id FROM visits WHERE user_id = 2 AND strftime('%d', time_text) = '02'"
    connection.execute("INSERT INTO visits VALUES (4, 2, '2026-01-02 13:00:00') ON CONFLICT DO NOTHING")
    assert connection.execute(query).fetchall() == [(3,)]


def test_generated_column_is_recomputed(connection):
    assert connection.execute("SELECT DISTINCT month FROM visits").fetchall() == [("2026-01",)]
