"""Fetches the test suite of Django or of SQLAlchemy, and runs it with the stock PostgreSQL backend."""

import argparse
import collections
import contextlib
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import psycopg
from psycopg.conninfo import conninfo_to_dict

from support.cluster import Cluster
from support.postgres import create_database, run_postgres

FETCH_SCRIPT = Path(__file__).parents[2] / "scripts/fetch_debian_source.sh"
CONDA_PACKAGES = "python=3.12 pytest psycopg psycopg2 asgiref sqlparse greenlet typing_extensions".split()
DJANGO_APPLICATIONS = """
    basic lookup queries aggregation aggregation_regress annotations expressions expressions_case
    expressions_window db_functions ordering dates datetimes timezones model_fields bulk_create update delete
    get_or_create transactions many_to_many many_to_one one_to_one prefetch_related select_related
    select_for_update raw_query sessions_tests auth_tests admin_changelist""".split()
DJANGO_OUTCOME = re.compile(r"(failures|errors|skipped|expected failures|unexpected successes)=(\d+)")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="suites", description=__doc__)
    parser.add_argument("suite", choices=["django", "sqlalchemy"])
    parser.add_argument("directory", type=Path, help="keeps the suites, their Python and the logs")
    parser.add_argument("labels", nargs="*", help="Django's applications, or arguments for pytest after --")
    parser.add_argument("--processes", type=int, default=1, help="for Django; each has its own databases")
    parser.add_argument("--postgres", action="store_true", help="run on PostgreSQL instead")
    return parser.parse_args()


def fetch_suite(directory: Path, package: str) -> None:
    if not (directory / package).exists():
        subprocess.run([FETCH_SCRIPT, package, directory / package], check=True)
    if not (directory / "python").exists():
        subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", directory / "python",
                        "--override-channels", "-c", "conda-forge", *CONDA_PACKAGES], check=True)


@contextlib.contextmanager
def run_database(is_postgres: bool) -> Iterator[str]:
    """Yields the connection string of an empty database."""
    if is_postgres:
        with run_postgres() as connection_string:
            yield create_database(connection_string)
    else:
        cluster = Cluster("--layout", "1", "--no-emulation", "--memory-limit", "2GiB")
        with contextlib.closing(cluster):
            yield cluster.nodes[0].connection_string


def describe_django_database(connection_string: str, migrates: bool) -> dict[str, object]:
    login = conninfo_to_dict(connection_string)
    return {"ENGINE": "django.db.backends.postgresql", "NAME": login["dbname"],
            "TEST": {"NAME": login["dbname"], "MIGRATE": migrates},
            **{name.upper(): login.get(name, "") for name in ("host", "port", "user", "password")}}


def run_django(directory: Path, labels: list[str], is_postgres: bool) -> collections.Counter[str]:
    """Returns the number of tests with each outcome. The log is named after the first label."""
    name = labels[0].replace(".", "_")
    log_file = directory / f"django_{name}.log"
    with run_database(is_postgres) as default, run_database(is_postgres) as other, log_file.open("w") as log:
        databases = {alias: describe_django_database(connection_string, migrates="migrations" in labels)
                     for alias, connection_string in [("default", default), ("other", other)]}
        (directory / f"settings_{name}.py").write_text(
            f"DATABASES = {databases!r}\nSECRET_KEY = 'test'\nUSE_TZ = False\n"
            "PASSWORD_HASHERS = ['django.contrib.auth.hashers.MD5PasswordHasher']\n")
        subprocess.run([directory / "python/bin/python", "runtests.py", "--settings", f"settings_{name}",
                        "--parallel", "1", "--noinput", "--keepdb", *labels],
                       cwd=directory / "python-django/tests", stdout=log, stderr=log,
                       env={**os.environ, "PYTHONPATH": f"..:{directory}"})
    summary = re.search(r"^Ran (\d+) tests? in .*\n\n(.*)$", log_file.read_text(), re.MULTILINE)
    if summary is None:
        raise RuntimeError(f"Django ran no test; see {log_file}")
    counts = {outcome: int(count) for outcome, count in DJANGO_OUTCOME.findall(summary[2])}
    return collections.Counter(tests=int(summary[1]), **counts)


def run_sqlalchemy(directory: Path, pytest_arguments: list[str], is_postgres: bool) -> int:
    # The setup creates the extensions citext and hstore, which Quorate lacks and this suite does not use.
    setup_file = directory / "sqlalchemy/lib/sqlalchemy/dialects/postgresql/provision.py"
    setup_file.write_text(setup_file.read_text().replace(" in _extensions:", " in []:"))
    with run_database(is_postgres) as connection_string:
        with psycopg.connect(connection_string) as connection:
            connection.execute("CREATE SCHEMA test_schema; CREATE SCHEMA test_schema_2")
        login = conninfo_to_dict(connection_string)
        variables = {f"PG{name.upper()}": str(login.get(name, "")) for name in ("host", "port", "password")}
        return subprocess.run(
            [directory / "python/bin/python", "-m", "pytest", "test/dialect/test_suite.py", "--quiet",
             "--maxfail", "9999", "--dburi", f"postgresql+psycopg2://{login['user']}@/{login['dbname']}",
             *pytest_arguments],
            cwd=directory / "sqlalchemy", env={**os.environ, **variables, "PYTHONPATH": "lib"}).returncode


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory.resolve()
    fetch_suite(directory, "python-django" if arguments.suite == "django" else "sqlalchemy")
    if arguments.suite == "sqlalchemy":
        return run_sqlalchemy(directory, arguments.labels, arguments.postgres)
    labels = arguments.labels or DJANGO_APPLICATIONS
    groups = [labels[index::arguments.processes] for index in range(min(arguments.processes, len(labels)))]
    with ThreadPoolExecutor(len(groups)) as pool:
        counts = sum(pool.map(lambda group: run_django(directory, group, arguments.postgres), groups),
                     collections.Counter[str]())
    print(", ".join(f"{count} {outcome}" for outcome, count in counts.items()), f"(logs: {directory})")
    return int(counts["failures"] + counts["errors"] > 0)


if __name__ == "__main__":
    sys.exit(main())
