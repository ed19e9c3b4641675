"""Clients that read the catalog get from a cluster what they get from PostgreSQL."""

import subprocess
from pathlib import Path

import psycopg
import pytest
import sqlalchemy as sa
from psycopg.conninfo import conninfo_to_dict

from support.postgres import PROGRAM_DIRECTORY, create_database
from support.sql import expect_sqlstate

SCHEMA_SCRIPT = (Path(__file__).parent / "agreement/schema.sql").read_text() + """
    DROP VIEW report_totals;
    CREATE VIEW user_costs AS SELECT user_id, sum(cents) AS cents FROM expenses GROUP BY user_id;
    CREATE VIEW report_totals AS SELECT email, cents FROM user_costs JOIN users ON id = user_id;
    CREATE TYPE mood AS ENUM ('sad', 'happy');
    CREATE SCHEMA audit;
    CREATE TABLE audit.events (id SERIAL PRIMARY KEY, user_id INT8 REFERENCES users, mood mood DEFAULT 'sad',
                               tags TEXT[], number INT GENERATED ALWAYS AS IDENTITY, "Due" INTERVAL);
    INSERT INTO audit.events (user_id, tags, "Due") VALUES (1, '{a,b}', '1 day'), (2, NULL, NULL);
    CREATE VIEW audit.all_events AS SELECT id FROM audit.events;
    COMMENT ON COLUMN users.email IS 'It''s unique';
    ALTER TABLE expenses DROP miles, ADD is_billed BOOLEAN DEFAULT false, ALTER is_billed SET DEFAULT true;
    CREATE EXTENSION "uuid-ossp";
    CREATE FUNCTION gross(net NUMERIC) RETURNS NUMERIC LANGUAGE sql IMMUTABLE AS 'SELECT net * 1.2';
    CREATE FUNCTION people(m mood = 'sad') RETURNS SETOF users LANGUAGE sql AS 'SELECT * FROM users';
    CREATE SEQUENCE tickets INCREMENT 10 MINVALUE 0 MAXVALUE 9999 CYCLE;
    CREATE TABLE visits (id UUID DEFAULT uuid_generate_v4(), address INET UNIQUE NULLS NOT DISTINCT,
                         moods mood[] DEFAULT '{sad}', name TEXT COLLATE "sv-x-icu",
                         ticket INT DEFAULT nextval('tickets') UNIQUE DEFERRABLE CHECK (gross(ticket) >= 0),
                         ticket_copy INT DEFAULT currval('tickets'));
    INSERT INTO visits (address) VALUES ('10.0.0.1'), (NULL);
    CREATE ROLE clerk; GRANT USAGE ON SCHEMA audit TO clerk; GRANT SELECT, UPDATE ON users TO clerk;
    GRANT SELECT ON audit.events TO PUBLIC; GRANT USAGE ON tickets TO clerk;
    ALTER TABLE visits OWNER TO clerk;
    ALTER DEFAULT PRIVILEGES IN SCHEMA audit GRANT INSERT ON TABLES TO clerk;
    GRANT SELECT (rate), UPDATE (rate) ON rates TO clerk;
    CREATE DOMAIN price AS NUMERIC(8,2) NOT NULL DEFAULT 1 CHECK (gross(VALUE) > 0);
    CREATE UNLOGGED TABLE prices (id INT, CONSTRAINT price_key PRIMARY KEY (id), net price);
    INSERT INTO prices VALUES (1); COMMENT ON INDEX price_key IS 'The key';
    CREATE MATERIALIZED VIEW totals (total) AS SELECT sum(net) FROM prices; CREATE INDEX ON totals (total);
    CREATE VIEW named_totals (amount) AS TABLE totals;
    CREATE MATERIALIZED VIEW copied_totals AS SELECT amount FROM named_totals;
    CREATE EXTENSION pg_trgm; CREATE INDEX ON visits USING gin (moods);
    CREATE INDEX ON users USING gin (email gin_trgm_ops);
    ALTER TABLE visits ADD CHECK (name IN ('a', 'b'));
    CREATE VIEW a_ticket AS SELECT nextval('tickets');
    CREATE FUNCTION count_events() RETURNS BIGINT LANGUAGE sql SET search_path = audit, public
        AS 'SELECT count(*) FROM events';
"""
TABLES = ["t", "users", "reports", "expenses", "rates", "audit.events", "report_totals", "visits", "people()",
          "prices", "copied_totals", "count_events()"]


@pytest.fixture(scope="module")
def connection_strings(postgres_database, cluster):
    """The connection strings of PostgreSQL and of the cluster. Both have run SCHEMA_SCRIPT."""
    both_strings = [postgres_database, cluster.nodes[-1].connection_string]
    for connection_string in both_strings:
        with psycopg.connect(connection_string) as connection:
            connection.execute(SCHEMA_SCRIPT)
    return both_strings


