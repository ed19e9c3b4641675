"""A node that lacks the log, or has diverged, receives only the pages and request IDs that it lacks."""

import os
import random
import re
import time

import pytest

from support.database_file import find_database_file, replace_stored_text
from support.sql import make_series, receive_outcomes, send_commands
from support.waiting import wait_until

ROW_COUNT = 10_000  # One page each.
QUERY = "SELECT count(*), sum(amount), sum(length(padding)) FROM accounts"


def make_requests(prefix, account_ids):
    return [f"UPDATE accounts SET amount = amount + 1 WHERE id = {account_id} "
            f"RETURNING amount, randomblob(900) WITH (request_id = '{prefix}-{number}')"
            for number, account_id in enumerate(account_ids)]


def run_requests(node, requests):
    with node.connect() as client:
        for first in range(0, len(requests), 200):
            send_commands(client, requests[first:first + 200])
            outcomes = receive_outcomes(client, len(requests[first:first + 200]))
            assert {outcome.sqlstate for outcome in outcomes} == {None}


@pytest.fixture
def deployment(deploy):
    """The nodes have 39 MiB of pages and 3 MiB of request IDs, and c1 is stopped."""
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(log_retention="1MiB", preferred_master_site="a", verify_interval="1000d")
    deployment.start_nodes()
    master, _, node = deployment.nodes
    master.query("CREATE TABLE accounts (id INTEGER PRIMARY KEY, amount INTEGER, padding BYTEA);"
                 "CREATE TABLE notes AS SELECT 'orig' || 'inal' AS body")
    for first_id in range(0, ROW_COUNT, 1000):
        master.query(f"INSERT INTO accounts SELECT {first_id} + i, 0, randomblob(3900) "
                     f"FROM ({make_series(1000)}) s")
    run_requests(master, make_requests("early", range(1, 3500)))
    node.query(QUERY)
    deployment.restart_nodes_in_turn()  # Ends each node's generation of request IDs.
    deployment.stop_node(node)
    return deployment


def trim_logs(deployment):
    """Makes the logs of a1 and b1 start after that of c1 ends."""
    for _ in range(72):
        deployment.nodes[0].query("DELETE FROM accounts WHERE id = 0 AND padding = %b", os.urandom(1 << 20))
    for peer in deployment.nodes[:2]:
        peer.query("SELECT count(*) FROM notes")
        deployment.run_command("export", "--node", peer.name, "--output",  # It needs a checkpoint.
                               deployment.config_file.with_name(f"{peer.name}-{time.monotonic_ns()}.sqlite"))


def wait_for_snapshot(node):
    """Returns the MiB and the kind of the transfer."""
    pattern = r"the last attempt copied (\d+) MiB, as a (delta|full copy)"
    size_mib, kind = wait_until(lambda: re.search(pattern, node.read_log()), "a snapshot arrives").groups()
    wait_until(lambda: "serves SQL" in node.read_log().rpartition("received a snapshot")[2]
               and node.is_healthy(), f"{node.name} serves")
    return int(size_mib), kind


def check_node(deployment, requests):
    """c1 answers retries from its own records."""
    master, _, node = deployment.nodes
    expected_rows = master.query(QUERY)
    run_requests(node, requests)
    assert node.query(QUERY) == expected_rows
    assert "a1, b1, c1 have identical pages" in deployment.run_command("verify")


@pytest.mark.parametrize("has_summaries", [True, False])
def test_node_behind_the_log_receives_only_the_changes(deployment, has_summaries):
    master, _, node = deployment.nodes
    requests = make_requests("late", range(1, ROW_COUNT, 100))
    run_requests(master, requests)
    master.query("DELETE FROM accounts WHERE id BETWEEN 5000 AND 5300; CREATE TABLE later AS SELECT 1")
    trim_logs(deployment)
    for peer in deployment.nodes[:2]:
        for path in [] if has_summaries else list(find_database_file(peer).parent.glob("changes-*")):
            path.write_text("damaged")
    deployment.start_node(node)
    size_mib, kind = wait_for_snapshot(node)
    assert kind == "delta" and size_mib < 2
    assert ("comparing" in node.read_log()) != has_summaries
    check_node(deployment, requests + make_requests("early", range(1, 100)))


COPY_NOTE = "UPDATE accounts SET amount = (SELECT unicode(body) FROM notes) WHERE id = 1"


def test_diverged_node_takes_only_the_wrong_page_that_it_has_read(deployment):
    master, _, node = deployment.nodes
    replace_stored_text(node, "original", "modified")
    deployment.start_node(node)
    master.query(COPY_NOTE)
    wait_until(lambda: "serves SQL" in node.read_log().partition("with the corrected pages")[2]
               and node.is_healthy(), "c1 serves after a correction")
    assert node.query("SELECT * FROM notes") == [("original",)]
    assert "overwrote 1 pages" in node.read_log() and "fetching a snapshot" not in node.read_log()
    check_node(deployment, make_requests("early", range(1, 100)))


def test_diverged_node_compares_all_pages_if_its_peers_have_replaced_the_wrong_one(deployment, tmp_path):
    master, _, node = deployment.nodes
    replace_stored_text(node, "original", "modified")
    master.query(COPY_NOTE)
    master.query("INSERT INTO notes VALUES ('later')")
    for peer in deployment.nodes[:2]:  # Each writes a checkpoint.
        deployment.run_command("backup", "--node", peer.name, "--output", tmp_path / peer.name)
    deployment.start_node(node)
    size_mib, kind = wait_for_snapshot(node)
    assert kind == "delta" and size_mib < 8 and "comparing" in node.read_log()
    assert node.query("SELECT * FROM notes") == [("original",), ("later",)]
    check_node(deployment, make_requests("early", range(1, 100)))


def has_installed_delta(node, missed_index):
    """Whether a start has begun from a checkpoint at or after missed_index, which no log reaches any more.

    A kill can fall between the end of the transfer and the log line that reports it.
    """
    checkpoint_indexes = re.findall(r"replayed the log to index \d+, from (\d+)", node.read_log())
    return any(int(index) >= missed_index for index in checkpoint_indexes)


@pytest.mark.parametrize("seed", range(2))
def test_kills_during_a_delta_and_its_installation_leave_identical_pages(deployment, seed):
    generator = random.Random(seed)
    master, _, node = deployment.nodes
    requests = make_requests("late", generator.sample(range(1, ROW_COUNT), 3000))
    run_requests(master, requests)
    missed_index = master.get_status()["commit_index"]
    trim_logs(deployment)
    paths = ["incoming/page_delta/pages", "incoming/records", "complete", "complete/page_delta"]
    for round_number, path in enumerate(paths * 2):
        deployment.start_node(node)
        deadline = time.monotonic() + 20
        while not (node.data_directory / path).exists() and time.monotonic() < deadline:
            assert not (node.data_directory / "incoming/pages").exists(), "it receives a full copy"
            if has_installed_delta(node, missed_index):
                break
        time.sleep(generator.random() * 0.1)
        deployment.kill_node(node)
        run_requests(master, make_requests(round_number, generator.sample(range(1, ROW_COUNT), 50)))
    deployment.start_node(node)
    wait_until(lambda: has_installed_delta(node, missed_index) and node.is_healthy(), "c1 serves")
    assert not re.search("full copy|discarding|after a failure", node.read_log())
    check_node(deployment, requests)
