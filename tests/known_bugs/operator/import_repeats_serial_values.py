"""After `import` of a node's database.sqlite, SERIAL values do not repeat, or the import is refused.

docs/operations.md names that file as the last copy of a node that does not serve.
--control copies the stopped node with `backup --data-dir` instead.
"""
from common import IS_CONTROL, Cluster, compare_results, run_query, run_statements, run_subcommand, run_test

INSERT = "INSERT INTO invoices (cents) VALUES (100), (200)"


def test_import(directory):
    cluster = Cluster(directory / "cluster").start_nodes()
    with cluster.open_connection() as connection:
        run_statements(connection, ["CREATE TABLE invoices (number SERIAL, cents INTEGER)", INSERT])
    cluster.stop_nodes()
    data_directory = cluster.get_data_directory("a1")
    if IS_CONTROL:
        run_subcommand("backup", "--config", cluster.config_path, "--node", "a1", "--data-dir", data_directory,
                       "--output", directory / "backup")
    elif run_subcommand("import", "--input", data_directory / "state/pages/database.sqlite", "--output",
                        directory / "backup", check=False).returncode != 0:
        return []
    connection = Cluster(directory / "restored").restore_nodes(directory / "backup").start_nodes().open_connection()
    run_query(connection, INSERT)
    return compare_results([("repeated SERIAL values", [], run_query(
        connection, "SELECT number FROM invoices GROUP BY number HAVING count(*) > 1"))])


run_test(test_import)
