"""A failed `quorate backup` does not delete a backup that another run has completed.

The first run names a paused node, and waits with its output directory still empty. The second run has the same
--output and no --node, and exits with 0. Then the first run fails. --control gives the first run another --output.
"""
import signal

from common import (BINARY, IS_CONTROL, Cluster, run_statements, run_subcommand, run_test, start_process, wait_until)


def test_backup(directory):
    cluster = Cluster(directory / "cluster", ("a1", "b1", "c1")).start_nodes()
    master = cluster.find_master()
    with cluster.open_connection(master) as connection:
        run_statements(connection, ["CREATE TABLE receipts (id INTEGER PRIMARY KEY)", "INSERT INTO receipts VALUES (1)"])
    paused_name = next(name for name in cluster.node_names if name != master)
    cluster.processes[paused_name].send_signal(signal.SIGSTOP)

    output_directory = directory / "backup"
    first_directory = directory / "other" if IS_CONTROL else output_directory
    first_run = start_process([BINARY, "backup", "--config", cluster.config_path, "--node", paused_name,
                               "--output", first_directory], directory / "first.log")
    wait_until(first_directory.exists, "the first run has created its output directory")
    second_run = run_subcommand("backup", "--config", cluster.config_path, "--output", output_directory, check=False)
    print("second run:", second_run.returncode, second_run.stdout.strip() or second_run.stderr.strip())
    print("first run:", first_run.wait(60), (directory / "first.log").read_text().strip())
    if second_run.returncode == 0 and not (output_directory / "manifest").exists():
        return ["the second run exited with 0, and the first run then deleted its backup"]
    return []


run_test(test_backup)
