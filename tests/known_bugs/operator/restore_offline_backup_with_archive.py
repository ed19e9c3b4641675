"""A restore from a backup and a complete archive holds every acknowledged write, or is refused.

The master loses power with five writes in flight. Its directory is backed up with --data-dir, the node is started
again, and the cluster acknowledges 20 writes. The restore gets that backup and the archive.
--control has no writes in flight. The power loss needs the link emulation of `quorate dev`.
"""
import time

from common import (BINARY, IS_CONTROL, Cluster, DevCluster, run_query, run_statements, run_subcommand, run_test,
                    start_process)


def read_row_ids(cluster):
    return {int(row_id) for (row_id,) in run_query(cluster.open_connection(), "SELECT id FROM receipts")}


def test_restore(directory):
    with DevCluster(directory / "dev") as cluster:
        archiver = start_process([BINARY, "archive", "--config", cluster.config_path, "--output", directory / "archive"],
                                 directory / "archive.log")
        master = cluster.find_master(("a1", "a2"))
        connections = [cluster.open_connection(master) for _ in range(5)]
        run_statements(connections[0], ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)"])
        cluster.run_control("isolate", master)
        if not IS_CONTROL:
            for row_id, connection in enumerate(connections, 1001):
                connection.pgconn.send_query(f"INSERT INTO receipts VALUES ({row_id})".encode())
        time.sleep(1)
        cluster.run_control("kill", master)
        print(run_subcommand("backup", "--config", cluster.config_path, "--node", master, "--data-dir",
                             cluster.get_data_directory(master), "--output", directory / "backup").stdout, end="")

        cluster.run_control("wait", "b1")
        run_statements(cluster.open_connection("b1"),
                       [f"INSERT INTO receipts VALUES ({row_id})" for row_id in range(1, 21)])
        for command in (("heal",), ("start", "all"), ("wait", "all")):
            cluster.run_control(*command)
        expected_ids = read_row_ids(cluster)
        archiver.terminate()
        if archiver.wait(60) != 0:
            raise RuntimeError("the archiver did not exit with 0")

    restored = Cluster(directory / "restored")
    result = run_subcommand("restore", "--input", directory / "backup", "--archive", directory / "archive", "--config",
                            restored.config_path, "--node", "a1", "--data-dir", restored.get_data_directory("a1"),
                            check=False)
    print(result.stderr + result.stdout, end="")
    if result.returncode != 0:
        return []
    row_ids = read_row_ids(restored.start_nodes())
    if row_ids == expected_ids:
        return []
    return [f"the restore exited with 0, but lacks the acknowledged rows {sorted(expected_ids - row_ids)} and has the "
            f"rows {sorted(row_ids - expected_ids)}, which never committed"]


run_test(test_restore)
