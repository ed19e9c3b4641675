"""Valid statements that fail because of their size. Each test states PostgreSQL's behavior."""

import psycopg
import pytest

from support.long_changes import SMALL_FLAGS

pytestmark = [pytest.mark.known_bug,
              pytest.mark.xfail(reason="known issue", strict=True, raises=psycopg.DatabaseError)]


@pytest.fixture
def connection(start_cluster):
    with start_cluster("--layout", "1", *SMALL_FLAGS).nodes[0].connect() as connection:
        yield connection


def test_block_removes_a_loaded_duplicate_of_a_deferred_key(connection):
    connection.execute("CREATE TABLE items (id INTEGER, code INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    with connection.transaction():
        with connection.cursor().copy("COPY items FROM STDIN") as copy:
            copy.write("".join(f"{row_id}{' ' * 100_000}\t{row_id % 99}\n" for row_id in range(100)))
        connection.execute("DELETE FROM items WHERE id = 99")
    assert connection.execute("SELECT count(*) FROM items").fetchall() == [(99,)]


def test_small_copy_may_change_many_pages(connection):
    connection.execute("CREATE TABLE items (id INTEGER, body TEXT DEFAULT repeat('x', 3000))")
    with connection.cursor().copy("COPY items (id) FROM STDIN") as copy:
        copy.write("1\n" * 10_000)
    assert connection.execute("SELECT count(*) FROM items").fetchall() == [(10_000,)]


def test_do_removes_a_duplicate_before_it_creates_a_unique_index(connection):
    connection.execute("CREATE TABLE items (id INTEGER, code INTEGER); INSERT INTO items VALUES (1, 1)")
    connection.execute("SET quorate.stepped_change_threshold = 0")
    connection.execute("DO $$ BEGIN INSERT INTO items VALUES (2, 1); DELETE FROM items WHERE id = 1;"
                       " CREATE UNIQUE INDEX ON items (code); END $$")
    assert connection.execute("SELECT id FROM items").fetchall() == [(2,)]
