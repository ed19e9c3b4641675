"""The rewritten form of a write reports or reads other rows than the statement does.

The expected values are PostgreSQL 18's.
"""

from common import IS_CONTROL, Case, Trigger, report_case, run_cases, run_main, run_statement

DRAFTS = [
    "CREATE TABLE @drafts (id INT PRIMARY KEY, parent_id INT REFERENCES @drafts ON DELETE CASCADE, size INT)",
    "INSERT INTO @drafts VALUES (1, NULL, 1), (2, NULL, 2), (3, NULL, 3)",
]


def make_trigger(statement):
    """The common table has the name of the written table. In the control it has another name."""
    return Trigger(statement.format("@drafts"), statement.format("selected"))


CASES = [
    Case("delete_reports_0_rows_but_deletes_2", [
        *DRAFTS,
        make_trigger("WITH {0} AS (SELECT * FROM @drafts ORDER BY id DESC LIMIT 1) "
                     "DELETE FROM @drafts WHERE id NOT IN (SELECT id FROM {0})")], "DELETE 2"),
    Case("upsert_subquery_sees_own_changes", [
        *DRAFTS,
        make_trigger("CREATE VIEW @roots AS WITH {0} AS (SELECT * FROM @drafts WHERE parent_id IS NULL) "
                     "SELECT * FROM {0}"),
        Trigger(*["INSERT INTO @drafts (id) VALUES (2), (3) ON CONFLICT (id) "
                  "DO UPDATE SET size = (SELECT sum(size) + 10 FROM @roots WHERE @roots.id < excluded.id)"] * 2),
        "SELECT size FROM @drafts ORDER BY id"], "1;11;13"),
    Case("upsert_loses_reference_to_own_update_action", [
        "CREATE TABLE @nodes (id INT PRIMARY KEY, code INT UNIQUE, parent_id INT REFERENCES @nodes "
        + ("" if IS_CONTROL else "ON UPDATE SET NULL") + ")",
        "INSERT INTO @nodes VALUES (1, 1, NULL), (2, 2, 1)",
        Trigger(*["INSERT INTO @nodes (id, code) VALUES (11, 1), (12, 2) ON CONFLICT (code) "
                  "DO UPDATE SET id = excluded.id, parent_id = @nodes.parent_id + 10"] * 2),
        "SELECT id, parent_id FROM @nodes ORDER BY id"], "11|NULL;12|11"),
]


def check_writes(cluster):
    failures = run_cases(cluster, CASES)
    connection = cluster.connect()
    reference = "" if IS_CONTROL else "REFERENCES tickets ON DELETE CASCADE"
    connection.execute(f"""
        CREATE TABLE tickets (id INT PRIMARY KEY, parent_id INT {reference});
        INSERT INTO tickets (id)
          WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100) SELECT n FROM numbers;
        CREATE VIEW drawn AS SELECT id FROM tickets ORDER BY random() LIMIT 10""")
    returned = run_statement(connection, "DELETE FROM tickets WHERE id IN (SELECT id FROM drawn) RETURNING id")
    remaining_ids = set(run_statement(connection, "SELECT id FROM tickets").split(";")) & set(returned.split(";"))
    report_case(failures, "delete_returns_rows_that_remain", f"{len(remaining_ids)} returned rows still in the table",
                not remaining_ids, "0, or an error")
    return failures


if __name__ == "__main__":
    run_main(check_writes)
