"""Cut and lossy links."""

import contextlib
import secrets
import time

import psycopg
import pytest

from support.load import Load
from support.packet_loss import drop_large_packets
from support.sql import Outcome, expect_sqlstate, receive_outcomes, send_commands
from support.waiting import wait_until

SESSION_OPTIONS = "-c quorate.read_consistency=session"


@pytest.fixture
def emulated_cluster(start_cluster):
    """Six nodes, with the master settled in site a and an empty table `items`."""
    cluster = start_cluster("--preferred-master-site", "a", needs_emulation=True)
    cluster.wait_for_master_in("a")
    cluster.nodes[0].query("CREATE TABLE items (value TEXT)")
    assert cluster.query_replicas("SELECT * FROM items") == []
    return cluster


@pytest.mark.parametrize("faults", [
    ["isolate a"],
    ["cut a all --one-way"],
    ["cut all a --one-way"],
    ["cut a b"],
    ["link a b --loss-percent 3 --jitter-ms 5", "link a c --loss-percent 3 --bandwidth-mbit 5"],
], ids=lambda faults: faults[0])
def test_writes_go_on_during_a_network_fault(emulated_cluster, faults):
    with Load(emulated_cluster) as load:
        for fault in faults:
            emulated_cluster.control(fault)
        load.wait_for_progress(50)
        emulated_cluster.control("heal")
        load.wait_for_progress()


@pytest.mark.parametrize("sites", ["a", "bc"])
@pytest.mark.parametrize("max_packet_bytes", [1200, 800, 400])  # Each also drops full datagram copies.
def test_large_writes_commit_over_a_path_mtu_black_hole(emulated_cluster, sites, max_packet_bytes):
    def try_insert(node):
        with contextlib.suppress(psycopg.OperationalError):  # A reconnection can lose an escalated write.
            with node.connect(options="-c statement_timeout=10s") as connection:
                return connection.execute("INSERT INTO items VALUES (%s)", [value]).rowcount

    value = secrets.token_urlsafe(20_000)
    for node in emulated_cluster.nodes:
        if node.site in sites:
            drop_large_packets(emulated_cluster, node, max_packet_bytes)
    for node in emulated_cluster.nodes:
        wait_until(lambda: try_insert(node), f"a large write at {node.name} commits")


def test_datagram_copies_overtake_tcp_on_lossy_links(emulated_cluster):
    master = emulated_cluster.wait_for_master()
    with Load(emulated_cluster) as load:
        for sites in ("a b", "a c", "b c"):
            emulated_cluster.control(f"link {sites} --loss-percent 3")
        wait_until(lambda: master.get_metric("quorate_peer_redundant_used_bytes_total") > 2000,
                   "datagrams are used")
        load.wait_for_progress(50)


def test_node_that_cannot_reach_the_master_causes_no_election(emulated_cluster):
    master = emulated_cluster.wait_for_master()
    term = master.get_status()["term"]
    emulated_cluster.control(f"cut {master.name} c1")
    time.sleep(3)
    master.query("INSERT INTO items VALUES ('a')")
    emulated_cluster.control("heal")
    assert emulated_cluster.wait_for_master() == master
    assert master.get_status()["term"] == term


def test_majority_replaces_a_master_that_reaches_one_follower(emulated_cluster):
    master = emulated_cluster.wait_for_master()
    others = [node for node in emulated_cluster.nodes if node != master]
    for node in others[:-1]:
        emulated_cluster.control(f"cut {master.name} {node.name}")
    emulated_cluster.wait_for_master(others).query("INSERT INTO items VALUES ('a')")


def test_uncommitted_write_of_an_isolated_master_is_never_read(emulated_cluster):
    master = emulated_cluster.wait_for_master()
    with master.connect() as writer, master.connect(options=SESSION_OPTIONS) as reader:
        emulated_cluster.control("isolate a")
        send_commands(writer, ["INSERT INTO items VALUES ('isolated')"])
        emulated_cluster.wait_for_master(emulated_cluster.nodes[2:]).query("INSERT INTO items VALUES ('new')")
        with contextlib.suppress(psycopg.errors.CannotConnectNow):
            assert reader.execute("SELECT * FROM items").fetchall() == []
        (outcome,) = receive_outcomes(writer, 1)
        assert outcome.sqlstate in ("40003", "57P03")
    emulated_cluster.control("heal")
    emulated_cluster.wait_for_master()
    allowed_rows = [[("new",)]] + ([[("new",), ("isolated",)]] if outcome.sqlstate == "40003" else [])
    assert emulated_cluster.query_replicas("SELECT * FROM items ORDER BY rowid") in allowed_rows


