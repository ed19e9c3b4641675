"""Under steady writes, an online backup ends, and a node with an empty disk catches up.

The database has 40 MiB, the copy runs at 2 MiB a second, and one client updates about 1,000 pages a second.
--control sends no writes during the copy.
"""

import random
import subprocess
import time

from common import BINARY, Cluster, make_series, run_cases

ROW_COUNT = 10_000  # One page each.
TIMEOUT_SECONDS = 100


def create_accounts(cluster):
    with cluster.connect("a1") as connection:
        connection.execute("CREATE TABLE accounts (id INTEGER PRIMARY KEY, amount INTEGER, padding BYTEA)")
        for first_id in range(0, ROW_COUNT, 1000):
            connection.execute(f"INSERT INTO accounts SELECT {first_id} + i, 0, randomblob(3900) FROM ({make_series(1000)}) s")
            connection.execute("DELETE FROM accounts WHERE id = 0 AND padding = %b", (random.randbytes(1_000_000),))  # Fills the log.


def write_until(cluster, condition, is_control):
    """Returns the seconds until `condition` held, or None after TIMEOUT_SECONDS."""
    start_time = time.monotonic()
    with cluster.connect("a1") as connection:
        while not condition():
            if time.monotonic() > start_time + TIMEOUT_SECONDS:
                return None
            if not is_control:
                first_id = random.randrange(ROW_COUNT)
                connection.execute(f"UPDATE accounts SET amount = amount + 1 WHERE id BETWEEN {first_id} AND {first_id + 99}")
            time.sleep(0.06)
    return round(time.monotonic() - start_time)


def check_backup(is_control):
    with Cluster("--layout", "1,1,1", "--no-emulation", "--memory-limit", "256MiB") as cluster:
        create_accounts(cluster)
        backup = subprocess.Popen([BINARY, "backup", "--config", cluster.config_path, "--max-rate", "2MiB", "--output",
                                   cluster.root_directory / "backup"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            seconds = write_until(cluster, lambda: backup.poll() is not None, is_control)
        finally:
            backup.terminate()
        return seconds is not None, f"seconds until the backup ended: {seconds}; its last lines: {backup.communicate()[0].splitlines()[-2:]}"


def check_snapshot(is_control):
    with Cluster("--layout", "1,1,1", "--memory-limit", "256MiB", "--log-retention", "1MiB") as cluster:
        create_accounts(cluster)
        cluster.restart_all()
        cluster.send_control("wipe", "c1")
        for site in "ab":
            cluster.send_control("link", site, "c", "--bandwidth-mbit", 20)
        cluster.send_control("start", "c1")
        seconds = write_until(cluster, lambda: cluster.get_status("c1").get("can_serve"), is_control)
        lines = [line[28:] for line in cluster.read_log("c1").splitlines() if "snapshot" in line]
        return seconds is not None, f"seconds until c1 served: {seconds}; it logged {lines[-3:]}"


run_cases({"backup": check_backup, "snapshot": check_snapshot})
