"""How a cluster forms, in any layout, and which data directories a node accepts."""

import subprocess
import time

import pytest

from support.load import Load
from support.waiting import wait_until


@pytest.mark.parametrize("layout", ["1", "3", "1,1,1", "3,2+1,2+1", "2,2,1,0+1"])
def test_layout_serves_and_survives_a_crash_of_all_nodes(start_cluster, layout):
    cluster = start_cluster("--layout", layout)
    assert cluster.wait_for_master().is_voter
    assert all(node.get_status()["role"] == "learner" for node in cluster.nodes if not node.is_voter)
    with Load(cluster) as load:
        cluster.control("kill all")
        cluster.control("start all")
        load.wait_for_progress()


def test_empty_nodes_form_a_cluster_only_when_all_are_up(start_cluster):
    cluster = start_cluster()
    cluster.control("wipe all")
    for target in ("a", "b", "c1"):
        cluster.control(f"start {target}")
    wait_until(lambda: all(node.get_status() for node in cluster.nodes[:-1]), "five nodes answer")
    time.sleep(3)
    for node in cluster.nodes[:-1]:
        assert node.get_status()["master"] is None
        assert node.fetch("/health")[0] == 503
    cluster.control("start c2")
    cluster.wait_for_master().query("CREATE TABLE formed (id INTEGER)")


@pytest.mark.parametrize("target", ["a1", "c", "all"])
def test_crashes_during_formation_do_not_block_it(start_cluster, target):
    cluster = start_cluster()
    for delay_s in (0.05, 0.15, 0.3, 0.6):
        cluster.control("wipe all")
        cluster.control("start all")
        time.sleep(delay_s)
        cluster.control(f"kill {target}")
        cluster.control(f"start {target}")
        cluster.wait_for_master().query("CREATE TABLE formed (id INTEGER)")


def test_master_moves_to_a_site_near_a_majority(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", needs_emulation=True)
    old_site = cluster.wait_for_master_in("a", "b").site
    other_sites = [site for site in "abc" if site != old_site]
    for site in other_sites:
        cluster.control(f"link {old_site} {site} --delay-ms 50")
    other_sites.remove(cluster.wait_for_master_in(*other_sites).site)
    cluster.control(f"link {old_site} {other_sites[0]} --delay-ms 1")
    cluster.wait_for_master_in(old_site, other_sites[0])


def test_preferred_master_site_overrides_distance(start_cluster):
    cluster = start_cluster("--preferred-master-site", "c")
    cluster.wait_for_master_in("c")


def run_refused_node(cluster, node, data_directory):
    result = subprocess.run(cluster.make_serve_command(node, data_directory), capture_output=True, text=True,
                            timeout=60)
    assert result.returncode == 1, result.stderr
    return result.stderr


def test_directory_of_another_node_or_in_use_is_refused(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation")
    first, second, _ = cluster.nodes
    assert "in use" in run_refused_node(cluster, first, first.data_directory)
    cluster.control("stop all")
    message = run_refused_node(cluster, first, second.data_directory)
    assert first.name in message and second.name in message


def test_directory_of_a_cluster_with_another_name_is_refused(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    other = start_cluster("--layout", "1", "--no-emulation", "--name", "payroll")
    for stopped in (cluster, other):
        stopped.control("stop all")
    assert "payroll" in run_refused_node(cluster, cluster.nodes[0], other.nodes[0].data_directory)


def test_directory_of_another_cluster_with_the_same_name_is_refused(start_cluster):
    cluster, other = (start_cluster("--layout", "1,1,1", "--no-emulation") for _ in range(2))
    other.control("stop all")
    cluster.control("stop c1")
    assert "another cluster" in run_refused_node(cluster, cluster.nodes[2], other.nodes[2].data_directory)
    cluster.wait_for_master(cluster.nodes[:2]).query("CREATE TABLE unharmed (id INTEGER)")
