"""A recursive query that multiplies an integer by a decimal keeps its rows, or gives an error.

--control starts the recursion from a decimal instead of an integer.
"""
import sqlite3

from common import (IS_CONTROL, OLD_BINARY, Cluster, compare_results, run_query, run_statements, run_subcommand,
                    run_test)

CREATE_VIEW = f"""CREATE VIEW growth AS WITH RECURSIVE years (number, balance) AS (
  SELECT 1, {"100.0" if IS_CONTROL else "100"} UNION ALL SELECT number + 1, balance * 1.5 FROM years WHERE balance < 1000)
SELECT number, balance FROM years"""
QUERY = f"""WITH RECURSIVE years (balance) AS (
  SELECT ifnull(cents, {"0.0" if IS_CONTROL else "0"}) FROM accounts
  UNION ALL SELECT balance * 1.5 FROM years WHERE balance < 1000) SELECT count(*) FROM years"""
EXPECTED = [("7",)]


def count_rows(cluster, query="SELECT count(*) FROM growth"):
    result = run_query(cluster.open_connection(), query)
    return EXPECTED if isinstance(result, str) else result


def test_view(directory):
    cluster = Cluster(directory / "upgraded", binary=OLD_BINARY).start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, [CREATE_VIEW])
    cases = [("row count under 279b3df", EXPECTED, count_rows(cluster)),
             ("row count after the upgrade", EXPECTED, count_rows(cluster.upgrade_nodes()))]
    run_statements(cluster.open_connection(), ["CREATE TABLE accounts (cents INTEGER)", "INSERT INTO accounts VALUES (100)"])
    cases.append(("row count of a new query with ifnull", EXPECTED, count_rows(cluster, QUERY)))
    sqlite3.connect(directory / "app.sqlite").executescript(CREATE_VIEW)
    if run_subcommand("import", "--input", directory / "app.sqlite", "--output", directory / "backup",
                      check=False).returncode == 0:
        imported = Cluster(directory / "imported").restore_nodes(directory / "backup").start_nodes()
        cases.append(("row count after an import", EXPECTED, count_rows(imported)))
    return compare_results(cases)


run_test(test_view, needs_old_binary=True)
