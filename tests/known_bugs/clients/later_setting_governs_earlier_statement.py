"""A statement runs with the settings at the end of its query or batch, not with those before it."""

from common import IS_CONTROL, SYNC, Cluster, RawClient, make_execution, run_check

READ = "SELECT balance FROM accounts"
SLOW_QUERY = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000000) SELECT count(*) FROM n"
SESSION = "SET quorate.read_consistency = session"
LINEARIZABLE = "SET quorate.read_consistency = linearizable"


def run_statements(client, preparation, statements, is_extended):
    """Returns the rows and errors. With --control, each statement has a round trip of its own."""
    client.run_query(preparation)
    if IS_CONTROL:
        replies = [reply for statement in statements for reply in client.run_query(statement)]
    elif is_extended:
        client.send_bytes(b"".join(map(make_execution, statements)) + SYNC)
        replies = client.read_replies()
    else:
        replies = client.run_query("; ".join(statements))
    return [reply for reply in replies if reply[0] in "DE"]


def check_cases():
    violations = []
    with Cluster() as cluster, cluster.connect_node("a1") as writer:
        writer.execute("CREATE TABLE accounts (balance INTEGER); INSERT INTO accounts VALUES (0)")
        clients = {name: RawClient(cluster.get_connection_string(name)) for name in ("a1", "c1")}
        clients["c1"].run_query(READ)
        cluster.run_control("isolate c")  # Otherwise c1 lags by only 30 ms.
        writer.execute("UPDATE accounts SET balance = 1")
        index = writer.info.parameter_status("quorate.commit_index")
        current_or_refused = [["D 1"], ["E 57P03"]]
        cases = [
            ("c1", SESSION, [f"SET quorate.min_commit_index = {index}", READ, "RESET quorate.min_commit_index"],
             False, current_or_refused),
            ("c1", SESSION, [LINEARIZABLE, READ, SESSION], True, current_or_refused),
            ("c1", LINEARIZABLE, [READ, SESSION], False, current_or_refused),
            # The form of the example under "Schema changes" in docs/sql.md.
            ("a1", "SET statement_timeout = '200ms'",
             ["SET statement_timeout = '20min'", f"CREATE TABLE totals AS {SLOW_QUERY}",
              "SET statement_timeout = '200ms'"], False, [[]]),
            ("a1", LINEARIZABLE, ["SET statement_timeout = '100ms'", f"INSERT INTO accounts {SLOW_QUERY}",
                                  "RESET statement_timeout"], False, [["E 57014"], ["E 40003"]]),
        ]
        for case_index, (node_name, preparation, statements, is_extended, expected) in enumerate(cases):
            actual = run_statements(clients[node_name], preparation, statements, is_extended)
            print(f"{'; '.join(statement[:45] for statement in statements)}: {actual}, expected one of {expected}")
            if actual not in expected:
                violations.append(f"case {case_index} gave {actual}")
    return violations


run_check(check_cases)
