"""One read_only client's message must not stop the short statements of the node's other clients.

--control makes each message 100 times smaller.
"""

import struct
import time

from common import IS_CONTROL, Cluster, Probe, encode_message, open_raw_socket, read_until_ready, run_check

DIVISOR = 100 if IS_CONTROL else 1
MAX_GAP_SECONDS = 2
NUMERIC_OID, NUMERIC_ARRAY_OID = 1700, 1231


def make_array_messages():
    """A binary NUMERIC[] parameter whose elements are all 1e1960."""
    element_count = 30_000 // DIVISOR
    array = (struct.pack("!IIIIi", 1, 0, NUMERIC_OID, element_count, 1) +
             struct.pack("!iHhHHH", 10, 1, 490, 0, 0, 1) * element_count)
    return (encode_message(b"P", b"\0SELECT 1.5 = ANY($1)\0" + struct.pack("!HI", 1, NUMERIC_ARRAY_OID)) +
            encode_message(b"B", b"\0\0" + struct.pack("!HHHi", 1, 1, 1, len(array)) + array + b"\0\0") +
            encode_message(b"S"))


def make_script_message():
    """A simple query of INSERT statements with 1,000 rows each."""
    statement = "INSERT INTO receipts VALUES " + ", ".join(["(1, 12.5, 'a')"] * 1000) + ";"
    return encode_message(b"Q", statement.encode() * (4000 // DIVISOR) + b"\0")


def check_other_clients():
    failed_names = []
    with Cluster("--layout", "1", "--no-emulation", memory_limit="4GiB") as cluster:
        admin = cluster.connect("a1")
        admin.execute("CREATE USER reader PASSWORD 'secret' ROLE read_only")
        admin.execute("CREATE TABLE receipts (account INTEGER, amount NUMERIC(12,2), note TEXT)")
        for name, messages in [("numeric_array", make_array_messages()), ("insert_script", make_script_message())]:
            connection = cluster.connect("a1", user="reader", password="secret")
            connection.execute("SET statement_timeout = '1s'")
            probes = [Probe(cluster, "a1", "SELECT 1") for _ in range(8)]
            time.sleep(2)
            raw_socket = open_raw_socket(connection)
            raw_socket.sendall(messages)
            read_until_ready(raw_socket)
            gaps_seconds = [round(probe.stop(), 1) for probe in probes]
            print(f"{name}: {len(messages)} bytes; longest wait of 8 other connections, in seconds: {gaps_seconds}")
            if max(gaps_seconds) > MAX_GAP_SECONDS:
                failed_names.append(name)
    return not failed_names, f"cases that stopped other clients for over {MAX_GAP_SECONDS} s: {failed_names}"


run_check(check_other_clients)