def reflect_tables(connection_string):
    engine = sa.create_engine("postgresql+psycopg2://", connect_args=conninfo_to_dict(connection_string))
    inspector = sa.inspect(engine)
    methods = [inspector.get_columns, inspector.get_pk_constraint, inspector.get_foreign_keys,
               inspector.get_unique_constraints]
    try:
        return [repr(method(table, schema)) for schema in inspector.get_schema_names()
                if schema != "information_schema"
                for table in sorted(inspector.get_table_names(schema)) for method in methods]
    finally:
        engine.dispose()


def read_tables(connection_string):
    with psycopg.connect(connection_string) as connection:
        return [connection.execute(f"SELECT row_value::text FROM {table} row_value ORDER BY 1").fetchall()
                for table in TABLES]


def read_privileges(connection_string):
    with psycopg.connect(connection_string) as connection:
        return connection.execute("""
            SELECT table_name, grantee, privilege_type, has_schema_privilege('clerk', table_schema, 'USAGE'),
                   has_sequence_privilege('clerk', 'tickets', 'USAGE'), (SELECT count(*) FROM pg_default_acl),
                   has_column_privilege('clerk', 'rates', 'rate', 'UPDATE')
            FROM information_schema.table_privileges
            WHERE grantee <> 'admin' AND table_schema IN ('public', 'audit') ORDER BY 1, 2, 3""").fetchall()


def copy_database(source, target):
    dump = subprocess.run([PROGRAM_DIRECTORY / "pg_dump", source], check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target], input=dump, check=True)


def test_sqlalchemy_reflects_the_same_tables(connection_strings):
    expected, actual = map(reflect_tables, connection_strings)
    assert actual == expected


@pytest.mark.parametrize("command", [r"\d reports", r"\d audit.events", r"\d users_pkey", r"\dT mood|price",
                                     r"\di", r"\d tickets", r"\df gross", r"\ddp"])
def test_psql_describes_the_same_objects(connection_strings, command):
    expected, actual = (subprocess.check_output(["psql", "--command", command, connection_string], text=True)
                        for connection_string in connection_strings)
    assert actual == expected


@pytest.mark.parametrize("source_index, is_target_postgres", [(0, False), (1, False), (1, True)])
def test_dump_restores_rows_keys_and_sequences(connection_strings, start_cluster, source_index,
                                               is_target_postgres):
    source = connection_strings[source_index]
    target = (create_database(connection_strings[0]) if is_target_postgres
              else start_cluster("--layout", "1").nodes[0].connection_string)
    if not is_target_postgres:
        roles = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dumpall", "--roles-only", "--dbname",
                                         connection_strings[0]], text=True).replace("CREATE ROLE admin;", "")
        subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", target], input=roles.encode(), check=True)
    copy_database(source, target)
    assert read_privileges(target) == read_privileges(source)
    assert read_tables(target) == read_tables(source)
    assert reflect_tables(target) == reflect_tables(source)
    with psycopg.connect(target, autocommit=True) as connection:
        assert connection.execute("INSERT INTO audit.events DEFAULT VALUES RETURNING id > 2").fetchone()[0]
        with expect_sqlstate("23503"):
            connection.execute("INSERT INTO audit.events (user_id) VALUES (99)")
        with expect_sqlstate("23514"):
            connection.execute("UPDATE prices SET net = 0")


@pytest.mark.parametrize("selection", ["--table=users", "--table=audit.ev*", "--schema=audit",
                                       "--exclude-table=users"])
def test_dump_selects_the_same_tables(connection_strings, selection):
    dumps = [subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", selection, connection_string], text=True)
             for connection_string in connection_strings]
    expected, actual = (sorted(line for line in dump.splitlines() if line.startswith("CREATE TABLE"))
                        for dump in dumps)
    assert expected and actual == expected


@pytest.mark.parametrize("command", [r"\dt+", r"\di+", r"\dx", r"\dp", r"\du", r"\l+", r"\df+"])
def test_psql_lists_objects(connection_strings, command):
    arguments = ["psql", "--tuples-only", "--command", command, connection_strings[1]]
    assert subprocess.check_output(arguments, text=True).strip()


def test_execute_runs_a_prepared_statement(connection_strings):
    with psycopg.connect(connection_strings[1], autocommit=True) as connection:
        connection.execute("PREPARE find (int) AS SELECT -$1, email FROM users WHERE id = -$1 OR name = $2")
        assert connection.execute("EXECUTE find (-1, 'a''b')").fetchall() == [(1, "owner@example.com")]
        with expect_sqlstate("42601"):
            connection.execute("EXECUTE find (1)")
        with expect_sqlstate("26000"):
            connection.execute("DEALLOCATE find; EXECUTE find (1, '')")
