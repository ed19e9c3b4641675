"""A connection that logs in while its user is being replaced must not become the new user.

A read_only user keeps logging in at the master while one command drops it and creates the name again, with another
password and the role admin. --control ends the logins a second before that command.
"""

import threading
import time

import psycopg

from common import IS_CONTROL, Cluster, run_check, try_execute

THREAD_COUNT = 8
ROUND_COUNT = 5


def repeat_login(cluster, node_name, user, connections, stop_event):
    while not stop_event.is_set() and len(connections) < 500:
        try:
            connections.append(cluster.connect(node_name, user=user, password="old"))
        except psycopg.OperationalError:
            return


def count_surviving_connections(cluster, user):
    master = cluster.find_master()
    admin = cluster.connect(master)
    admin.execute(f"CREATE USER {user} PASSWORD 'old' ROLE read_only")
    connections = []
    stop_event = threading.Event()
    threads = [threading.Thread(target=repeat_login, args=(cluster, master, user, connections, stop_event))
               for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(0.3)
    if IS_CONTROL:
        stop_event.set()
        time.sleep(1)
    admin.execute(f"DROP USER {user}; CREATE USER {user} PASSWORD 'new' ROLE admin")
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(3)  # Every node applies the change.
    surviving_count = sum(try_execute(connection, f"CREATE TABLE {user}_{index} (value INTEGER)")[0] is None
                          for index, connection in enumerate(connections))
    print(f"{user}: {surviving_count} of {len(connections)} connections with the old password created a table")
    for connection in connections:
        connection.close()
    return surviving_count


def check_replaced_users():
    with Cluster("--preferred-master-site", "a") as cluster:
        counts = [count_surviving_connections(cluster, f"user{index}") for index in range(ROUND_COUNT)]
    return not any(counts), f"connections of the dropped user that act as the new one, in each round: {counts}"


run_check(check_replaced_users)
