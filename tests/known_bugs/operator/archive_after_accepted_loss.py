"""After the log has restarted at an earlier index, the archiver and the restore are right or fail.

A single node finds its log damaged, and the operator accepts the loss as docs/operations.md describes: stop the node,
delete has_lost_commits, start it. The cluster keeps its ID, and uses the lost indexes again. --control omits the damage.
"""
import signal
import time

from common import (BINARY, IS_CONTROL, Cluster, damage_log, run_query, run_statements, run_subcommand, run_test,
                    start_process, wait_until)


def insert_rows(cluster, row_ids):
    with cluster.open_connection() as connection:
        run_statements(connection, [f"INSERT INTO receipts VALUES ({row_id})" for row_id in row_ids])


def read_row_ids(cluster):
    with cluster.open_connection() as connection:
        return {int(row_id) for (row_id,) in run_query(connection, "SELECT id FROM receipts")}


def test_archive(directory):
    cluster = Cluster(directory / "cluster").start_nodes()
    data_directory = cluster.get_data_directory("a1")
    with cluster.open_connection() as connection:
        run_statements(connection, ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)"])
    archiver = start_process([BINARY, "archive", "--config", cluster.config_path, "--output", directory / "archive"],
                             directory / "archive.log")
    run_subcommand("backup", "--config", cluster.config_path, "--output", directory / "backup")
    insert_rows(cluster, range(1, 41))
    time.sleep(2.5)
    cluster.stop_nodes(signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        damage_log(data_directory)
        cluster.start_node("a1")
        print(wait_until(lambda: cluster.get_status("a1").get("wait_reason"), "a1 reports the loss"))
        cluster.stop_nodes()
        (data_directory / "has_lost_commits").unlink()
    cluster.start_nodes()
    print("rows after the restart:", len(read_row_ids(cluster)))

    acknowledged_ids = set(range(101, 141))
    insert_rows(cluster, sorted(acknowledged_ids))
    time.sleep(8)
    archiver.terminate()
    exit_code = archiver.wait(60)
    archiver_log = (directory / "archive.log").read_text()
    print(f"{archiver_log}exit code of the archiver: {exit_code}")
    if exit_code != 0 or "gap" in archiver_log:
        return []
    restored = Cluster(directory / "restored")
    result = run_subcommand("restore", "--input", directory / "backup", "--archive", directory / "archive", "--config",
                            restored.config_path, "--node", "a1", "--data-dir", restored.get_data_directory("a1"),
                            check=False)
    print("restore:", result.returncode, result.stdout.strip() or result.stderr.strip())
    if result.returncode != 0:
        return ["the archiver exited with 0 and logged no gap, but its archive cannot be restored"]
    missing_ids = sorted(acknowledged_ids - read_row_ids(restored.start_nodes()))
    if missing_ids:
        return [f"archive and restore exited with 0, but the acknowledged rows {missing_ids} are missing"]
    return []


run_test(test_archive)
