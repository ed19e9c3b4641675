"""No request and no catch-up waits for ever, and a node that cannot answer says so."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.disk_faults import DiskFaults
from support.waiting import TIMEOUT_SCALE, wait_until

THREE_NODES = ("a1", "b1", "c1")
ESCALATION_CONNECTIONS = 'quorate_peer_connections_total(?=.*"escalation")'  # A pattern for get_metric.
TIMEOUT_S = 40 * TIMEOUT_SCALE


def wait_for_sqlstate(connection, statement):
    """Returns None if statement succeeds. Unlike execute, it fails if no answer arrives."""
    connection.pgconn.send_query(statement.encode())

    def has_answer():
        connection.pgconn.flush()
        connection.pgconn.consume_input()
        return not connection.pgconn.is_busy()

    try:
        wait_until(has_answer, "the node answers", TIMEOUT_S)
    except TimeoutError:
        connection.close()
        raise
    sqlstate = connection.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    while connection.pgconn.get_result():
        pass
    return sqlstate and sqlstate.decode()


def test_node_answers_while_the_write_of_its_consensus_state_hangs(deploy, tmp_path):
    deployment = deploy(*THREE_NODES)
    deployment.set_keys(preferred_master_site="a")
    master, peer, node = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    for member in deployment.nodes:
        deployment.start_node(member, env=faults.environment if member == node else None)
    deployment.run_command("status", "--wait-seconds", 60)
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master")
    node.query("CREATE TABLE items (contents BYTEA)")
    with node.connect() as connection, faults.hang_calls("flush"):
        deployment.kill_node(peer)
        deployment.start_node(peer)
        wait_until(lambda: not node.is_healthy(), "c1 reports that it cannot serve", TIMEOUT_S)
        assert wait_for_sqlstate(connection, "SELECT * FROM items") == "57P03"
        assert wait_for_sqlstate(connection, "INSERT INTO items VALUES ('')") == "57P03"
    deployment.run_command("status", "--wait-seconds", 60)
    node.query("INSERT INTO items VALUES ('')")
    assert node.query("SELECT count(*) FROM items") == [(1,)]


def test_non_voter_without_a_link_to_the_master_refuses_writes(start_cluster):
    cluster = start_cluster("--layout", "1,1,1+1", "--preferred-master-site", "a", needs_emulation=True)
    cluster.wait_for_master_in("a").query("CREATE TABLE items (id INTEGER)")
    node = cluster.get_node("c2")
    with node.connect() as connection:
        cluster.control("cut a c")
        assert wait_for_sqlstate(connection, "INSERT INTO items VALUES (1)") in ("57P03", "40003")
    assert not node.is_healthy()
    cluster.control("heal")
    wait_until(node.is_healthy, "c2 serves again")
    node.query("INSERT INTO items VALUES (2)")


def test_writes_resume_at_a_node_that_missed_its_brief_removal(start_cluster):
    cluster = start_cluster("--layout", "1,1,1,0+1", "--preferred-master-site", "a", needs_emulation=True)
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("d1")
    node.query("CREATE TABLE items (contents BYTEA)")
    for site in "abc":
        cluster.control(f"link {site} d --bandwidth-mbit 20")
    addresses = re.findall(r'_address = "(.*)"', cluster.config_file.read_text().split('name = "d1"')[1])
    with master.connect() as administrator, node.connect() as early, node.connect() as late:
        administrator.execute("INSERT INTO items VALUES (%b)", [os.urandom(1200 << 10)])  # 0.5 s to d1.
        administrator.execute("SELECT quorate_remove_node('d1')")
        early.pgconn.send_query(b"INSERT INTO items VALUES ('')")
        time.sleep(0.1)
        administrator.execute("SELECT quorate_add_node('d1', 'd', %s, %s, %s, false)", addresses)
        commit_index = master.get_status()["commit_index"]
        wait_until(lambda: node.get_status()["applied_index"] >= commit_index, "d1 has caught up")
        wait_until(node.is_healthy, "d1 serves")
        assert wait_for_sqlstate(late, "INSERT INTO items VALUES ('')") is None
        early.close()


def test_large_writes_never_overflow_the_link_to_the_master(start_cluster):
    cluster = start_cluster("--layout", "1,1", "--preferred-master-site", "a", "--memory-limit", "24GiB",
                            needs_emulation=True)
    master, node = cluster.wait_for_master_in("a"), cluster.get_node("b1")
    node.query("CREATE TABLE items (size INTEGER)")
    value = os.urandom(16 << 20)
    first_term, first_count = node.get_status()["term"], node.get_metric(ESCALATION_CONNECTIONS)
    assert first_count > 0

    def send_write(connection):
        with connection, contextlib.suppress(psycopg.errors.InsufficientResources):
            connection.execute("INSERT INTO items VALUES (length(%b))", [value])
            return True
        return False

    connections = [node.connect(options=f"-c statement_timeout={TIMEOUT_S * 1000}") for _ in range(40)]
    with ThreadPoolExecutor(len(connections)) as executor:
        commit_count = sum(executor.map(send_write, connections))
    assert master.query("SELECT count(*) FROM items") == [(commit_count,)]
    assert commit_count > 0
    # A new term sends the writes again behind their obsolete copies, which closing the link discards.
    assert node.get_metric(ESCALATION_CONNECTIONS) - first_count <= node.get_status()["term"] - first_term


def test_master_whose_page_reads_hang_resigns_and_answers_its_clients(deploy, tmp_path):
    deployment = deploy(*THREE_NODES)
    deployment.set_keys(preferred_master_site="a")
    master, follower, _ = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_nodes()
    master.query("CREATE TABLE items (id INTEGER PRIMARY KEY, amount INTEGER, padding BYTEA)")
    master.query("INSERT INTO items VALUES " + ", ".join(f"({key}, 0, zeroblob(3000))" for key in range(200)))
    deployment.stop_node(master)  # Empties its page cache.
    deployment.start_node(master, env=faults.environment)
    wait_until(master.is_healthy, "a1 serves", TIMEOUT_S)
    wait_until(lambda: master.get_status()["role"] == "master", "a1 is master", TIMEOUT_S)
    with master.connect(options="-c statement_timeout=2000") as connection, follower.connect() as writer:
        with faults.hang_calls("read", "*/database.sqlite"):
            assert wait_for_sqlstate(writer, "UPDATE items SET amount = amount + 1 WHERE id = 100") is None
            wait_until(lambda: master.get_status()["role"] != "master" and not master.is_healthy(),
                       "a1 reports that it has resigned and cannot serve", TIMEOUT_S)
            assert wait_for_sqlstate(connection, "DELETE FROM items") in ("57P03", "57014")
    deployment.run_command("status", "--wait-seconds", 60)
    assert master.query("SELECT count(*), sum(amount) FROM items") == [(200, 1)]
