"""After DROP USER a connection's statements fail, and never run as a later user of the same name.

--control sends each connection's first statement after the user has been replaced, instead of before.
"""

import time

from common import (IS_CONTROL, Cluster, encode_execution, encode_message, open_raw_socket, read_until_ready,
                    run_check, try_execute)


def replace_user(admin, name, role, send_first_statement):
    if not IS_CONTROL:
        send_first_statement()
        time.sleep(1)
    admin.execute(f"DROP USER {name}")
    admin.execute(f"CREATE USER {name} PASSWORD 'another password' ROLE {role}")
    time.sleep(2)  # Every node applies the change.
    if IS_CONTROL:
        send_first_statement()


def check_dropped_users():
    violations = []
    with Cluster() as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE TABLE receipts (id SERIAL PRIMARY KEY, note TEXT)")
        admin.execute("CREATE USER writer PASSWORD 'first' ROLE read_write")
        admin.execute("CREATE USER reader PASSWORD 'first' ROLE read_only")

        writer = cluster.connect("b1", user="writer", password="first", autocommit=False)
        replace_user(admin, "writer", "read_write",
                     lambda: try_execute(writer, "INSERT INTO receipts (note) VALUES ('from the dropped user')"))
        print("COMMIT of the dropped read_write user:", try_execute(writer, "COMMIT"))
        if admin.execute("SELECT count(*) FROM receipts").fetchone()[0]:
            violations.append("a dropped user committed a block")

        reader = cluster.connect("b1", user="reader", password="first")
        raw_socket = open_raw_socket(reader)
        replace_user(admin, "reader", "admin",
                     lambda: raw_socket.sendall(encode_execution("CREATE USER extra PASSWORD 'extra' ROLE admin")))
        raw_socket.sendall(encode_message(b"S"))
        print("Sync of the dropped read_only user:", read_until_ready(raw_socket))
        if try_execute(admin, "DROP USER extra")[0] is None:
            violations.append("a dropped read_only user created a user with the role admin")
    return not violations, "; ".join(violations) or "the statements of both dropped users had no effect"


run_check(check_dropped_users)
