"""Known issues of sequences and jobs that need concurrent clients."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.outcomes import get_outcome, receive_sqlstate, send_query

pytestmark = pytest.mark.known_bug
fails_always = pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
fails_in_a_race = pytest.mark.xfail(reason="known issue", strict=False)
INSERT = "INSERT INTO receipts DEFAULT VALUES RETURNING id"


@pytest.fixture
def three_nodes(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--preferred-master-site", "a", needs_emulation=True)
    cluster.wait_for_master_in("a")
    return cluster


@pytest.fixture
def clients(deploy):
    deployment = deploy()
    deployment.start_nodes()
    [node] = deployment.nodes
    with contextlib.closing(node.connect()) as client, contextlib.closing(node.connect()) as other:
        yield client, other


@contextlib.contextmanager
def repeat_statements(nodes, statements):
    """Runs statements in a loop, on one connection for each of nodes, until the block ends."""
    is_stopped = threading.Event()

    def run_loop(node):
        with contextlib.closing(node.connect()) as connection:
            while not is_stopped.is_set():
                for statement in statements:
                    get_outcome(connection, statement)

    with ThreadPoolExecutor(len(nodes)) as executor:
        results = executor.map(run_loop, nodes)
        try:
            yield
        finally:
            is_stopped.set()
        list(results)


@fails_in_a_race
def test_reservation_in_a_block_has_no_key_of_another_client(three_nodes):
    master, _, far_node = three_nodes.nodes
    master.query("CREATE TABLE receipts (id SERIAL PRIMARY KEY)")
    reserved_keys = set()
    with repeat_statements([master], [INSERT]), far_node.connect() as client:
        for _ in range(5):
            client.execute("BEGIN")
            rows = get_outcome(client, "SELECT setval('receipts_id_seq', nextval('receipts_id_seq') + 49)")
            if get_outcome(client, "COMMIT") == [] and rows != "40001":
                reserved_keys.update(range(rows[0][0] - 49, rows[0][0] + 1))
    assert not reserved_keys & {key for key, in master.query("SELECT id FROM receipts")}


@fails_in_a_race
def test_setval_of_a_block_that_has_lost_its_lock_has_no_effect(three_nodes):
    master, _, far_node = three_nodes.nodes
    master.query("CREATE SEQUENCE numbers")
    with contextlib.closing(far_node.connect()) as former_holder, master.connect() as holder:
        former_holder.execute("BEGIN")
        former_holder.execute("SELECT pg_advisory_xact_lock(1)")
        three_nodes.control("isolate c1")
        send_query(former_holder, "SELECT setval('numbers', 5)")
        holder.execute("SELECT pg_advisory_lock(1)")
        [(last_value,)] = holder.execute("SELECT max(nextval('numbers')) FROM generate_series(1, 100)")
        three_nodes.control("heal")
        receive_sqlstate(former_holder, 20)
        assert holder.execute("SELECT nextval('numbers')").fetchone()[0] > last_value


@fails_always
def test_open_block_draws_no_value_that_another_client_has_reserved(clients):
    client, other = clients
    other.execute("CREATE SEQUENCE numbers; CREATE TABLE invoices (id INTEGER)")
    client.execute("BEGIN")
    client.execute("SELECT count(*) FROM invoices")
    [(last_value,)] = other.execute("SELECT setval('numbers', nextval('numbers') + 49)")
    outcome = get_outcome(client, "SELECT nextval('numbers')")
    assert outcome == "40001" or outcome[0][0] > last_value


@fails_always
@pytest.mark.parametrize("name, concurrent_statement", [
    ("fuel", "SELECT setval('tags_id_seq', 2000)"), ("travel", "DELETE FROM tags WHERE name = 'travel'")])
def test_currval_after_a_commit_is_the_stored_key(clients, name, concurrent_statement):
    client, other = clients
    client.execute("""CREATE TABLE tags (id SERIAL PRIMARY KEY, name TEXT UNIQUE);
                      CREATE PROCEDURE add_tag(new_name TEXT) AS $$ INSERT INTO tags (name) SELECT :new_name
                        WHERE NOT EXISTS (SELECT 1 FROM tags WHERE name = :new_name) $$""")
    client.execute("INSERT INTO tags (name) VALUES ('travel'), ('rent')")
    client.execute("BEGIN")
    client.execute(f"CALL add_tag('{name}')")
    other.execute(concurrent_statement)
    if get_outcome(client, "COMMIT") != "40001":
        stored_key = get_outcome(client, "SELECT id FROM tags WHERE name = %s", name)
        assert get_outcome(client, "SELECT currval('tags_id_seq')") in (stored_key, "55000")


@fails_in_a_race
@pytest.mark.parametrize("is_read_in_block", [True, False], ids=["queried_key", "committed_key"])
def test_new_key_exceeds_the_earlier_ones_beside_concurrent_blocks(three_nodes, is_read_in_block):
    master, follower, _ = three_nodes.nodes
    master.query("""CREATE SEQUENCE numbers;
                    CREATE TABLE receipts (id BIGINT PRIMARY KEY DEFAULT nextval('numbers'))""")
    with repeat_statements([master, follower] * 3, ["BEGIN", INSERT, "COMMIT"]):
        with contextlib.closing(follower.connect()) as client, follower.connect() as other:
            for _ in range(100):
                client.execute("BEGIN")
                reader = client if is_read_in_block else other
                [(max_key,)] = reader.execute("SELECT coalesce(max(id), 0) FROM receipts")
                outcome = get_outcome(client, INSERT)
                client.execute("ROLLBACK")
                assert outcome == "40001" or outcome[0][0] > max_key


@fails_in_a_race
def test_blocks_that_update_one_row_draw_keys_in_their_commit_order(clients):
    client, _ = clients
    client.execute("""CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER);
                      CREATE TABLE ledger (id BIGSERIAL PRIMARY KEY, balance INTEGER);
                      INSERT INTO accounts VALUES (1, 0)""")
    for connection, cents in zip(clients, (100, 5)):  # The second outlasts the first one's implicit lock.
        connection.execute("BEGIN")
        connection.execute(f"UPDATE accounts SET balance = balance + {cents} WHERE id = 1")
        connection.execute("INSERT INTO ledger (balance) SELECT balance FROM accounts WHERE id = 1")
        time.sleep(0.1)
    for connection in reversed(clients):
        get_outcome(connection, "COMMIT")
    assert (get_outcome(client, "SELECT balance FROM ledger ORDER BY id DESC LIMIT 1")
            == get_outcome(client, "SELECT balance FROM accounts"))


@fails_in_a_race  # A unique job starts a second after it is queued.
@pytest.mark.parametrize("statement", ["SELECT enqueue_unique('rebuild')::text", "CALL upload()"])
def test_equal_job_of_another_client_is_no_conflict(clients, statement):
    client, other = clients
    other.execute("""CREATE PROCEDURE rebuild() AS $$ SELECT 1 $$; CREATE PROCEDURE send() AS $$ SELECT 1 $$;
                     CREATE PROCEDURE upload() AS $$
                       SELECT enqueue_unique('rebuild'); SELECT enqueue('send') $$""")
    client.execute("BEGIN")
    client.execute(statement)
    other.execute("SELECT enqueue_unique('rebuild')")
    assert get_outcome(client, "COMMIT") == []