def test_minority_refuses_linearizable_reads_and_writes(emulated_cluster):
    node = emulated_cluster.get_node("c1")
    with node.connect() as connection:
        emulated_cluster.control("isolate c")
        wait_until(lambda: node.fetch("/health")[0] == 503, "c1 is unhealthy")
        for statement in ("SELECT * FROM items", "INSERT INTO items VALUES ('refused')"):
            with expect_sqlstate("57P03"):
                connection.execute(statement)
        connection.execute("SET quorate.read_consistency = 'session'")
        assert connection.execute("SELECT * FROM items").fetchall() == []
    emulated_cluster.control("heal")
    emulated_cluster.wait_for_master()
    assert emulated_cluster.query_replicas("SELECT * FROM items") == []


@pytest.mark.parametrize("fault", ["cut a c --one-way", "isolate c", "kill master", "isolate master"])
def test_escalated_writes_without_request_ids_are_never_duplicated(emulated_cluster, fault):
    count = 3000
    with emulated_cluster.get_node("c1").connect() as connection:
        send_commands(connection, [f"INSERT INTO items VALUES ('{number}')" for number in range(count)])
        emulated_cluster.control(fault)
        time.sleep(1)
        emulated_cluster.control("heal")
        emulated_cluster.control("start all")
        outcomes = receive_outcomes(connection, count)
    emulated_cluster.wait_for_master()
    stored = [int(value) for value, in emulated_cluster.query_replicas("SELECT * FROM items ORDER BY rowid")]
    assert stored == sorted(set(stored))
    assert [number for number in stored if outcomes[number].sqlstate != "40003"] == [
        number for number, outcome in enumerate(outcomes) if outcome.sqlstate is None]


def test_cancelled_write_that_waits_for_votes_is_not_reported_as_undone(emulated_cluster):
    master = emulated_cluster.wait_for_master()
    for site in "bc":
        emulated_cluster.control(f"link {site} a --delay-ms 100 --one-way")
    with master.connect() as writer:
        for number, delay_s in enumerate((0, 0.02, 0.05)):
            send_commands(writer, [f"INSERT INTO items VALUES ('{number}')"])
            time.sleep(delay_s)
            writer.cancel()
            (outcome,) = receive_outcomes(writer, 1)
            master.query("DELETE FROM items WHERE value = 'waits for earlier writes'")
            is_stored = master.query("SELECT * FROM items WHERE value = %s", str(number)) != []
            assert outcome in (Outcome("40003"), Outcome(None if is_stored else "57014"))


def test_write_that_is_cancelled_while_its_votes_are_lost_stays_invisible_until_it_commits(emulated_cluster):
    master, voter = emulated_cluster.wait_for_master(), emulated_cluster.get_node("b1")
    with master.connect() as writer, master.connect(options=SESSION_OPTIONS) as reader:
        emulated_cluster.control("cut all a --one-way")
        send_commands(writer, ["INSERT INTO items VALUES ('a')"])
        wait_until(lambda: voter.query("SELECT * FROM items") == [("a",)], "another master commits the write")
        writer.cancel()
        assert reader.execute("SELECT * FROM items").fetchall() == []
        emulated_cluster.control("heal")
        assert receive_outcomes(writer, 1)[0].sqlstate in (None, "40003")
    assert emulated_cluster.query_replicas("SELECT * FROM items") == [("a",)]


def test_site_catches_up_after_its_round_trip_rises(emulated_cluster):
    master, follower = emulated_cluster.wait_for_master(), emulated_cluster.get_node("b1")
    with psycopg.connect(master.connection_string, autocommit=True) as connection:
        for index in range(360):
            if index == 30:
                emulated_cluster.control("link a b --delay-ms 100")
            connection.execute("INSERT INTO items VALUES (%s)", [secrets.token_urlsafe(75_000)])
    commit_index = master.get_status()["commit_index"]
    # With the former minimum round trip, the link carries almost nothing until that expires after 300 s.
    wait_until(lambda: follower.get_status()["applied_index"] >= commit_index, "b1 has caught up")
