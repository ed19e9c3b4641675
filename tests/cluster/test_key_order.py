"""The order of serial keys, although blocks draw them from their node's cache."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors

from support.waiting import wait_until

LOCK_WAIT_TIMEOUT_S = 1


@pytest.fixture
def ledger(connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (id BIGSERIAL PRIMARY KEY, balance BIGINT)")
    connection.execute(f"INSERT INTO {unique_name} (balance) VALUES (0)")
    return unique_name


def insert_row(connection, ledger, is_in_block):
    with connection.transaction() if is_in_block else contextlib.nullcontext():
        return connection.execute(f"INSERT INTO {ledger} (balance) VALUES (0) RETURNING id").fetchone()[0]


def test_alternating_blocks_and_statements_get_consecutive_keys(connection, ledger):
    keys = [insert_row(connection, ledger, is_in_block=index % 2 == 0) for index in range(12)]
    assert keys == sorted(keys)
    assert keys[4:] == list(range(keys[4], keys[4] + 8))  # The first two ranges are larger than their use.


def test_statement_that_runs_again_for_a_lock_keeps_its_keys(cluster, ledger, unique_name):
    """The other connection's write makes the lock of the updated row need a newer snapshot."""
    with cluster.nodes[-1].connect() as connection, cluster.nodes[0].connect() as other:
        connection.execute(f"CREATE TABLE {unique_name}_lines (id SERIAL PRIMARY KEY, cents INT)")
        with connection.transaction():
            connection.execute(f"UPDATE {ledger} SET balance = 1 WHERE id = 1")
            with other.transaction():
                other.execute(f"SELECT 1 FROM {ledger} WHERE id = 1 FOR UPDATE")
                other.execute(f"UPDATE {ledger} SET balance = 2 WHERE id = 1")
            keys = connection.execute(f"INSERT INTO {unique_name}_lines (cents) VALUES (1), (2) RETURNING id")
            assert keys.fetchall() == [(1,), (2,)]


def test_successive_blocks_at_different_nodes_get_rising_keys(cluster, ledger):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(node.connect()) for node in cluster.nodes[::2]]
        keys = [insert_row(connection, ledger, is_in_block=True) for connection in connections * 4]
    assert keys == sorted(keys)


def test_concurrent_connections_each_get_rising_keys_without_conflicts(cluster, ledger):
    def insert_rows(node):
        with node.connect() as connection:
            return [insert_row(connection, ledger, is_in_block=index % 5 != 4) for index in range(30)]

    with ThreadPoolExecutor(12) as pool:
        keys_by_connection = list(pool.map(insert_rows, cluster.nodes[::2] * 4))
    assert all(keys == sorted(keys) for keys in keys_by_connection)
    assert len(set(itertools.chain(*keys_by_connection))) == 12 * 30


def test_key_exceeds_the_rows_that_its_block_has_read(cluster, connection, ledger):
    def deposit(node):
        with node.connect() as client:
            for _ in range(8):
                while not try_deposit(client):
                    pass

    def try_deposit(client):
        with contextlib.suppress(errors.SerializationFailure):
            with client.transaction():
                cursor = client.execute(f"SELECT balance FROM {ledger} ORDER BY id DESC LIMIT 1")
                balance = cursor.fetchone()[0]
                client.execute(f"INSERT INTO {ledger} (balance) VALUES (%s)", [balance + 1])
            return True
        return False

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(deposit, cluster.nodes[:2] * 3))
    balances = connection.execute(f"SELECT balance FROM {ledger} ORDER BY id").fetchall()
    assert balances == [(balance,) for balance in range(6 * 8 + 1)]


@pytest.mark.parametrize("lock_statement", ["SELECT 1 FROM {0} WHERE id = {1} FOR UPDATE",
                                            "SELECT pg_advisory_xact_lock(hashtext('{0}'), {1})",
                                            "SET LOCAL app.account = {1}"])
def test_key_exceeds_those_of_the_earlier_holders_of_a_lock(cluster, connection, ledger, lock_statement):
    accounts = f"{ledger}_accounts"
    connection.execute(f"CREATE TABLE {accounts} (id INT PRIMARY KEY, balance INT)")
    connection.execute(f"INSERT INTO {accounts} VALUES (0, 0), (1, 0), (2, 0)")

    def deposit(node, account):
        with node.connect() as client:
            return [deposit_once(client, account) for _ in range(15)]

    def deposit_once(client, account):
        with client.transaction():
            client.execute(lock_statement.format(accounts, account))
            update = f"UPDATE {accounts} SET balance = balance + 1 WHERE id = {account} RETURNING balance"
            balance = client.execute(update).fetchone()[0]
            return account, balance, insert_row(client, ledger, is_in_block=False)

    with ThreadPoolExecutor(6) as pool:
        deposits = sorted(itertools.chain(*pool.map(deposit, cluster.nodes[:2] * 3, [0, 0, 1, 1, 2, 2])))
    keys = [(account, key) for account, _, key in deposits]
    assert keys == sorted(keys)


