"""Holds a long command between its announcement and its entry, for as long as a test needs."""

import contextlib
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Callable, ContextManager, Iterator, Optional

from support.cluster import Cluster, Node
from support.disk_faults import DiskFaults
from support.sql import LARGE_SORT
from support.waiting import wait_until

ANNOUNCEMENTS = "quorate_announcements_total"
PREPARED = "quorate_replay_prepared_total"


class Announcer:
    """The work that it is given must contain LARGE_SORT, whose reads of its temporary file it hangs.

    The nodes must have the environment of `faults`. Unlike a tracer, that also covers the threads that a pool
    starts later.
    """

    def __init__(self, cluster: Cluster, master: Node, executor: ThreadPoolExecutor,
                 faults: DiskFaults) -> None:
        self._cluster = cluster
        self._faults = faults
        self._master = master
        self._executor = executor
        self.followers = [node for node in cluster.nodes if node != master]
        master.query("CREATE TABLE unrelated_rows (id INTEGER); CREATE TABLE first_sort (total INTEGER)")
        self._announce(lambda: master.query(f"INSERT INTO first_sort {LARGE_SORT}")).result()
        cluster.query_replicas("SELECT * FROM first_sort")

    def commit_unrelated_write(self, node: Optional[Node] = None) -> None:
        (node or self._master).query("INSERT INTO unrelated_rows VALUES (1)")

    @contextlib.contextmanager
    def hold_work(self, start_work: Callable[[], Any],
                  followers: Optional[list[Node]] = None) -> Iterator["Future[Any]"]:
        """Yields the future of start_work once `followers`, by default all, have stopped in the work."""
        with contextlib.ExitStack() as stack:
            stop_checks = [stack.enter_context(self._suspend_at_sort(node, "prepare"))
                           for node in followers or self.followers]
            future = self._announce(start_work)
            wait_until(lambda: all(has_stopped() for has_stopped in stop_checks),
                       "the followers execute the work")
            yield future

    def _suspend_at_sort(self, node: Node, thread_name: str) -> ContextManager[Callable[[], bool]]:
        return self._faults.hang_process_reads(self._cluster.get_process_id(node), "* (deleted)", thread_name)

    def _announce(self, start_work: Callable[[], Any]) -> "Future[Any]":
        """A master announces long work if another write commits meanwhile."""
        with self._suspend_at_sort(self._master, "execute") as has_stopped:
            future = self._executor.submit(start_work)
            wait_until(has_stopped, "the master executes the work")
            self.commit_unrelated_write()
        return future
