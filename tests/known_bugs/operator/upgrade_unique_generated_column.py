"""If keys of a UNIQUE generated column become equal, lookups after the upgrade still agree with the rows.

--control omits the row whose key becomes equal to another's.
"""
from common import (IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_subcommand,
                    run_test)

KINDS = ("VIRTUAL", "STORED")


def test_upgrade(directory):
    cluster = Cluster(directory / "cluster", binary=OLD_BINARY).start_nodes()
    rows = "('Émile@x'), ('Ölaf@x')" + ("" if IS_CONTROL else ", ('émile@x')")
    with cluster.open_connection() as connection:
        for kind in KINDS:
            run_statements(connection, [
                f"CREATE TABLE users_{kind} (email TEXT, login TEXT GENERATED ALWAYS AS (lower(email)) {kind} UNIQUE)",
                f"INSERT INTO users_{kind} (email) VALUES {rows}"])
    connection = cluster.upgrade_nodes().open_connection()
    verification = run_subcommand("verify", "--config", cluster.config_path, "--scratch-dir", directory, check=False)
    print(verification.stdout.splitlines()[-1])
    cases = [("exit code of verify", 0, verification.returncode)]
    for kind in KINDS:
        cases.append((f"{kind}: lookup of a row whose key is distinct", [("Ölaf@x",)],
                      run_query(connection, f"SELECT email FROM users_{kind} WHERE login = lower('Ölaf@x')")))
        run_query(connection, f"INSERT INTO users_{kind} (email) VALUES ('Ölaf@x')")
        cases.append((f"{kind}: row count after inserting that row again", [("1",)],
                      run_query(connection, f"SELECT count(*) FROM users_{kind} WHERE email = 'Ölaf@x'")))
    return compare_results(cases)


run_test(test_upgrade, needs_old_binary=True)
