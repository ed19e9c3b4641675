"""A node goes on if the kernel refuses a thread or io_uring_enter."""

from concurrent.futures import ThreadPoolExecutor

from support.disk_faults import DiskFaults
from support.sql import make_series
from support.system_calls import disable_ring_submission
from support.waiting import wait_until


def start_faulty_node(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    faults = DiskFaults(tmp_path / "faults")
    deployment.start_node(node, env=faults.environment)
    wait_until(node.is_healthy, "a1 serves")
    return node, faults


def test_large_temporary_file_closes_without_a_new_thread(deploy, tmp_path):
    node, faults = start_faulty_node(deploy, tmp_path)
    with node.connect() as client:
        client.execute("BEGIN")
        client.execute("DECLARE pages SCROLL CURSOR FOR "
                       f"SELECT repeat('x', 100000) FROM ({make_series(120)}) s")
        client.execute("FETCH ALL FROM pages")
        with faults.refuse_threads():
            client.execute("CLOSE pages")
            client.execute("COMMIT")
            wait_until(lambda: faults.has_injected("thread"), "a thread was refused")
            assert client.execute("SELECT 1").fetchall() == [(1,)]


def test_pool_that_cannot_grow_uses_its_workers(deploy, tmp_path):
    node, faults = start_faulty_node(deploy, tmp_path)
    clients = [node.connect() for _ in range(20)]
    with faults.refuse_threads(), ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(lambda client: client.execute("SELECT pg_sleep(0.2)"), clients))
    assert faults.has_injected("thread")
    for client in clients:
        with client:
            assert client.execute("SELECT 1").fetchall() == [(1,)]


def test_cold_scan_ends_if_only_the_setup_of_a_ring_is_allowed(deploy):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query(f"CREATE TABLE notes AS SELECT i, repeat('x', 3000) AS body FROM ({make_series(2000)}) s")
    deployment.stop_node(node)
    (node.data_directory / "state/pages/hot_pages").unlink(missing_ok=True)
    deployment.start_node(node, preexec_fn=disable_ring_submission)
    wait_until(node.is_healthy, "a1 serves")
    assert node.query("SELECT count(*) FROM notes") == [(2000,)]
