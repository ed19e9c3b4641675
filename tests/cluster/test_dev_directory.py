"""`quorate dev` continues on a directory of an earlier run."""

import re

import pytest

from support.cluster import Cluster, ClusterError


def read_peer_addresses(cluster):
    return re.findall(r'peer_address = "(.*)"', cluster.config_file.read_text())


def test_nodes_keep_their_peer_ports(start_cluster, tmp_path):
    flags = ("--layout", "1,1,1", "--no-emulation", "--directory", str(tmp_path))
    cluster = start_cluster(*flags)
    cluster.nodes[0].query("CREATE TABLE kept AS SELECT 7 AS id")
    peer_addresses = read_peer_addresses(cluster)
    cluster.control("quit")
    cluster.process.wait(timeout=60)
    cluster = start_cluster(*flags)
    assert len(peer_addresses) == 3 and read_peer_addresses(cluster) == peer_addresses
    assert cluster.query_replicas("SELECT * FROM kept") == [(7,)]


def test_change_of_emulation_is_refused(start_cluster, tmp_path):
    flags = ("--layout", "1,1,1", "--directory", str(tmp_path))
    cluster = start_cluster(*flags, needs_emulation=True)
    cluster.control("quit")
    cluster.process.wait(timeout=60)
    with pytest.raises(ClusterError, match="created without --no-emulation"):
        Cluster(*flags, "--no-emulation")
