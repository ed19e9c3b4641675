"""An export that exits with 0 holds the cluster's values, and `import` takes it.

--control uses lower-case ASCII text, a finite budget and amounts of at most 15 digits.
"""
import sqlite3
from decimal import Decimal

from common import IS_CONTROL, Cluster, compare_results, run_query, run_statements, run_subcommand, run_test

EMAIL, CODE, AMOUNT = ("emile@x", "other-1", "1.5") if IS_CONTROL else ("Émile@x", "TAX-1", "1.000000000000000001")
SCHEMA = [
    """CREATE TABLE accounts (id INTEGER PRIMARY KEY, email TEXT, code TEXT,
         login TEXT GENERATED ALWAYS AS (lower(email)) STORED,
         kind TEXT GENERATED ALWAYS AS (CASE WHEN code LIKE 'tax-%' THEN 'tax' ELSE 'other' END) STORED)""",
    f"INSERT INTO accounts (id, email, code) VALUES (1, '{EMAIL}', '{CODE}')",
    "CREATE VIEW tax_accounts AS SELECT email FROM accounts WHERE code LIKE 'tax-%'",
    "CREATE TABLE budgets (max_amount REAL)",
    f"INSERT INTO budgets VALUES ({5 if IS_CONTROL else 'NULL'})",
    "CREATE VIEW open_budgets AS SELECT 'open' AS state FROM budgets WHERE coalesce(max_amount, 'Infinity') > 1",
    "CREATE TABLE transfers (amount NUMERIC(38,18))",
    f"INSERT INTO transfers VALUES ({AMOUNT}), (2)",
    "CREATE VIEW balance AS SELECT sum(amount) AS total FROM transfers",
]
QUERIES = {"stored column with lower": "SELECT login FROM accounts",
           "stored column with LIKE": "SELECT kind FROM accounts",
           "view with LIKE": "SELECT email FROM tax_accounts",
           "view with 'Infinity'": "SELECT state FROM open_budgets"}


def test_export(directory):
    cluster = Cluster(directory / "cluster").start_nodes()
    connection = cluster.open_connection()
    run_statements(connection, SCHEMA)
    path = directory / "export.sqlite"
    print(run_subcommand("export", "--config", cluster.config_path, "--output", path).stderr, end="")
    exported = sqlite3.connect(path)
    cases = [(name, run_query(connection, query), exported.execute(query).fetchall())
             for name, query in QUERIES.items()]
    query = "SELECT total FROM balance"
    cases.append(("NUMERIC of a view that became a table", Decimal(run_query(connection, query)[0][0]),
                  Decimal(str(exported.execute(query).fetchone()[0]))))
    result = run_subcommand("import", "--input", path, "--output", directory / "backup", check=False)
    print(result.stderr.splitlines()[-1])
    return compare_results(cases + [("exit code of import", 0, result.returncode)])


run_test(test_export)
