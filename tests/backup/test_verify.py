"""`quorate verify`. test_backup.py runs it under load."""

import contextlib
import itertools
import os
import random
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.database_file import replace_stored_text
from support.deployment import run_quorate
from support.fixtures import run_cluster
from support.sample_database import write_sample_database
from support.sql import make_series
from support.waiting import wait_until


@pytest.fixture
def deployment(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(verify_interval="1000d")  # No pass begins.
    deployment.start_nodes()
    write_sample_database(deployment.nodes[0])
    deployment.nodes[0].query("""
        CREATE TABLE notes (text TEXT DEFAULT 'default-one'); INSERT INTO notes VALUES ('note-one');
        CREATE TABLE tags (text TEXT); CREATE INDEX tags_by_text ON tags (upper(text));
        INSERT INTO tags VALUES ('tag-one')""")
    return deployment


def test_equal_nodes_pass_and_a_stopped_node_is_named(deployment, tmp_path):
    scratch = tmp_path / "scratch"
    output = deployment.run_command("verify", "--scratch-dir", scratch)
    assert re.search(r'40 +table "deposits"', output) and re.search(r"44 +request IDs", output)
    assert "3 nodes have the same contents" in output
    assert list(scratch.iterdir()) == []

    deployment.kill_node(deployment.nodes[2])
    assert "node c1 was not compared" in deployment.run_command("verify", expected_exit_code=1)
    assert "2 nodes have the same" in deployment.run_command("verify", "--node", "a1", "b1")


def test_member_that_the_cluster_file_lacks_is_named(deployment):
    deployment.config_file.write_text(deployment.config_file.read_text().rpartition("[[nodes]]")[0])
    assert "node c1 was not compared" in deployment.run_command("verify", expected_exit_code=1)
    assert "2 nodes have the same" in deployment.run_command("verify", "--node", "a1", "b1")


def test_client_name_depends_on_the_network_namespace(deployment, tmp_path):
    """Clients with the same name would replace each other's connections."""
    def list_client_hosts(node):
        return set(re.findall(r"channel to client \d+ on (.+): connected", node.read_log()))

    for _ in range(2):
        deployment.run_command("verify")
    [host] = list_client_hosts(deployment.nodes[0])
    with run_cluster("--layout", "1,1,1", "--directory", str(tmp_path / "dev"),
                     needs_emulation=True) as cluster:
        run_quorate("verify", "--config", cluster.config_file)
        [emulated_host] = list_client_hosts(cluster.nodes[0])
    assert emulated_host != host


def test_cluster_with_emulated_links_is_reached(tmp_path):
    with run_cluster("--layout", "1,1,1", "--directory", str(tmp_path), needs_emulation=True) as cluster:
        assert "3 nodes have the same" in run_quorate("verify", "--config", cluster.config_file)
        assert "verified backup" in run_quorate("backup", "--config", cluster.config_file,
                                                "--output", tmp_path / "backup")
    assert "is not running" in run_quorate("verify", "--config", cluster.config_file, expected_exit_code=1)


@pytest.mark.parametrize("original, expected_pattern", [
    ("note-one", r'node b1 differs in table "notes"'),
    ("('default-one", r'node b1 differs in definition of "notes"'),
    ("TAG-ONE", r"node b1 was not compared: .* missing from index tags_by_text"),
])
def test_difference_names_the_node_and_the_table(deployment, tmp_path, original, expected_pattern):
    node = deployment.nodes[1]
    deployment.run_command("backup", "--node", node.name, "--output", tmp_path / "backup")  # It checkpoints.
    deployment.kill_node(node)
    replace_stored_text(node, original, original[:-3] + "two")
    deployment.start_node(node)
    wait_until(node.is_healthy, "the node is back")
    output = deployment.run_command("verify", expected_exit_code=1)
    assert re.search(expected_pattern, output)
    assert len(re.findall("^node ", output, re.MULTILINE)) == 1


def restart_with_other_text(deployment, node, original, replacement):
    deployment.stop_node(node)
    replace_stored_text(node, original, replacement)
    deployment.start_node(node)
    wait_until(node.is_healthy, "the node is back")


def try_query(node, query):
    """Returns None while the node restarts."""
    with contextlib.suppress(psycopg.OperationalError):
        return node.query(query)


def wait_for_original_note(node):
    wait_until(lambda: try_query(node, "SELECT * FROM notes") == [("note-one",)],
               f"{node.name} has repaired the row")
    assert "overwrote 1 pages" in node.read_log() and "fetching a snapshot" not in node.read_log()


@pytest.mark.parametrize("flags", [["--in-place"], []])
def test_node_that_verify_finds_different_repairs_itself(deployment, flags):
    deployment.restart_nodes_in_turn()  # The peers give only pages that they have stored.
    node = deployment.nodes[1]
    restart_with_other_text(deployment, node, "note-one", "note-two")
    output = deployment.run_command("verify", *flags, expected_exit_code=1)
    assert re.findall("(?m)^node (\\w+) differs", output) == ["b1"]
    wait_for_original_note(node)
    wait_until(node.is_healthy, "the node is back")
    output = deployment.run_command("verify", "--in-place")
    assert re.search(r"44 +request IDs", output) and "a1, b1, c1 have identical pages" in output


def test_node_with_too_many_wrong_pages_to_correct_singly_takes_them_in_a_delta(deployment):
    master, node, _ = deployment.nodes
    master.query("CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT)")
    for first_id in range(0, 10_000, 1000):  # One page each.
        master.query(f"""INSERT INTO documents SELECT {first_id} + i, CASE WHEN {first_id} < 5000
            THEN 'body-' || 'one' ELSE 'other' END || repeat('x', 3000) FROM ({make_series(1000)}) s""")
    deployment.restart_nodes_in_turn()
    deployment.stop_node(node)
    replace_stored_text(node, "body-one", "body-two", expected_count=5000)
    deployment.start_node(node)
    wait_until(node.is_healthy, "the node is back")
    output = deployment.run_command("verify", "--in-place", expected_exit_code=1)
    assert "node b1 differs in 5000 pages" in output
    query = "SELECT count(*) FROM documents WHERE body LIKE 'body-one%'"
    wait_until(lambda: try_query(node, query) == [(5000,)], "b1 has repaired the rows")
    transfers = re.findall(r"the last attempt copied (\d+) MiB, as a (delta|full copy)", node.read_log())
    assert transfers and {kind for _, kind in transfers} == {"delta"}
    assert sum(int(size_mib) for size_mib, _ in transfers) < 25
    wait_until(node.is_healthy, "the node is back")
    assert "a1, b1, c1 have identical pages" in deployment.run_command("verify", "--in-place")


@pytest.mark.parametrize("node_index", [0, 1])
def test_row_that_was_altered_under_a_valid_checksum_is_repaired_unaided(deployment, node_index):
    deployment.set_keys(verify_interval="2s", preferred_master_site="a")
    deployment.restart_nodes_in_turn()
    node = deployment.nodes[node_index]
    restart_with_other_text(deployment, node, "note-one", "note-two")
    wait_for_original_note(node)
    assert sum("restarting" in other.read_log() for other in deployment.nodes) == 1


def test_node_and_its_copy_do_not_outvote_the_last_correct_node(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(preferred_master_site="a", log_retention="1MiB", verify_interval="1000d")
    deployment.start_nodes()
    master, source, replaced = deployment.nodes
    master.query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS body")
    for _ in range(72):  # More than a log segment, so that an empty node needs a snapshot.
        master.query("DELETE FROM notes WHERE CAST(body AS BYTEA) = %b", os.urandom(1 << 20))
    for node in deployment.nodes:  # Each writes a checkpoint, and trims its log.
        deployment.run_command("backup", "--node", node.name, "--output", tmp_path / node.name)
    deployment.stop_node(source)
    replace_stored_text(source, "original", "modified")
    deployment.start_node(source)
    wait_until(source.is_healthy, "b1 serves")
    deployment.stop_node(replaced)
    shutil.rmtree(replaced.data_directory)
    deployment.start_node(replaced)
    wait_until(replaced.is_healthy, "c1 serves")
    deployment.run_command("verify", "--in-place", expected_exit_code=1)
    wait_until(lambda: re.search("has a majority|restarting", master.read_log()), "a1 has compared")
    assert "restarting" not in master.read_log()
    assert master.query("SELECT body FROM notes") == [("original",)]


def test_repaired_node_outvotes_others_again_after_a_pass(deployment):
    deployment.set_keys(verify_interval="2s")
    deployment.restart_nodes_in_turn()
    for node in deployment.nodes[1:]:
        restart_with_other_text(deployment, node, "note-one", "note-two")
        wait_for_original_note(node)
        assert b"note-two" in (node.data_directory / "damaged/1/outvoted_pages").read_bytes()
        wait_until(lambda: not (node.data_directory / "state/is_unconfirmed_copy").exists(),
                   f"{node.name} has confirmed its copy")


def test_outvoted_records_are_saved_before_their_repair(deploy):
    deployment, other = deploy("a1", "b1", "c1"), deploy("a1")
    deployment.set_keys(verify_interval="1000d", preferred_master_site="a")
    for cluster, request_count in ((deployment, 1), (other, 20)):
        cluster.start_nodes()
        for number in range(request_count):
            cluster.nodes[0].query(f"CREATE TABLE t{number} (id INTEGER) WITH (request_id = '{number}')")
    master, node, _ = deployment.nodes
    deployment.stop_node(node)
    other.stop_node(other.nodes[0])
    shutil.rmtree(node.data_directory / "state/records")
    (other.nodes[0].data_directory / "state/records").rename(node.data_directory / "state/records")
    for _ in range(30):  # Passes the index of those records.
        master.query("INSERT INTO t0 VALUES (1)")
    deployment.start_node(node)
    wait_until(node.is_healthy, "b1 serves")
    assert "node b1 differs" in deployment.run_command("verify", "--in-place", expected_exit_code=1)
    wait_until(lambda: "received a snapshot" in node.read_log(), "b1 is repaired")
    assert list(node.data_directory.glob("damaged/1/outvoted_records/*.ids"))


def test_nodes_without_a_majority_report_their_difference_and_keep_their_pages(deploy):
    deployment = deploy("a1", "b1")
    deployment.set_keys(verify_interval="1s")
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes AS SELECT 'note' || '-one' AS text")
    deployment.nodes[1].query("SELECT * FROM notes")
    restart_with_other_text(deployment, deployment.nodes[1], "note-one", "note-two")
    for node, text in zip(deployment.nodes, ("note-one", "note-two")):
        wait_until(lambda: "no version has a majority" in node.read_log(), "the difference is reported")
        assert node.query("SELECT * FROM notes") == [(text,)]


def test_passes_under_writes_that_free_and_reuse_pages_find_no_difference(deployment):
    deployment.set_keys(verify_interval="1s")
    deployment.restart_nodes_in_turn()
    is_finished = threading.Event()

    def send_writes(node):
        generator = random.Random(node.name)
        node.query(f"CREATE TABLE {node.name} (id SERIAL PRIMARY KEY, contents BYTEA)")
        with node.connect() as client:
            for number in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                client.execute(f"INSERT INTO {node.name} (contents) "
                               f"VALUES (randomblob({generator.randrange(30_000)})) "
                               f"WITH (request_id = '{node.name}-{number}')")
                if number % 50 == 49:
                    client.execute(f"DELETE FROM {node.name} WHERE id % 7 != 0 OR id < {number - 500}")

    with ThreadPoolExecutor() as executor:
        writers = [executor.submit(send_writes, node) for node in deployment.nodes]
        try:
            for number in range(4):
                assert "3 nodes have the same" in deployment.run_command("verify", "--in-place")
                deployment.run_command("verify")  # Its copies need checkpoints.
                wait_until(lambda: all(node.get_metric("quorate_verify_passes_total") > number
                                       for node in deployment.nodes), "each node has ended a further pass")
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()
    assert [node.get_metric("quorate_damaged_reads_total") for node in deployment.nodes] == [0, 0, 0]


def test_in_place_verification_of_equal_nodes_passes_under_writes(deploy):
    row_count = 100_000
    deployment = deploy("a1", "b1", "c1")
    deployment.start_nodes()
    node = deployment.nodes[0]
    node.query("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT)")
    for first_id in range(0, row_count, 10_000):
        node.query("INSERT INTO notes SELECT id, repeat('x', 900) "
                   f"FROM generate_series({first_id}, {first_id + 9_999}) AS id")
    is_finished = threading.Event()

    def update_random_rows():
        with node.connect() as connection:
            while not is_finished.is_set():
                connection.execute("UPDATE notes SET body = %s WHERE id = ANY(%s)",
                                   (os.urandom(450).hex(), random.sample(range(row_count), 1000)))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(update_random_rows)
        try:
            for _ in range(3):
                assert "3 nodes have the same contents" in deployment.run_command("verify", "--in-place")
        finally:
            is_finished.set()
        writer.result()
