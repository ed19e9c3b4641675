"""The sample database, with a pending job and with indexes whose keys release 279b3df computed otherwise."""

import contextlib
import hashlib
import os
import socket
import subprocess
from pathlib import Path
from typing import Iterator, Sequence

from support.cluster import BINARY, Node
from support.deployment import Deployment
from support.load import wait_for_jobs
from support.sample_database import check_sample_database, write_sample_database
from support.waiting import wait_until

UPGRADE_PROGRAM = Path(os.environ.get("QUORATE_UPGRADE_PROGRAM", BINARY.with_name("quorate-upgrade")))
# It is also a server of 0.4.0's formats.
LAST_UPGRADE_PROGRAM = UPGRADE_PROGRAM.with_name(UPGRADE_PROGRAM.name + "-0.4.0")
# The server whose cluster is upgraded. The upgrade program is also a server of e1da65a's formats.
PREVIOUS_BINARY = Path(os.environ.get("QUORATE_PREVIOUS_BINARY", UPGRADE_PROGRAM))
CLUSTER_NODE_NAMES = ("a1", "a2", "b1", "b2", "c1", "c2")
CLUSTER_PEER_PORTS = range(17441, 17447)  # Below the ephemeral ports.
SCRIPT = r"""
CREATE TABLE people (id INTEGER PRIMARY KEY, email TEXT, score REAL, profile JSONB);
CREATE INDEX people_by_score ON people (round(score, 2));
CREATE INDEX people_by_cafe ON people ((profile ->> 'café'));
CREATE INDEX people_with_a ON people (id) WHERE email LIKE 'a%';
CREATE UNIQUE INDEX people_by_email ON people (lower(email));
INSERT INTO people VALUES (1, 'É@example.com', 2.675, '{"caf\u00e9": "yes"}'),
  (2, 'é@example.com', 1.005, '{}'), (3, 'Ann@example.com', 0.285, NULL);
CREATE TABLE polls (is_enabled INTEGER, final_count INTEGER);
INSERT INTO polls VALUES (1, 0);
CREATE PROCEDURE poll() AS $$
  SELECT enqueue('poll') FROM polls WHERE is_enabled = 1;
  UPDATE polls SET final_count = final_count + 1 WHERE is_enabled = 0;
$$;
CREATE TABLE receipts (id INTEGER PRIMARY KEY, cents INTEGER, added_at TIMESTAMPTZ DEFAULT now());
CREATE TABLE summary AS SELECT 0 AS total;
CREATE PROCEDURE rebuild_summary() AS $$ UPDATE summary SET total = (SELECT sum(cents) FROM receipts) $$;
CREATE PROCEDURE add_receipt(id INTEGER, cents INTEGER) AS $$
  INSERT INTO receipts (id, cents) VALUES (:id, :cents);
  SELECT enqueue_unique('rebuild_summary');
  SELECT count(*) FROM receipts;
$$;
"""


def extract_fixture(name: str, directory: Path) -> None:
    """Omits the file `member`, as an operator does to accept a sole voter's copy."""
    path = Path(__file__).parents[1] / "upgrade" / f"{name}.tar.xz"
    subprocess.run(["tar", "-xf", path, "-C", directory, "--exclude", "member"], check=True)


def hash_stored_data(nodes: Sequence[Node]) -> dict[Path, bytes]:
    return {path: hashlib.sha1(path.read_bytes()).digest() for node in nodes for name in ("log", "state")
            for path in (node.data_directory / name).rglob("*") if path.is_file()}


@contextlib.contextmanager
def deploy_fixture_cluster(directory: Path) -> Iterator[Deployment]:
    """The port after CLUSTER_PEER_PORTS is the lock that makes concurrent tests use them in turn."""
    with socket.socket() as lock:
        def try_lock() -> bool:
            with contextlib.suppress(OSError):
                lock.bind(("127.0.0.1", CLUSTER_PEER_PORTS.stop))
                return True
            return False

        wait_until(try_lock, "the fixture's peer ports are free", timeout_s=300)
        with Deployment(directory, CLUSTER_NODE_NAMES, CLUSTER_PEER_PORTS) as deployment:
            yield deployment


def write_upgrade_database(node: Node, has_pending_job: bool) -> None:
    """The pending job queues itself again, until check_upgrade_database disables it."""
    write_sample_database(node)
    [(are_emails_equal,)] = node.query("SELECT lower('É') = 'é'")
    node.query(SCRIPT.replace("UNIQUE INDEX", "INDEX") if are_emails_equal else SCRIPT)
    if has_pending_job:
        node.query("CALL poll()")


def check_upgrade_database(node: Node, has_pending_job: bool) -> None:
    node.query("UPDATE polls SET is_enabled = 0")
    wait_for_jobs(node)
    assert node.query("SELECT final_count FROM polls") == [(int(has_pending_job),)]
    check_sample_database(node)
    assert node.query("SELECT id FROM people WHERE profile ->> 'café' = 'yes'") == [(1,)]
    assert sorted(node.query("SELECT id FROM people WHERE lower(email) = 'é@example.com'")) == [(1,), (2,)]
    assert node.query("SELECT id FROM people WHERE email LIKE 'a%'") == []
    node.query("UPDATE people SET email = email || id, score = score + 1, profile = '[]'")


def write_log_tail(node: Node) -> None:
    """Commands whose results have not changed. A second call retries them, and must get the same results."""
    with node.connect() as connection:
        for number in range(1, 21):
            assert connection.execute("CALL add_receipt(%s, %s) WITH (request_id = %s)",
                                      (number, 100, f"receipt-{number}")).fetchall() == [(number,)]


def check_log_tail(node: Node) -> None:
    """Follows check_upgrade_database, which lets the jobs end."""
    assert node.query("SELECT count(*), (SELECT total FROM summary) FROM receipts") == [(20, 2000)]
    write_log_tail(node)
