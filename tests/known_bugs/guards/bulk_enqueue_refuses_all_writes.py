"""After one command has queued many jobs, writes that queue none still commit.

Another client queues one job every 20 ms while that command runs. --control leaves this client out.
Optional arguments: MEMORY_LIMIT_MIB JOB_COUNT.
"""

import sys
import time

from common import IS_CONTROL, Cluster, Probe, run_check

ARGUMENTS = [int(argument) for argument in sys.argv[1:] if argument.isdigit()]
MEMORY_LIMIT_MIB, JOB_COUNT = ARGUMENTS or (512, 250_000)
OBSERVATION_SECONDS = 20


def check_writes_after_bulk_enqueue():
    with Cluster("--layout", "1,1,1", memory_limit=f"{MEMORY_LIMIT_MIB}MiB") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, note TEXT)")
        admin.execute("CREATE TABLE totals (account INTEGER PRIMARY KEY, total INTEGER)")
        admin.execute("""CREATE PROCEDURE rebuild(account INTEGER) AS $$
            INSERT OR REPLACE INTO totals
            WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000)
            SELECT :account, sum(n * 0.01 / 3) FROM s; $$""")
        producer = None if IS_CONTROL else Probe(cluster, "b1", "SELECT enqueue('rebuild', 0)")
        time.sleep(0.5)
        admin.execute(f"""WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {JOB_COUNT})
            SELECT count(enqueue('rebuild', n)) FROM s""")
        if producer:
            producer.stop()
        time.sleep(5)
        master = cluster.find_master()
        writer = Probe(cluster, "b1", "INSERT INTO receipts (note) VALUES ('x') WITH (priority = 'high')")
        for _ in range(4):
            time.sleep(OBSERVATION_SECONDS / 4)
            print(f"tasks in the master's queue: {cluster.get_metric(master, 'quorate_master_queued_tasks'):.0f};",
                  f"pending jobs: {cluster.get_status(master).get('pending_job_count')};",
                  f"committed writes: {writer.success_count}; errors: {writer.error_counts}")
        gap_seconds = writer.stop()
        peak_mib = cluster.peak_resident_mib[master]
    return gap_seconds < 5 and peak_mib <= MEMORY_LIMIT_MIB, (
        f"{writer.success_count} high-priority writes committed in {OBSERVATION_SECONDS} s, with errors "
        f"{writer.error_counts} and a longest gap of {gap_seconds:.1f} s; the master's peak resident size was "
        f"{peak_mib} of {MEMORY_LIMIT_MIB} MiB")


run_check(check_writes_after_bulk_enqueue)