INCREMENT = "UPDATE {0} SET balance = balance + 1"
COPY_BALANCE = "INSERT INTO {1} (balance) SELECT balance FROM {0}"


@pytest.mark.parametrize("definition, statements", [
    ("", [INCREMENT, COPY_BALANCE]),
    ("", ["SELECT 1", INCREMENT, COPY_BALANCE]),
    ("", [f"{INCREMENT}; {COPY_BALANCE}"]),
    ("", ["INSERT INTO {0} VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = {0}.balance + 1",
          "SAVEPOINT s", COPY_BALANCE]),
    (f"CREATE TRIGGER {{0}} AFTER UPDATE ON {{0}} BEGIN {COPY_BALANCE}; END", [INCREMENT]),
    (f"CREATE PROCEDURE {{0}}() AS $$ {INCREMENT}; {COPY_BALANCE} $$", ["CALL {0}()"])])
def test_blocks_that_update_one_row_get_keys_in_commit_order(cluster, connection, ledger, definition,
                                                             statements):
    def deposit(node):
        with node.connect() as client:
            for _ in range(10):
                with client.transaction():
                    for statement in statements:
                        client.execute(statement.format(account, ledger))

    account = f"{ledger}_account"
    connection.execute(f"CREATE TABLE {account} (id INT PRIMARY KEY, balance INT)")
    connection.execute(f"INSERT INTO {account} VALUES (1, 0); {definition.format(account, ledger)}")
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(deposit, cluster.nodes[:2] * 3))
    balances = connection.execute(f"SELECT balance FROM {ledger} ORDER BY id").fetchall()
    assert balances == [(balance,) for balance in range(61)]


@pytest.mark.parametrize("command", [f"{INCREMENT}; {COPY_BALANCE}", "CALL {0}()"])
def test_command_waits_for_the_block_that_has_updated_its_row(cluster, connection, ledger, command):
    account = f"{ledger}_account"
    deposit = f"{INCREMENT}; {COPY_BALANCE}".format(account, ledger)
    connection.execute(f"""CREATE TABLE {account} AS SELECT 0 AS balance;
                           CREATE PROCEDURE {account}() AS $$ {deposit} $$""")
    master = cluster.wait_for_master()

    def try_deposit_twice():
        """Returns false if the block has held its lock for so long that the command need not wait."""
        connection.execute(f"DELETE FROM {ledger}; UPDATE {account} SET balance = 0")
        started_at = time.monotonic()
        with ThreadPoolExecutor() as pool, connection.transaction():
            connection.execute(deposit)
            outcome = pool.submit(cluster.nodes[0].query, command.format(account, ledger))
            wait_until(lambda: outcome.done() or master.get_metric("quorate_lock_waiters") == 1, "it waits")
        outcome.result()
        return time.monotonic() - started_at < LOCK_WAIT_TIMEOUT_S

    wait_until(try_deposit_twice, "a block has ended within the timeout")
    assert connection.execute(f"SELECT balance FROM {ledger} ORDER BY id").fetchall() == [(1,), (2,)]


def test_commands_and_blocks_that_update_one_row_get_keys_in_commit_order(cluster, connection, ledger):
    def deposit(node, is_in_block):
        """Returns the longest time for which it may have held the lock."""
        durations = []
        with node.connect() as client:
            for _ in range(15):
                started_at = time.monotonic()
                with client.transaction() if is_in_block else contextlib.nullcontext():
                    client.execute(f"{INCREMENT}; {COPY_BALANCE}".format(account, ledger))
                durations.append(time.monotonic() - started_at)
        return max(durations)

    def try_deposits():
        connection.execute(f"DELETE FROM {ledger}; UPDATE {account} SET balance = 0")
        with ThreadPoolExecutor(4) as pool:
            durations = pool.map(deposit, cluster.nodes[:2] * 2, [True, True, False, False])
            return max(durations) < LOCK_WAIT_TIMEOUT_S

    account = f"{ledger}_account"
    connection.execute(f"CREATE TABLE {account} AS SELECT 0 AS balance")
    wait_until(try_deposits, "all blocks have ended within the timeout")
    balances = connection.execute(f"SELECT balance FROM {ledger} ORDER BY id").fetchall()
    assert balances == [(balance,) for balance in range(1, 61)]


def test_concurrent_inserts_do_not_exhaust_a_small_sequence(cluster, connection, unique_name):
    def copy_rows(_):
        with cluster.nodes[0].connect() as client:
            for _ in range(3):
                with client.cursor().copy(f"COPY {unique_name} (name) FROM STDIN") as copy:
                    copy.write("a\n" * 1000)

    connection.execute(f"CREATE TABLE {unique_name} (id SMALLSERIAL PRIMARY KEY, name TEXT)")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(copy_rows, range(8)))
    assert connection.execute(f"SELECT count(*), max(id) FROM {unique_name}").fetchone() == (24_000, 24_000)
