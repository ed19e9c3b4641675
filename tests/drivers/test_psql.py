"""psql and pgbench, which use libpq."""

import subprocess

import pytest

from support.postgres import PROGRAM_DIRECTORY


@pytest.fixture
def run_psql(run_client):
    def run_commands(*commands, **options):
        arguments = [f"--command={command}" for command in commands]
        return run_client("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", *arguments, **options)

    return run_commands


def split_cells(output):
    return [[cell.strip() for cell in line.split("|")] for line in output.splitlines()]


def test_describes_tables_and_indexes(run_psql, unique_name):
    run_psql(f"CREATE TABLE {unique_name} (id INTEGER PRIMARY KEY, name VARCHAR(80) NOT NULL DEFAULT 'x')",
             f"CREATE INDEX {unique_name}_by_name ON {unique_name} (name)")
    assert ["public", unique_name, "table"] in [row[:3] for row in split_cells(run_psql(r"\dt").stdout)]
    assert f"{unique_name}_by_name" in run_psql(r"\di").stdout
    description = run_psql(rf"\d {unique_name}").stdout
    assert ["name", "character varying(80)", "", "not null", "'x'::character varying"] in (
        split_cells(description))
    assert f"{unique_name}_by_name" in description


def test_psql_of_the_reference_server_describes_an_indexed_table(run_client, table):
    for command in [rf"\d {table}", rf"\d+ {table}"]:
        output = run_client(PROGRAM_DIRECTORY / "psql", "--no-psqlrc", "--command", command).stdout
        assert f'"{table}_pkey" PRIMARY KEY, btree (id)' in output


def test_copies_csv_as_people_save_it(run_psql, connection, table, tmp_path):
    rows = [(number, f'é;"{number}"\r\nnext') for number in range(3000)]
    lines = [f'{number};"é;""{number}""\r\nnext"\r\n' for number, _ in rows]
    (tmp_path / "in.csv").write_bytes(("id;value\r\n" + "".join(lines)).encode("utf-8-sig"))
    process = run_psql(rf"\copy {table} FROM in.csv DELIMITER ';' CSV HEADER", cwd=tmp_path)
    assert process.stdout == "COPY 3000\n"
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == rows

    run_psql(rf"\copy {table} TO rows", f"DELETE FROM {table}", rf"\copy {table} FROM rows", cwd=tmp_path)
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == rows


@pytest.mark.parametrize("data", ["1,a\nx,b\n", "1,a\n,\n"])
def test_failed_copy_names_the_line_and_loads_nothing(run_psql, connection, table, data):
    process = run_psql(rf"\copy {table} FROM pstdin CSV", input=data, expected_exit_code=1)
    assert "line 2" in process.stderr
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (0,)


def test_error_points_at_its_position(run_psql, table):
    lines = run_psql(f"SELECT 'é'; SELECT nope FROM {table}", expected_exit_code=1).stderr.splitlines()
    assert lines[2].index("^") == lines[1].index("nope")


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["{insert};\n{select};", "BEGIN;\n{insert};\n{select};\nCOMMIT;"])
def test_pgbench(run_client, connection, unique_name, mode, script):
    table = unique_name
    connection.execute(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, value TEXT)")
    script = script.format(insert=f"INSERT INTO {table} VALUES (:id, 'a')",
                           select=f"SELECT value FROM {table} WHERE id = :id")
    run_client("pgbench", "-n", "-M", mode, "-c", "4", "-t", "25", "-f", "-",
               input="\\set id random(1, 1000000000000000)\n" + script)
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (100,)


def test_trigger_in_a_script_needs_escaped_semicolons(run_client, run_psql, table):
    script = f"CREATE TRIGGER {table}_g BEFORE INSERT ON {table} BEGIN SELECT RAISE(ABORT, 'refused'); END;"
    assert r"write \;" in run_client("psql", "--no-psqlrc", input=script).stderr
    run_client("psql", "--no-psqlrc", input=script.replace("; END", r"\; END"))
    assert "refused" in run_psql(f"INSERT INTO {table} VALUES (1, 'a')", expected_exit_code=1).stderr


def test_terminator_of_inline_csv_is_not_a_value(cluster, connection, unique_name):
    connection.execute(f"CREATE TABLE {unique_name} (value TEXT)")
    subprocess.run(["psql", "--no-psqlrc", cluster.nodes[0].connection_string], check=True, text=True,
                   input=f"COPY {unique_name} FROM STDIN CSV;\na\n\\.\n")
    assert connection.execute(f"SELECT * FROM {unique_name}").fetchall() == [("a",)]
