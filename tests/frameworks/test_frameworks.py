"""Each framework migrates an empty database and runs a small ledger, with the output of PostgreSQL."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict

from support.postgres import PROGRAM_DIRECTORY, create_database

DIRECTORY = Path(__file__).parent
# .ci/run has the command that installs them.
NODE_MODULES = Path(os.environ.get("QUORATE_NODE_MODULES", DIRECTORY / "node/node_modules"))
NEEDS_NODE_MODULES = pytest.mark.skipif(not NODE_MODULES.exists(), reason=f"{NODE_MODULES} does not exist")
VARIABLE_NAMES = {"dbname": "PGDATABASE", "host": "PGHOST", "port": "PGPORT", "user": "PGUSER",
                  "password": "PGPASSWORD"}


def run_program(connection_string, *arguments, **options):
    login = conninfo_to_dict(connection_string)
    variables = {variable: login.get(key, "") for key, variable in VARIABLE_NAMES.items()}
    process = subprocess.run(arguments, env={**os.environ, **variables, "NODE_PATH": str(NODE_MODULES)},
                             capture_output=True, text=True, **options)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


@pytest.fixture
def empty_cluster(start_cluster):
    """The connection string of a follower."""
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation", "--preferred-master-site", "a")
    cluster.wait_for_master_in("a")
    return cluster.nodes[-1].connection_string


@pytest.mark.parametrize("directory, command", [
    ("django_ledger", "/usr/bin/python3 run.py"),
    ("alembic_ledger", "/usr/bin/python3 run.py"),
    ("rails_ledger", "/usr/bin/ruby run.rb"),
    *(pytest.param("node", f"node {name}.js", marks=NEEDS_NODE_MODULES)
      for name in ["typeorm", "knex", "sequelize", "kysely"]),
])
def test_ledger_prints_the_same(postgres_database, empty_cluster, tmp_path, directory, command):
    outputs = []
    for connection_string in create_database(postgres_database), empty_cluster:
        copy = shutil.copytree(DIRECTORY / directory, tmp_path / str(len(outputs)),
                               ignore=shutil.ignore_patterns("node_modules"))
        (copy / "node_modules").symlink_to(NODE_MODULES)
        output = run_program(connection_string, *command.split(), cwd=copy)
        # Only PostgreSQL has this extension.
        outputs.append([line for line in output.splitlines() if line and "plpgsql" not in line
                        and "are extensions that" not in line])
    assert any("12.5" in line or "12.6" in line or "0.126e2" in line for line in outputs[0])
    assert outputs[1] == outputs[0]


def test_pgbench_initializes_and_balances(empty_cluster):
    pgbench = PROGRAM_DIRECTORY / "pgbench"
    for steps in "dtgvpf", "dtGvp":
        run_program(empty_cluster, pgbench, "--initialize", "--init-steps", steps)
    run_program(empty_cluster, pgbench, "--client", "4", "--transactions", "10", "--max-tries", "1000")
    assert run_program(empty_cluster, "psql", "--tuples-only", "--no-align", "--command", """
        SELECT count(*), sum(abalance) = (SELECT sum(delta) FROM pgbench_history),
               (SELECT count(*) FROM pgbench_history) FROM pgbench_accounts""") == "100000|t|40\n"
