"""What the tests of large loads and of schema changes in steps share."""

import contextlib
import sqlite3
import threading

from support.cluster import Cluster
from support.waiting import wait_until

LIMIT_MIB = 256  # A command then has at most 8 MiB.
SMALL_FLAGS = ("--no-emulation", "--memory-limit", f"{LIMIT_MIB}MiB")


def wait_for_cleanup(cluster: Cluster) -> None:
    # The gauge follows a change of the schema within a second.
    for _ in range(2):
        threading.Event().wait(0.6)
        wait_until(lambda: cluster.wait_for_master().get_metric("quorate_pending_long_changes") == 0,
                   "all long changes have ended, and their garbage is freed")


def check_files(cluster: Cluster) -> None:
    """SQLite finds a page that is in no tree, or in two, and an index that differs from its table."""
    cluster.check_no_divergence()
    for member in cluster.nodes:
        cluster.control(f"stop {member.name}")
    for member in cluster.nodes:
        path = member.data_directory / "state/pages/database.sqlite"
        with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
            database.execute("PRAGMA ignore_check_constraints = ON")
            assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)], member.name
