"""`quorate bootstrap`, `set-node`, `trust-disk` and `force-quorum`, as docs/operations.md describes them."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from history.witness_files import remove_witness_files
from support.administration import reserve_port
from support.cluster import Cluster
from support.deployment import run_quorate
from support.membership import add_nodes, replace_machine, split_tables, wait_for_reason
from support.waiting import wait_until

SIX_VOTERS = ("a1", "a2", "b1", "b2", "c1", "c2")
PAST_DEADLINE = "2000-01-01T00:00:00Z"
CONSENT = "--accept-data-loss"


def start_with_one_row(deployment):
    deployment.start_nodes()
    deployment.nodes[0].query("CREATE TABLE notes (id INTEGER PRIMARY KEY); INSERT INTO notes VALUES (1)")
    for node in deployment.nodes:
        assert node.query("SELECT id FROM notes") == [(1,)]


def kill_nodes(deployment, nodes):
    for node in nodes:
        deployment.kill_node(node)


def restart_together(deployment, nodes):
    kill_nodes(deployment, nodes)
    for node in nodes:
        deployment.start_node(node)


def check_write(nodes, row_id):
    """Requires that nodes agree on a master, commit row_id, and have all rows up to it."""
    wait_until(lambda: Cluster.find_master(nodes), "the nodes agree on a master")
    nodes[-1].query("INSERT INTO notes VALUES (%s)", row_id)
    for node in nodes:
        assert node.query("SELECT id FROM notes ORDER BY id") == [(number + 1,) for number in range(row_id)]


def list_voters(node):
    return [member["name"] for member in node.get_status().get("members", []) if member["voter"]]


def test_bootstrap_forms_a_cluster_after_the_deadline(deploy):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(formation_deadline=PAST_DEADLINE)
    for node in deployment.nodes[:2]:
        deployment.start_node(node)
    assert "c1 does not answer" in deployment.run_command("bootstrap", "--timeout-seconds", 0,
                                                          expected_exit_code=1)
    restart_together(deployment, deployment.nodes[:2])  # Ends the permit.
    deployment.start_node(deployment.nodes[2])
    wait_for_reason(deployment.nodes[0], "quorate bootstrap")
    assert "has formed" in deployment.run_command("bootstrap")
    wait_until(lambda: Cluster.find_master(deployment.nodes), "the nodes agree on a master")
    assert "exists already" in deployment.run_command("bootstrap")


def test_new_machine_with_an_outdated_file_forms_no_second_cluster(deploy):
    deployment, addition = deploy("a1"), deploy("b1", "c1")
    [node] = deployment.nodes
    deployment.set_keys(formation_deadline=PAST_DEADLINE)
    deployment.start_node(node)
    deployment.run_command("bootstrap")
    wait_until(node.is_healthy, "a1 serves")
    node.query("CREATE TABLE notes (id INTEGER PRIMARY KEY); INSERT INTO notes VALUES (1)")
    add_nodes(deployment, addition)
    kill_nodes(addition, addition.nodes)
    replace_machine(deployment, node)
    deployment.start_node(node)
    wait_for_reason(node, "formation_deadline has passed")
    shutil.copy(addition.config_file, deployment.config_file)
    restart_together(deployment, [node])
    addition.start_nodes()
    check_write([*addition.nodes, node], 2)


@pytest.mark.parametrize("deadline", ["tomorrow", "2030-01-01", "infinite-future", "1969-01-01T00:00:00Z"])
def test_bad_deadline_is_refused(deploy, deadline):
    deployment = deploy()
    deployment.set_keys(formation_deadline=deadline)
    assert "formation_deadline" in deployment.run_command("bootstrap", expected_exit_code=1)


@pytest.mark.parametrize("are_disks_empty", [False, True])
def test_trust_disk_ends_the_wait_of_two_restarted_voters(deploy, are_disks_empty):
    deployment = deploy(*SIX_VOTERS)
    start_with_one_row(deployment)
    assert "No voter waits" in deployment.run_command("trust-disk")
    site_b, site_c = deployment.nodes[2:4], deployment.nodes[4:]
    kill_nodes(deployment, site_b + site_c)
    for node in site_b:
        if are_disks_empty:
            shutil.rmtree(node.data_directory)
        deployment.start_node(node)
    for node in site_b:
        wait_for_reason(node, "c1, c2")
    assert "are a quorum" in wait_until(
        lambda: "has a master" not in (text := deployment.run_command("force-quorum", expected_exit_code=1))
        and text, "the master has resigned")
    output = deployment.run_command("trust-disk", expected_exit_code=1)
    assert "will be missing" in output and "nothing has changed" in output
    assert ("b1, b2 are empty" in output) == are_disks_empty
    assert not any(node.is_healthy() for node in site_b)
    assert "Recovered: b1, b2" in deployment.run_command("trust-disk", CONSENT)
    check_write(deployment.nodes[:4], 2)
    for node in site_c:
        deployment.start_node(node)
    check_write(deployment.nodes, 3)


def test_resumption_after_an_outage_can_wait_for_an_operator(deploy):
    deployment = deploy("a1", "b1", "c1")
    start_with_one_row(deployment)
    survivors = deployment.nodes[:2]
    kill_nodes(deployment, deployment.nodes)
    remove_witness_files(deployment.config_file.parent)
    for node in survivors:
        deployment.start_node(node)
    for node in survivors:  # A node logs its wait only after twice the delay of an automatic resumption.
        wait_until(lambda: "see `quorate trust-disk" in node.read_log(), f"{node.name} logs its wait")
    deployment.run_command("trust-disk", CONSENT)
    check_write(survivors, 2)


def test_backup_host_cannot_force_a_quorum(deploy, tmp_path):
    deployment = deploy("a1", "b1")
    start_with_one_row(deployment)
    deployment.run_command("issue-keys", "--output", tmp_path / "keys")
    deployment.kill_node(deployment.nodes[1])
    assert "backup_key_file" in run_quorate("force-quorum", CONSENT, "--config",
                                            tmp_path / "keys/backup.toml", expected_exit_code=1)
    # With the key as the secret of a full cluster file, the link opens, but the node refuses the request.
    key = (tmp_path / "keys/backup.key").read_text().strip()
    deployment.config_file.with_name("cluster.secret").write_text(key)
    assert "no node" in deployment.run_command("force-quorum", CONSENT, expected_exit_code=1)
    assert list_voters(deployment.nodes[0]) == ["a1", "b1"]


def test_set_node_demotes_a_lost_site_and_promotes_it_again(deploy):
    deployment = deploy(*SIX_VOTERS)
    start_with_one_row(deployment)
    site_c = deployment.nodes[4:]
    kill_nodes(deployment, site_c)
    for node in site_c:
        output = deployment.run_command("set-node", "--node", node.name, "--voter", "false")
    assert "cannot replace a failed voter" in output and "stop without site a or b" in output
    restart_together(deployment, deployment.nodes[2:4])
    check_write(deployment.nodes[:4], 2)
    for node in site_c:
        deployment.start_node(node)
        assert f"{node.name} is a voter" in deployment.run_command("set-node", "--node", node.name)
    check_write(deployment.nodes, 3)
    assert list_voters(deployment.nodes[0]) == list(SIX_VOTERS)
    kill_nodes(deployment, deployment.nodes[:2])
    check_write(deployment.nodes[2:], 4)


def test_set_node_moves_a_voter_with_its_data(deploy):
    deployment = deploy("a1", "b1", "c1")
    start_with_one_row(deployment)
    node = deployment.nodes[2]
    deployment.stop_node(node)
    *tables, table = split_tables(deployment)
    old_line = next(line for line in table.splitlines() if line.startswith("peer_address"))
    table = table.replace(old_line, f'peer_address = "127.0.0.1:{reserve_port(deployment)}"')
    deployment.config_file.write_text("".join([*tables, table.replace('site = "c"', 'site = "d"')]))
    deployment.start_node(node)
    wait_for_reason(node, "quorate set-node")
    assert "c1 is a voter" in deployment.run_command("set-node", "--node", "c1")
    check_write(deployment.nodes, 2)
    assert "snapshot" not in node.read_log()
    deployment.run_command("set-node", "--node", "c1", "--voter", "false")
    assert "two sites" in deployment.run_command("set-node", "--node", "b1", "--voter", "false",
                                                 expected_exit_code=1)


def test_force_quorum_goes_on_with_the_most_recent_survivor(deploy):
    deployment = deploy(*SIX_VOTERS)
    start_with_one_row(deployment)
    assert "has a master" in deployment.run_command("force-quorum", CONSENT, expected_exit_code=1)
    lost_nodes, survivors = deployment.nodes[:4], deployment.nodes[4:]
    deployment.kill_node(survivors[0])
    check_write([*lost_nodes, survivors[1]], 2)
    deployment.kill_node(survivors[1])
    check_write(lost_nodes, 3)  # The survivors lack this row.
    with ThreadPoolExecutor() as pool:
        list(pool.map(deployment.stop_node, lost_nodes))
    for node in survivors:
        deployment.start_node(node)
        wait_for_reason(node, "quorate force-quorum")
    assert "no quorum" in deployment.run_command("trust-disk", CONSENT, expected_exit_code=1)
    output = deployment.run_command("force-quorum", expected_exit_code=1)
    assert "without a1, a2, b1, b2" in output and "loses the acknowledged writes" in output
    assert "is the master" in deployment.run_command("force-quorum", CONSENT)
    check_write(survivors, 3)
    wait_until(lambda: list_voters(survivors[0]) == ["c1", "c2"], "both survivors vote")

    for node in lost_nodes:
        deployment.start_node(node)
    for node in lost_nodes:
        wait_until(lambda: "force-quorum" in (node.get_status().get("alarm") or ""),
                   f"{node.name} has an alarm")
    replacement = lost_nodes[0]
    replace_machine(deployment, replacement)
    deployment.start_node(replacement)
    deployment.run_command("add-node", "--node", replacement.name)
    check_write([*survivors, replacement], 4)
