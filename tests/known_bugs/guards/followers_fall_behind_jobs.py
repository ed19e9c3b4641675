"""A batch of jobs must not stop a write to a table that they do not read.

120 jobs each compute for about 0.3 s and build a text of 3 MB. The write is sent once the master has executed them.
--control builds a text of 30 kB.
"""

import threading
import time

from common import IS_CONTROL, Cluster, run_check, try_execute

JOB_COUNT = 120
TEXT_BYTES = 30_000 if IS_CONTROL else 3_000_000
MAX_LATENCY_SECONDS = 8


def check_write_latency():
    with Cluster("--layout", "1,1,1", "--preferred-master-site", "a") as cluster:
        master = cluster.find_master()
        admin = cluster.connect(master)
        admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, note TEXT)")
        admin.execute("CREATE TABLE reports (account INTEGER PRIMARY KEY, total INTEGER, padding TEXT)")
        series = "WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {})".format
        admin.execute(f"INSERT INTO reports {series(JOB_COUNT)} SELECT n, 1000000, printf('%03000d', n) FROM s")
        admin.execute(f"""CREATE PROCEDURE rebuild(account INTEGER) AS $$
            SELECT length(printf('%.*c', {TEXT_BYTES}, 'x') || :account);
            UPDATE reports SET total = ({series(2_000_000)} SELECT count(*) FROM s) WHERE account = :account; $$""")
        start_time = time.monotonic()
        admin.execute("SELECT count(enqueue('rebuild', account)) FROM reports")
        time.sleep(0.5)
        while cluster.get_metric(master, "quorate_master_queued_tasks") and time.monotonic() - start_time < 50:
            time.sleep(0.1)
        master_seconds = time.monotonic() - start_time

        outcomes = []
        write = "INSERT INTO receipts (note) VALUES ('x') WITH (priority = 'high')"
        thread = threading.Thread(target=lambda: outcomes.append(try_execute(admin, write)[0]), daemon=True)
        start_time = time.monotonic()
        thread.start()
        thread.join(60)
        latency_seconds = time.monotonic() - start_time
        return outcomes == [None] and latency_seconds < MAX_LATENCY_SECONDS, (
            f"the master executed the jobs in {master_seconds:.1f} s; the next write waited {latency_seconds:.1f} s")


run_check(check_write_latency)
