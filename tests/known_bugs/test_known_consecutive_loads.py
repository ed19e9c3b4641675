"""Loads that follow each other must not stop the work that waits for one of them."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from support.long_changes import SMALL_FLAGS

pytestmark = pytest.mark.known_bug


@pytest.fixture
def node(start_cluster):
    node = start_cluster("--layout", "1", *SMALL_FLAGS).nodes[0]
    node.query("CREATE TABLE items (id INTEGER); CREATE TABLE others (id INTEGER);"
               "CREATE PROCEDURE add_item() AS $$ INSERT INTO items VALUES (0) $$")
    return node


def load_rows(connection, table="items"):
    with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write(f"1{' ' * 50_000}\n" * 100)


@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_slow_write_precedes_a_later_load(node):
    with (ThreadPoolExecutor() as executor, node.connect(autocommit=False) as second,
          node.connect(autocommit=False) as first):
        load_rows(first)
        write = executor.submit(node.query,
                                "INSERT INTO items SELECT count(*) FROM generate_series(1, 30000000)")
        wait([write], timeout=3)
        wait([executor.submit(load_rows, second)], timeout=1)
        first.commit()
        assert wait([write], timeout=10).done


# The commands pass whenever the master has tried all waiting jobs before the next load begins or ends.
@pytest.mark.xfail(reason="known issue", strict=False, raises=AssertionError)
def test_other_loads_do_not_stop_commands_that_queue_jobs(node):
    is_done = threading.Event()

    def load_repeatedly():
        with node.connect() as connection:
            while not is_done.wait(0.05):
                load_rows(connection, "others")

    with node.connect(autocommit=False) as loader, ThreadPoolExecutor() as executor:
        load_rows(loader)
        node.query("SELECT count(enqueue('add_item')) FROM generate_series(1, 110000)")
        executor.submit(load_repeatedly)
        with node.connect() as producer:
            commands = executor.submit(
                lambda: [producer.execute("SELECT enqueue('add_item')") for _ in range(1000)])
            has_finished = bool(wait([commands], timeout=10).done)
            is_done.set()
            commands.result()
        assert has_finished
