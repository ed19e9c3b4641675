"""With slow or hung disks, writes go on under a master with a working disk.

Each case takes about a minute; arguments select cases. --control performs the same steps without a disk fault.
"""

import functools
import random
import time

from common import Cluster, Writers, make_series, require_until, run_cases

ROW_COUNT = 20_000  # One page each.
SITE_A = ("a1", "a2")
FAULT_SECONDS = 30


def create_cold_table(cluster):
    cluster.execute_sql("a1", "CREATE TABLE accounts (id INTEGER PRIMARY KEY, amount INTEGER, padding BLOB)")
    for first_id in range(0, ROW_COUNT, 2000):
        cluster.execute_sql("a1", f"INSERT INTO accounts SELECT {first_id} + i, 0, zeroblob(3000) FROM ({make_series(2000)}) s")
    for node in cluster.nodes:
        cluster.retry_sql(node, "SELECT 1 FROM accounts LIMIT 1", 20)
    cluster.restart_all()
    cluster.move_master("a1")
    time.sleep(11)  # kPlacementCooldown


def make_update():
    return f"UPDATE accounts SET amount = amount + 1 WHERE id = {random.randint(1, ROW_COUNT)}"


def observe_writes(cluster, writers, start_time, max_gap_seconds, min_rate=0):
    """Waits until FAULT_SECONDS after `start_time`. `min_rate` applies to the last 15 s."""
    first_term = cluster.get_status("b1").get("term")
    masters = []
    while time.monotonic() < start_time + FAULT_SECONDS:
        master = cluster.get_status("b1").get("master")
        if not masters or masters[-1][1] != master:
            masters.append((round(time.monotonic() - start_time, 1), master))
        time.sleep(0.1)
    end_time = time.monotonic()
    gap, rate = writers.get_longest_gap(start_time, end_time), writers.get_rate(end_time - 15, end_time)
    return gap <= max_gap_seconds and rate >= min_rate, (
        f"longest gap {gap:.1f} s of {FAULT_SECONDS}; {rate:.0f} writes/s in the last 15 s; terms {first_term} to "
        f"{cluster.get_status('b1').get('term')}; (second, master) {masters[:6]}; errors {dict(writers.error_counts)}")


def check_slow_site(settings, is_control):
    """Both disks of the master's site are slow. The other four voters are fast and current."""
    with Cluster(has_disk_faults=True) as cluster:
        create_cold_table(cluster)
        with Writers(cluster, ["b1", "b2"] * 4, make_update) as writers:
            for node in () if is_control else SITE_A:
                cluster.set_disk_faults(node, **settings)
            return observe_writes(cluster, writers, time.monotonic(), 6, min_rate=60)


def check_slow_winner(is_control):
    """a2 reads slowly, so it has the whole log but has not executed it. Then the master a1 is killed."""
    with Cluster("--preferred-master-site", "a", has_disk_faults=True) as cluster:
        create_cold_table(cluster)
        cluster.set_disk_faults("a2", read_delay_us=0 if is_control else 33_000)
        with Writers(cluster, ["b1", "b2"] * 4, make_update) as writers:
            time.sleep(5)
            cluster.send_control("kill", "a1")
            return observe_writes(cluster, writers, time.monotonic(), 6)


def check_hung_winner(is_control):
    """a2's page store hangs after a checkpoint, and its log still works. Then the master a1 is killed."""
    with Cluster("--preferred-master-site", "a", has_disk_faults=True) as cluster:
        create_cold_table(cluster)
        require_until(lambda: (status := cluster.get_status("a2"))["checkpoint_index"] == status["commit_index"],
                      40, "a2 writes a checkpoint")
        cluster.set_disk_faults("a2", path_pattern="*/state/*", is_hung=not is_control)
        with Writers(cluster, ["b1", "b2"], make_update) as writers:
            time.sleep(8)
            cluster.send_control("kill", "a1")
            return observe_writes(cluster, writers, time.monotonic(), 7)


def check_slow_voter(flush_delay_us, is_control):
    """The master's site is lost, and each flush of one of the other four voters takes `flush_delay_us`."""
    with Cluster(has_disk_faults=True) as cluster:
        cluster.execute_sql("a1", "CREATE TABLE accounts (id INTEGER PRIMARY KEY, amount INTEGER)")
        cluster.move_master("a1")
        cluster.set_disk_faults("c2", flush_delay_us=0 if is_control else flush_delay_us)
        with Writers(cluster, ["b1", "b2"], lambda: f"INSERT INTO accounts VALUES ({random.getrandbits(31)}, 1)") as writers:
            time.sleep(5)
            cluster.send_control("kill", "a")
            return observe_writes(cluster, writers, time.monotonic(), 6)


def check_hung_master_reads(is_control):
    """The master's page reads hang. Its own clients must still get an answer by statement_timeout."""
    with Cluster(has_disk_faults=True) as cluster:
        create_cold_table(cluster)
        with Writers(cluster, ["b1", "b2"], make_update) as writers, \
                Writers(cluster, ["a1"], lambda: "SET statement_timeout = 1000;" + make_update()) as local_writers:
            cluster.set_disk_faults("a1", path_pattern="*/database.sqlite", is_hung=not is_control)
            start_time = time.monotonic()
            time.sleep(15)
            count_answers = lambda: len(local_writers.acknowledgement_times) + local_writers.error_counts.total()
            answer_count = count_answers()
            holds, message = observe_writes(cluster, writers, start_time, 7)
            answer_count = count_answers() - answer_count
            status = cluster.get_status("a1")
            return holds and answer_count > 0, (
                f"{message}; a1's client got {answer_count} answers in the last 15 s; a1 reports role "
                f"{status.get('role')}, term {status.get('term')}, /health 200: {cluster.fetch_http('a1', '/health') is not None}")


def check_hung_follower(is_control):
    """K12. Every node reaches three others, and the page store of one of the master's three hangs."""
    with Cluster(has_disk_faults=True) as cluster:
        create_cold_table(cluster)
        groups = (("a1", "b1", "c1"), ("a2", "b2", "c2"))
        for group in groups:
            for index in range(3):
                cluster.send_control("cut", group[index], group[index - 1])
        time.sleep(12)
        master = require_until(cluster.find_master, 20, "there is a master")
        followers = groups[master in groups[0]]
        with Writers(cluster, followers[1:], make_update) as writers:
            cluster.set_disk_faults(followers[0], path_pattern="*/database.sqlite", is_hung=not is_control)
            return observe_writes(cluster, writers, time.monotonic(), 3)


run_cases({
    "slow_page_reads": functools.partial(check_slow_site, {"path_pattern": "*/database.sqlite", "read_delay_us": 200_000}),
    "saturated_disks": functools.partial(check_slow_site, dict.fromkeys(("read_delay_us", "write_delay_us", "flush_delay_us"), 33_000)),
    "slow_winner": check_slow_winner,
    "hung_winner": check_hung_winner,
    "slow_voter": functools.partial(check_slow_voter, 250_000),
    "hung_master_reads": check_hung_master_reads,
    "hung_follower": check_hung_follower,
})
