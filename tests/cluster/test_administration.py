"""The procedures of docs/operations.md. Load checks every answer when its block ends."""

import contextlib
import subprocess

import pytest

from support.administration import Administrator
from support.load import Load
from support.sql import expect_sqlstate
from support.waiting import wait_until

SIX_VOTERS = ["a1", "a2", "b1", "b2", "c1", "c2"]


@pytest.fixture
def administer_cluster(start_cluster):
    """A function that takes the arguments of run_cluster, and returns a cluster and its Administrator."""
    with contextlib.ExitStack() as stack:
        def start(*flags, **options):
            cluster = start_cluster(*flags, **options)
            return cluster, stack.enter_context(Administrator(cluster))

        yield start


def get_member(administrator, name):
    return next(node for node in administrator.get_status()["nodes"] if node["name"] == name)


def test_status_tells_whether_a_site_can_be_lost(administer_cluster):
    cluster, administrator = administer_cluster("--preferred-master-site", "a")
    master = cluster.wait_for_master_in("a")
    assert f"master {master.name}," in administrator.run_command("status")
    assert "can lose any one site: yes" in administrator.run_command("status --wait-seconds 60")
    assert administrator.get_voter_names() == SIX_VOTERS
    assert get_member(administrator, "b1")["round_trip_ms"] > 0

    cluster.control("kill c1")
    status = administrator.get_status()
    assert not status["can_lose_any_site"] and status["critical_sites"] == ["a", "b"]
    assert get_member(administrator, "c1")["role"] == "unreachable"

    cluster.control("kill all")
    assert "no master" in administrator.run_command("status", expected_exit_code=1)
    assert "nothing has changed" in administrator.run_command("transfer-master --timeout-seconds 1", 1)


