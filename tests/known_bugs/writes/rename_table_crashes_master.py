"""Renaming a table whose name is also that of a built-in virtual table crashes the master."""

from common import IS_CONTROL, report_case, run_main, run_statement, wait_for_jobs


def count_crashes(cluster):
    crash_count = 0
    for node in cluster.description["nodes"]:
        with open(node["log_file"], errors="replace") as log:
            crash_count += sum("fails: the command crashed its executor" in line for line in log)
    return crash_count


def check_renames(cluster):
    failures = []
    connection = cluster.connect(5)
    table_name = "document_tree" if IS_CONTROL else "json_tree"
    outcome = run_statement(connection, f"CREATE TABLE {table_name} (id INT, document JSONB)")
    if not outcome.startswith("ERROR"):
        outcome = run_statement(connection, f"ALTER TABLE {table_name} RENAME TO documents")
    cluster.run_control("wait all")
    crash_count = count_crashes(cluster)
    report_case(failures, "rename_json_tree", f"{outcome}, and {crash_count} crashes",
                crash_count == 0 and not outcome.startswith(("ERROR XX", "ERROR none")), "no crash")

    # CREATE TABLE refuses the name quorate_jobs, but RENAME TO does not.
    connection = cluster.connect(5)
    connection.execute("CREATE TABLE tasks (id INT, state TEXT); CREATE PROCEDURE send() AS $$ SELECT fail('outage') $$")
    connection.execute("SELECT enqueue('send')")
    wait_for_jobs(connection)
    run_statement(connection, f"ALTER TABLE tasks RENAME TO {'old_tasks' if IS_CONTROL else 'quorate_jobs'}")
    failed_job_count = run_statement(connection, "SELECT count(*) FROM quorate_jobs WHERE state = 'failed'")
    report_case(failures, "rename_to_quorate_jobs", f"{failed_job_count} failed jobs listed", failed_job_count == "1", "1")
    return failures


if __name__ == "__main__":
    run_main(check_renames)
