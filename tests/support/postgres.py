"""A temporary PostgreSQL server, which is the reference for Quorate's answers."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path
from typing import Iterator

import psycopg
from psycopg.conninfo import make_conninfo

PROGRAM_DIRECTORY = Path(os.environ.get("QUORATE_POSTGRES_DIRECTORY") or "/usr/lib/postgresql/15/bin")


@contextlib.contextmanager
def run_postgres(program_directory: Path = PROGRAM_DIRECTORY) -> Iterator[str]:
    """Yields the connection string of a new server, which listens on a private Unix socket only."""
    user = "postgres" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, user or os.geteuid())

        def run_program(name: str, *arguments: str) -> None:
            subprocess.run([str(program_directory.resolve() / name), "-D", directory, *arguments], user=user,
                           cwd=directory, check=True, stdout=subprocess.DEVNULL)

        run_program("initdb", "--username=admin", "--auth=trust", "--locale=C.UTF-8", "--no-sync")
        run_program("pg_ctl", "start", "-o",
                    f"-h '' -k {directory} -p 5432 -F -c timezone=UTC -c jit=off -c log_min_messages=fatal"
                    " -c temp_file_limit=1GB")
        try:
            yield f"host={directory} port=5432 user=admin dbname=postgres"
        finally:
            run_program("pg_ctl", "stop", "--mode=immediate")


def create_database(connection_string: str) -> str:
    """Returns the connection string of a new, empty database on the same server."""
    name = f"test_{uuid.uuid4().hex}"
    with psycopg.connect(connection_string, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {name} TEMPLATE template0")
    return make_conninfo(connection_string, dbname=name)