def test_mastership_is_transferred_under_load(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation", "--tls")
    with Load(cluster) as load:
        for name in ["c2", "b1", "b1", "a2"]:
            assert f"{name} is the master" in administrator.run_command(f"transfer-master --to {name}")
            assert cluster.wait_for_master().name == name
            load.wait_for_progress()
        administrator.run_command("transfer-master")
        assert cluster.wait_for_master().name != "a2"


def test_placement_undoes_a_transfer_out_of_the_preferred_site(administer_cluster):
    cluster, administrator = administer_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    assert "preferred_master_site" in administrator.run_command("transfer-master --to c1")
    assert cluster.wait_for_master().name == "c1"
    cluster.wait_for_master_in("a")


def test_refusals_give_their_reason(administer_cluster):
    cluster, administrator = administer_cluster("--layout", "2,1+1", "--preferred-master-site", "a")
    for command, reason in [("remove-node --node b1", "must span two sites"),
                            ("remove-node --node z9", 'node "z9" is not a member'),
                            ("add-node --node z9", 'no node named "z9"'),
                            ("transfer-master --to z9", 'node "z9" is not a member'),
                            ("transfer-master --to b2", "not a healthy voter")]:
        assert reason in administrator.run_command(command, expected_exit_code=1)
    administrator.delete_node_table("b2")
    administrator.add_node_table("b2")
    assert "other settings" in administrator.run_command("add-node --node b2", expected_exit_code=1)
    assert administrator.get_voter_names() == ["a1", "a2", "b1"]


def test_only_an_administrator_changes_the_cluster(administer_cluster):
    cluster, administrator = administer_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    master = cluster.wait_for_master_in("a")
    master.query("CREATE USER writer PASSWORD 'secret' ROLE read_write")
    with master.connect(user="writer", password="secret") as connection:
        for call in ["quorate_remove_node('c1')", "quorate_transfer_master()",
                     "quorate_add_node('d1', 'd', '127.0.0.1:1', '127.0.0.1:2', '127.0.0.1:3', true)"]:
            with expect_sqlstate("42501"):
                connection.execute(f"SELECT {call}")
    for statement, sqlstate in [("BEGIN; SELECT quorate_remove_node('c1')", "25001"),
                                ("SELECT quorate_remove_node(NULL)", "22004"),
                                ("SELECT quorate_remove_node('c 1')", "22000"),
                                ("SELECT quorate_add_node('d1', 'd', 'no port', 'x', 'y', true)", "22000")]:
        with expect_sqlstate(sqlstate):
            master.query(statement)
    with expect_sqlstate("57P03"):
        cluster.get_node("b1").query("SELECT quorate_remove_node('c1')")
    master.query("ALTER USER admin PASSWORD 'changed'")
    assert "refused: " in administrator.run_command("remove-node --node c1", expected_exit_code=1)
    assert administrator.get_voter_names() == ["a1", "b1", "c1"]


def test_nodes_are_added_and_removed_under_load(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation", "--layout", "1,1,1")
    with Load(cluster) as load:
        administrator.add_node("d1")
        administrator.add_node("d2", is_voter=False)
        assert administrator.get_voter_names() == ["a1", "b1", "c1", "d1"]
        administrator.run_command("transfer-master --to a1")
        removed_master = cluster.get_node("a1")
        administrator.remove_node("a1")
        wait_until(lambda: not removed_master.is_healthy(), "a1 stops serving")
        load.wait_for_progress()
        cluster.control("kill a1")
        cluster.wait_for_master()
        assert administrator.get_voter_names() == ["b1", "c1", "d1"]
        cluster.control("restart b1")  # Its cluster file still lists a1, and not d1.
        cluster.wait_for_master()
        cluster.control("wipe c1")
        load.wait_for_progress()
        cluster.control("start c1")


def test_node_is_replaced_by_snapshot_under_load(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation", "--layout", "1,1,1",
                                                "--log-retention", "1MiB", "--memory-limit", "256MiB")
    with Load(cluster) as load:
        load.write_megabytes(200)
        new_node = administrator.add_node("c2")
        administrator.remove_node("c1")
        cluster.control("kill c1")
        cluster.control("kill a1")
        load.wait_for_progress()  # Needs the vote of c2.
        cluster.control("start a1")
    assert "received a snapshot" in new_node.read_log()


def test_learner_does_not_vote_until_it_has_caught_up(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation", "--layout", "1,1,1")
    with Load(cluster) as load:
        node = administrator.add_node_table("d1")
        assert "joined as a learner" in administrator.run_command("add-node --node d1 --timeout-seconds 3", 1)
        with subprocess.Popen(administrator.make_command("add-node --node d1")) as process:
            old_master = cluster.wait_for_master()
            cluster.control(f"kill {old_master.name}")
            load.wait_for_progress()  # Two of four voters would not be a quorum.
            administrator.start_node(node)
        assert process.returncode == 0
        assert administrator.get_voter_names() == ["a1", "b1", "c1", "d1"]
        cluster.control(f"start {old_master.name}")


def test_cluster_returns_to_six_nodes_after_a_site_is_lost(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation")
    with Load(cluster) as load:
        administrator.run_command("transfer-master --to c1")
        cluster.control("kill c")
        lost_nodes = cluster.nodes[4:]
        for node in lost_nodes:
            administrator.remove_node(node.name)
        assert not administrator.get_status()["can_lose_any_site"]
        for name in ["d1", "d2"]:
            administrator.add_node(name)
        cluster.wait_for_master()
        assert administrator.get_voter_names() == ["a1", "a2", "b1", "b2", "d1", "d2"]
        wait_until(lambda: administrator.get_status()["can_lose_any_site"], "no site is critical")
        cluster.control("kill a")
        load.wait_for_progress()
        cluster.control("start all")  # The removed nodes too, with their old data and cluster file.
        cluster.wait_for_master()
        load.wait_for_progress(200)
        assert not any(node.is_healthy() for node in lost_nodes)


@pytest.mark.parametrize("minority", [["a1"], ["a1", "a2", "b1"]])
def test_isolated_master_commits_no_removal(administer_cluster, minority):
    """Three nodes can confirm the read that checks the user's role, so the removal reaches the log."""
    cluster, administrator = administer_cluster(needs_emulation=True)
    master = cluster.get_node("a1")
    master.query("CREATE TABLE kept AS SELECT 7 AS id")
    administrator.run_command("transfer-master --to a1")
    others = [name for name in SIX_VOTERS if name not in minority]
    with master.connect(options="-c statement_timeout=2000") as connection:
        for name in others:
            cluster.control(f"isolate {name}")
        commit_index = master.get_status()["commit_index"]
        for name in others:
            with expect_sqlstate("40003", "57014", "57P03", "55000"):
                connection.execute("SELECT quorate_remove_node(%s)", [name])
    assert "timed out" in administrator.run_command("remove-node --node c2 --timeout-seconds 2", 1)
    assert master.get_status()["commit_index"] == commit_index
    cluster.control("heal")
    remaining_nodes = [node for node in cluster.nodes if node.name != others[0]]
    # Only the first removal has an unknown outcome: a later master may commit it with a quorum. If none does,
    # that node may become the master itself.
    wait_until(lambda: cluster.find_master(remaining_nodes) or cluster.find_master(cluster.nodes),
               "a master serves")
    assert set(administrator.get_voter_names()) >= {node.name for node in remaining_nodes}
    assert [node.query("SELECT * FROM kept") for node in remaining_nodes] == [[(7,)]] * 5


def test_node_that_is_added_again_empty_starts_over(administer_cluster):
    cluster, administrator = administer_cluster("--layout", "1,1,1", "--preferred-master-site", "a")
    with Load(cluster) as load:
        master = cluster.wait_for_master_in("a")
        administrator.run_command("remove-node --node c1")
        cluster.control("wipe c1")
        administrator.run_command("add-node --node c1 --timeout-seconds 2", expected_exit_code=1)
        load.wait_for_progress()
        member = master.get_status()["members"][2]
        assert (member["name"], member["voter"], member["voted_index"]) == ("c1", False, 0)
        cluster.control("start c1")
        administrator.run_command("add-node --node c1")
        cluster.control("kill b1")
        load.wait_for_progress()  # Needs the vote of c1.
        cluster.control("start b1")


def test_status_accounts_for_cut_links(administer_cluster):
    cluster, administrator = administer_cluster("--preferred-master-site", "a", needs_emulation=True)
    master = cluster.wait_for_master_in("a")
    cluster.control("cut b c")
    wait_until(lambda: "no, writes would stop without site a\n" in administrator.run_command("status"),
               "status names site a", timeout_s=20)
    wait_until(lambda: '"critical_sites":["a"]' in master.fetch("/cluster")[1], "the page names site a")
    cluster.control("heal")
    wait_until(lambda: administrator.get_status()["can_lose_any_site"], "no site is critical")


def test_write_through_a_removed_node_is_refused(administer_cluster):
    cluster, administrator = administer_cluster("--no-emulation")
    cluster.nodes[0].query("CREATE TABLE items (id INTEGER)")
    with cluster.get_node("c2").connect() as connection:
        administrator.remove_node("c2")
        with expect_sqlstate("57P03"):
            connection.execute("INSERT INTO items VALUES (1)")
    assert cluster.query_replicas("SELECT * FROM items") == []
