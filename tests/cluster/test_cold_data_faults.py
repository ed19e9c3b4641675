"""Failed, hung and slow reads of pages that are loaded ahead with io_uring cost time, and no answer."""

import contextlib
import itertools

import psycopg
import pytest

from support.database_file import find_database_file
from support.disk_faults import DiskFaults
from support.sql import make_series
from support.waiting import wait_until

THREE_NODES = ("a1", "b1", "c1")
ROW_COUNT = 3000  # Each has a page of its own.
DATABASE_FILE = "*/database.sqlite"
UPDATE = "UPDATE items SET amount = amount + 1 WHERE id = %s WITH (request_id = %s)"


class ColdCluster:
    """`node` has disk faults, and has restarted with an empty page cache. a1 is the master."""

    def __init__(self, deploy, tmp_path, node_names, faulty_index):
        self.deployment = deploy(*node_names)
        self.deployment.set_keys(preferred_master_site="a", memory_limit="256MiB")
        self.deployment.start_nodes()
        self.nodes = self.deployment.nodes
        self.node = self.nodes[faulty_index]
        self.node.query("CREATE TABLE items (id INTEGER PRIMARY KEY, amount INTEGER, note TEXT)")
        self.node.query("INSERT INTO items SELECT i, 0, 'row-' || i || repeat('x', 3000) "
                        f"FROM ({make_series(ROW_COUNT)}) AS numbers")
        self.deployment.stop_node(self.node)
        self.faults = DiskFaults(tmp_path / "faults")
        self.deployment.start_node(self.node, env=self.faults.environment)
        self.deployment.run_command("status", "--wait-seconds", 60)
        wait_until(lambda: self.nodes[0].get_status().get("role") == "master", "a1 is the master")
        self.ids = (number * 7 % (ROW_COUNT - 1) + 1 for number in itertools.count())  # Never the last row.
        self.update_count = 0

    def update_rows(self, origin, ids):
        """Returns once each update has committed exactly once."""
        parameters = [(row_id, f"request-{self.update_count + index}") for index, row_id in enumerate(ids)]

        def try_updates():
            with contextlib.suppress(psycopg.OperationalError), origin.connect() as connection:
                with connection.pipeline() as pipeline:
                    for row in parameters:
                        connection.execute(UPDATE, row)
                        pipeline.sync()
                return True

        wait_until(try_updates, "the updates have committed")
        self.update_count += len(parameters)

    def update_cold_rows(self, origin, count=5):
        self.update_rows(origin, itertools.islice(self.ids, count))

    def start_loading_ahead(self):
        """A node loads ahead for a second after many blocking reads."""
        def read_and_update_rows():
            ids = ", ".join(map(str, itertools.islice(self.ids, 70)))
            earlier_count = self.node.get_metric('quorate_page_reads_total(?=.*"ahead")')
            self.node.query(f"SELECT sum(amount) FROM items WHERE id IN ({ids})")
            self.update_cold_rows(self.nodes[0], 2)
            return self.node.get_metric('quorate_page_reads_total(?=.*"ahead")') > earlier_count

        wait_until(read_and_update_rows, "the node loads pages ahead")

    def inject_fault(self, stack, enable_fault, origin, first_ids=()):
        """Enables the fault on `stack`, and returns once it has hit an asynchronous read."""
        self.start_loading_ahead()
        stack.enter_context(enable_fault())
        self.update_rows(origin, [*first_ids, *itertools.islice(self.ids, 5)])
        wait_until(lambda: self.faults.has_injected("asynchronous_read"), "the fault has hit io_uring")

    def check_replicas(self):
        self.deployment.run_command("status", "--wait-seconds", 60)
        for node in self.nodes:
            assert node.query("SELECT count(*), sum(amount) FROM items") == [(ROW_COUNT, self.update_count)]
            assert "has other effects" not in node.read_log()


@pytest.mark.parametrize("faulty_index", [0, 2])
def test_transient_failures_of_asynchronous_reads_fail_nothing(deploy, tmp_path, faulty_index):
    cluster = ColdCluster(deploy, tmp_path, THREE_NODES, faulty_index)
    with contextlib.ExitStack() as stack:
        cluster.inject_fault(stack, lambda: cluster.faults.fail_reads(DATABASE_FILE, "page_loader"),
                             cluster.node)
        cluster.check_replicas()
    assert cluster.node.get_metric("quorate_damaged_reads_total") == 0


@pytest.mark.parametrize("faulty_index", [0, 2])
def test_unreadable_sector_that_is_loaded_ahead_is_repaired(deploy, tmp_path, faulty_index):
    cluster = ColdCluster(deploy, tmp_path, THREE_NODES, faulty_index)
    path = find_database_file(cluster.node)
    cluster.faults.make_unreadable(path, path.read_bytes().index(f"row-{ROW_COUNT}x".encode()))
    with contextlib.ExitStack() as stack:
        cluster.inject_fault(stack, contextlib.nullcontext, cluster.nodes[1], first_ids=[ROW_COUNT])
    wait_until(lambda: "Input/output error" in cluster.node.read_log(), "the node reports the sector")

    def is_repaired():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.node.query("SELECT amount FROM items WHERE id = %s", ROW_COUNT) == [(1,)]

    wait_until(is_repaired, "the node has the row")
    cluster.check_replicas()


@pytest.mark.parametrize("faulty_index", [0, 2])
def test_writes_go_on_while_all_reads_of_one_node_hang(deploy, tmp_path, faulty_index):
    cluster = ColdCluster(deploy, tmp_path, THREE_NODES, faulty_index)
    with contextlib.ExitStack() as stack:
        cluster.inject_fault(stack, lambda: cluster.faults.hang_calls("read", DATABASE_FILE),
                             cluster.nodes[1])
        cluster.update_cold_rows(cluster.nodes[1], 200)
        wait_until(lambda: not cluster.node.is_healthy(), "the node reports that it cannot serve")
    cluster.check_replicas()


@pytest.mark.parametrize("faulty_index", [0, 2])
def test_node_whose_loader_hangs_reads_its_pages_itself(deploy, tmp_path, faulty_index):
    cluster = ColdCluster(deploy, tmp_path, THREE_NODES, faulty_index)
    with contextlib.ExitStack() as stack:
        cluster.inject_fault(stack, lambda: cluster.faults.hang_calls("read", DATABASE_FILE, "page_loader"),
                             cluster.node)
        cluster.update_cold_rows(cluster.node, 120)  # More than the loader reads at once.
        cluster.check_replicas()


def test_master_whose_reads_are_slow_hands_over(deploy, tmp_path):
    cluster = ColdCluster(deploy, tmp_path, THREE_NODES, faulty_index=0)
    origin = cluster.nodes[1]

    def update_and_check_master():
        cluster.update_cold_rows(origin)
        return origin.get_status()["master"] not in (None, "a1")

    with contextlib.ExitStack() as stack:
        cluster.inject_fault(stack, lambda: cluster.faults.delay_reads(DATABASE_FILE), origin)
        wait_until(update_and_check_master, "the master has moved")
    cluster.check_replicas()
