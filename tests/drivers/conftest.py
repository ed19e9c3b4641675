"""Fixtures that run client programs against the shared cluster."""

import os
import subprocess

import pytest
from psycopg.conninfo import conninfo_to_dict

from support.node_postgres import unpack_node_postgres


@pytest.fixture(scope="module")
def login(cluster):
    """The host, port, user, password and database of the last node, which escalates writes."""
    parameters = conninfo_to_dict(cluster.nodes[-1].connection_string)
    return {"host": parameters["host"], "port": int(parameters["port"]), "user": "admin",
            "password": cluster.password, "database": cluster.name}


@pytest.fixture(scope="module")
def run_client(login):
    """A function that runs a program with libpq's PG* variables, checks its exit code and returns it."""
    variables = {f"PG{name.upper()}": str(value) for name, value in login.items()}
    variables.update(CLASSPATH="/usr/share/java/postgresql.jar", LC_ALL="C.UTF-8")

    def run_program(*arguments, expected_exit_code=0, extra_variables=None, **options):
        process = subprocess.run(arguments, env={**os.environ, **variables, **(extra_variables or {})},
                                 capture_output=True, text=True, **options)
        assert process.returncode == expected_exit_code, process.stdout + process.stderr
        return process

    return run_program


@pytest.fixture(scope="session")
def node_variables(tmp_path_factory):
    """The environment variables under which Node.js finds Debian's node-postgres. Skips when offline."""
    try:
        return unpack_node_postgres(tmp_path_factory.mktemp("node-pg"))
    except ConnectionError as error:
        pytest.skip(str(error))
