"""The archiver moves to another node if the nearest follower cannot supply the log.

One byte of that follower's log is damaged before the archiver reads it. The other five nodes have intact logs.
--control omits the damage. The script needs the link emulation of `quorate dev`, which makes one follower the nearest.
"""
import time

from common import BINARY, IS_CONTROL, DevCluster, damage_log, run_statements, run_test, start_process


def test_archiver(directory):
    with DevCluster(directory / "dev") as cluster:
        master = cluster.find_master(("a1", "a2"))
        run_statements(cluster.open_connection(master), ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)"] +
                       [f"INSERT INTO receipts VALUES ({row_id})" for row_id in range(40)])
        time.sleep(1)
        if not IS_CONTROL:
            damage_log(cluster.get_data_directory("a2" if master == "a1" else "a1"))
        archiver = start_process([BINARY, "archive", "--config", cluster.config_path, "--output", directory / "archive"],
                                 directory / "archive.log")
        time.sleep(20)
        archiver.terminate()
        exit_code = archiver.wait(60)
    lines = [line for line in (directory / "archive.log").read_text().splitlines() if "channel" not in line]
    print(*lines[-5:], sep="\n")
    attempt_count = sum("archiving from" in line for line in lines)
    return [f"the archiver exited with {exit_code} after {attempt_count} attempts"] if exit_code != 0 else []


run_test(test_archiver)
