"""The log is still archived after the peer secret was rotated as docs/operations.md describes.

The archiver runs as under a service manager, which starts it again after an exit. If the fix is a further step in the
document, add it to rotate_secret. --control restarts the nodes without changing the secret.
"""
import os
import time

from common import BINARY, IS_CONTROL, Cluster, run_statements, run_subcommand, run_test, start_process

ROUNDS = ['secret_file = "cluster.secret"\naccepted_secret_file = "next.secret"',
          'secret_file = "next.secret"\naccepted_secret_file = "cluster.secret"',
          'secret_file = "next.secret"']


def rotate_secret(cluster):
    (cluster.directory / "next.secret").write_text(os.urandom(32).hex())
    config_text = cluster.config_path.read_text()
    for settings in ROUNDS:
        if not IS_CONTROL:
            cluster.config_path.write_text(config_text.replace('secret_file = "cluster.secret"', settings))
        for name in cluster.node_names:
            cluster.stop_nodes([name])
            cluster.start_node(name)
            run_subcommand("status", "--config", cluster.config_path, "--wait-seconds", 60)


def test_archiver(directory):
    cluster = Cluster(directory / "cluster", ("a1", "b1", "c1")).start_nodes()
    arguments = [BINARY, "archive", "--config", cluster.config_path, "--output", directory / "archive"]
    archiver = start_process(arguments, directory / "archive.log")
    time.sleep(2)
    rotate_secret(cluster)
    time.sleep(2)
    segment_count = len(list((directory / "archive").glob("*.segment")))
    run_statements(cluster.open_connection(), ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)"])
    for _ in range(40):
        time.sleep(1)
        if len(list((directory / "archive").glob("*.segment"))) > segment_count:
            return []
        if archiver.poll() is not None:
            archiver = start_process(arguments, directory / "archive.log")
    print(*[line for line in (directory / "archive.log").read_text().splitlines() if "archiving" in line][-2:], sep="\n")
    return ["40 s after a write, the archiver still runs and has archived nothing"]


run_test(test_archiver)
