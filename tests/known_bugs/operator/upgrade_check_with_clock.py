"""A CHECK that compares with the current time, and that every row satisfies, does not obstruct the upgrade.

--control compares with a constant instead.
"""
from common import IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_test

MAX_TIME = "'2999-01-01'" if IS_CONTROL else "LOCALTIMESTAMP"
CREATE_TABLE = f"""CREATE TABLE users (
  email TEXT,
  login TEXT GENERATED ALWAYS AS (lower(email)) STORED UNIQUE,
  created_at TIMESTAMP DEFAULT LOCALTIMESTAMP CHECK (created_at <= {MAX_TIME}))"""
INSERT = "INSERT INTO users (email) VALUES ('Émile@x')"


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", binary=OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, [CREATE_TABLE, INSERT])
    connection = cluster.upgrade_nodes().open_connection()
    print(*[line for line in cluster.read_log().splitlines() if "keeps" in line], sep="\n")
    cases = [("lookup by the generated column", [("Émile@x",)],
              run_query(connection, "SELECT email FROM users WHERE login = lower('Émile@x')"))]
    run_query(connection, INSERT)
    cases.append(("row count after repeating the INSERT", [("1",)], run_query(connection, "SELECT count(*) FROM users")))
    run_statements(connection, ["SET TIME ZONE 'Europe/Berlin'"])
    cases.append(("INSERT of the DEFAULT in a zone east of UTC", [("bob@x",)],
                  run_query(connection, "INSERT INTO users (email) VALUES ('bob@x') RETURNING email")))
    return compare_results(cases)


run_test(test_upgrade, needs_old_binary=True)
