"""Priorities, connections and jobs each keep a share under overload."""

from collections import Counter
from contextlib import ExitStack

from support.load import wait_for_jobs
from support.sql import make_series, receive_outcomes, send_commands

JOB_BACKLOG_LIMIT = 100_000


def create_job_procedure(node, row_count=1):
    node.query(f"CREATE PROCEDURE count_rows() AS $$ SELECT max(i) FROM ({make_series(row_count)}); $$")


def make_slow_command(row_count):
    """Returns a command that cannot conflict, and whose result, a job ID, gives the order of execution."""
    return f"SELECT enqueue('count_rows') FROM (SELECT max(i) FROM ({make_series(row_count)}))"


def test_low_priority_progresses_behind_normal_priority(start_cluster):
    node = start_cluster("--layout", "1").wait_for_master()
    create_job_procedure(node)
    priorities = ["low"] * 32 + ["normal"] * 32
    with ExitStack() as stack:
        connections = [stack.enter_context(node.connect(options=f"-c quorate.priority={priority}"))
                       for priority in priorities]
        for connection in connections:
            send_commands(connection, [make_slow_command(10_000)] * 40)
        outcomes = [receive_outcomes(connection, 40) for connection in connections]
    assert {outcome.sqlstate for pipeline in outcomes for outcome in pipeline} <= {None, "53000"}
    job_ids = [[int(outcome.first_value) for outcome in pipeline if not outcome.sqlstate]
               for pipeline in outcomes]
    normal_ids = sorted(job_id for pipeline in job_ids[32:] for job_id in pipeline)
    # Both priorities have work while the middle half of the normal commands runs.
    first_id, last_id = normal_ids[len(normal_ids) // 4], normal_ids[len(normal_ids) * 3 // 4]
    counts = Counter(priority for priority, pipeline in zip(priorities, job_ids) for job_id in pipeline
                     if first_id <= job_id <= last_id)
    assert 0 < counts["low"] < counts["normal"]


def test_deep_pipeline_at_the_master_does_not_crowd_out_another_node(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node != master)
    create_job_procedure(master)
    statement = make_slow_command(20_000)
    with master.connect() as deep, follower.connect() as shallow:
        send_commands(deep, [statement] * 1000)
        (job_id,) = shallow.execute(statement).fetchone()
        outcomes = receive_outcomes(deep, 1000)
    assert {outcome.sqlstate for outcome in outcomes} == {None}
    assert job_id < int(outcomes[-1].first_value)


def test_new_connections_cannot_grow_an_excessive_backlog(start_cluster):
    node = start_cluster("--layout", "1").wait_for_master()
    create_job_procedure(node, 10_000)
    node.query(f"SELECT count(enqueue('count_rows')) FROM ({make_series(JOB_BACKLOG_LIMIT + 50_000)})")
    commit_indexes = []
    for _ in range(6):
        with node.connect() as connection:
            connection.execute(f"SELECT count(enqueue('count_rows')) FROM ({make_series(100)})")
            commit_indexes.append(int(connection.info.parameter_status("quorate.commit_index")))
    # Each job that finishes has an index.
    assert commit_indexes[-1] - commit_indexes[0] > 5 * 100


def test_low_priority_commands_and_their_jobs_commit_once_across_a_failover(start_cluster):
    cluster = start_cluster("--layout", "1,1,1")
    master = cluster.wait_for_master()
    follower = next(node for node in cluster.nodes if node != master)
    master.query("CREATE TABLE numbers (number INTEGER)")
    master.query("CREATE PROCEDURE add_number(number INTEGER) AS $$ INSERT INTO numbers VALUES (:number); $$")
    delay = f"(SELECT max(i) FROM ({make_series(20_000)}))"
    with follower.connect(options="-c quorate.priority=low") as connection:
        send_commands(connection,
                      [f"SELECT enqueue('add_number', {index}) FROM {delay}" for index in range(300)])
        cluster.control(f"kill {master.name}")
        outcomes = receive_outcomes(connection, 300)
    assert {outcome.sqlstate for outcome in outcomes} == {None}
    wait_for_jobs(follower)
    assert follower.query("SELECT count(*), count(DISTINCT number) FROM numbers") == [(300, 300)]
