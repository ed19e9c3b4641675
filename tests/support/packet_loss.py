"""A path MTU black hole at a node of an emulated cluster."""

import os
import subprocess

import pytest

from support.cluster import Cluster, Node
from support.processes import find_thread_ids


def run_tc(cluster: Cluster, node: Node, arguments: str) -> "subprocess.CompletedProcess[str]":
    """Runs `tc` in the network namespace of the peer sockets of `node`."""
    [thread_id] = find_thread_ids(cluster.get_process_id(node), "network")
    is_same_user_namespace = os.path.samefile(f"/proc/{thread_id}/ns/user", "/proc/self/ns/user")
    user_flags = [] if is_same_user_namespace else ["--user", "--preserve-credentials"]
    return subprocess.run(["nsenter", f"--target={thread_id}", "--net", *user_flags, "/sbin/tc",
                           *arguments.split()], capture_output=True, text=True)


def drop_large_packets(cluster: Cluster, node: Node, max_packet_bytes: int) -> None:
    """Drops the packets above `max_packet_bytes` that `node` sends to its peers, without an ICMP error."""
    result = run_tc(cluster, node,
                    f"qdisc add dev emulated0 root tbf rate 100mbit burst {max_packet_bytes} latency 50ms")
    if result.returncode != 0:
        pytest.skip(f"cannot add a tbf queueing discipline: {result.stderr}")
