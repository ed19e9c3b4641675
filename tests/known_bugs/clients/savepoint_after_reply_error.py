"""After an error in rendering a reply, a SAVEPOINT or RELEASE that the client saw skipped has run."""

from common import IS_CONTROL, Cluster, RawClient, run_check

# 36 MB of bytea is 72 MB as text, which exceeds the reply limit of a node with a memory_limit of 512 MiB.
FAILING_QUERY = "SELECT 1 / 0" if IS_CONTROL else "SELECT image FROM scans"
# The name, the simple queries, and the rows that PostgreSQL 18 keeps when FAILING_QUERY fails.
CASES = [
    ("COMMIT loses a write", ["BEGIN", "SAVEPOINT s", "INSERT INTO items VALUES (1)", "SAVEPOINT s",
                              f"{FAILING_QUERY}; RELEASE s", "ROLLBACK TO s", "COMMIT"], [(1,)]),
    ("ROLLBACK TO keeps a write", ["BEGIN", "SAVEPOINT s", "INSERT INTO items VALUES (1)",
                                   f"{FAILING_QUERY}; SAVEPOINT s", "ROLLBACK TO s", "COMMIT"], []),
]


def check_cases():
    violations = []
    with Cluster() as cluster:
        cluster.run_query("a1", "CREATE TABLE items (value INTEGER); CREATE TABLE scans (image BYTEA)")
        for _ in range(36):
            cluster.run_query("a1", "INSERT INTO scans VALUES (zeroblob(1000000))")
        for name, queries, expected in CASES:
            cluster.run_query("a1", "DELETE FROM items")
            client = RawClient(cluster.get_connection_string("b1"))
            for query in queries:
                replies = client.run_query(query)
                print(f"  {query}: {[reply[:20] for reply in replies[-3:]]}")
                if FAILING_QUERY in query and replies[-1] != "Z E":
                    expected = [(1,)] if "RELEASE" not in query else []
            actual = cluster.run_query("a1", "SELECT * FROM items")
            if replies[0] != "C COMMIT":
                expected = []
            print(f"{name}: rows {actual}, expected {expected}")
            if actual != expected:
                violations.append(name)
    return violations


run_check(check_cases)
