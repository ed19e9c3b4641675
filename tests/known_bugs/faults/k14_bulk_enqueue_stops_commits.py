"""One statement that queues 2,500,000 jobs does not stop writes to other tables, or reads.

--control computes as many rows, and queues no job.
"""

import time

from common import Cluster, Writers, make_series, run_cases

JOB_COUNT = 2_500_000


def check_gap(is_control):
    with Cluster("--layout", "1,1,1", "--memory-limit", "4GiB") as cluster:
        cluster.execute_sql("a1", "CREATE TABLE receipts (amount INTEGER); CREATE TABLE results (value BIGINT);"
                                  "CREATE PROCEDURE r() AS $$ SELECT 1; $$")
        with Writers(cluster, ["b1"], lambda: "INSERT INTO receipts VALUES (1)") as writers, \
                Writers(cluster, ["b1"], lambda: "SELECT 1 FROM receipts LIMIT 1") as readers:
            start_time = time.monotonic()
            expression = "i" if is_control else "enqueue('r')"
            outcome = cluster.try_sql("a1", f"INSERT INTO results SELECT count({expression}) FROM ({make_series(JOB_COUNT)}) s")
            seconds = time.monotonic() - start_time
            time.sleep(10)
            gaps = [clients.get_longest_gap(start_time, time.monotonic()) for clients in (writers, readers)]
            return max(gaps) < 1, (f"the statement gave {outcome or 'success'} after {seconds:.1f} s; longest gap of writes "
                                   f"{gaps[0]:.1f} s, of reads {gaps[1]:.1f} s; errors {dict(writers.error_counts + readers.error_counts)}; "
                                   f"term {cluster.get_status('b1').get('term')}")


run_cases({"bulk_enqueue": check_gap})
