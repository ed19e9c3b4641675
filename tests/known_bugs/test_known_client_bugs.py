"""Known issues that drivers, ORMs and PostgreSQL's tools meet."""

import asyncio
import contextlib
import struct
import subprocess

import asyncpg
import psycopg
import pytest

from support.outcomes import get_outcome
from support.postgres import PROGRAM_DIRECTORY
from support.protocol import SYNC, Client, make_message, open_session_socket
from support.waiting import wait_until

pytestmark = [pytest.mark.known_bug,
              pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)]
INT4_OID = 23
NULL_FIELD = struct.pack("!i", -1)


@pytest.fixture
def node(deploy):
    deployment = deploy()
    deployment.start_nodes()
    return deployment.nodes[0]


@pytest.fixture
def connection(node):
    with contextlib.closing(node.connect(prepare_threshold=None)) as open_connection:
        yield open_connection


def test_job_stores_no_array_element_that_is_too_long(node, connection):
    node.query("""CREATE TABLE receipts (codes VARCHAR(3)[]);
                  CREATE PROCEDURE add_codes(codes VARCHAR(3)[]) AS $$
                    INSERT INTO receipts VALUES (:codes) $$""")
    get_outcome(connection, "SELECT enqueue('add_codes', %s)", ["much too long"])
    wait_until(lambda: not node.query("SELECT id FROM quorate_jobs WHERE state = 'pending'"), "the job ends")
    assert node.query("TABLE receipts") == []


def test_procedure_takes_a_binary_array(connection):
    connection.execute("CREATE PROCEDURE count_amounts(amounts INT[]) AS $$ SELECT cardinality(:amounts) $$")
    amounts = struct.pack("!9i", 1, 0, INT4_OID, 2, 1, 4, 10, 4, 20)
    result = connection.pgconn.exec_params(b"CALL count_amounts($1)", [amounts], None, [1])
    assert result.error_message == b"" and result.get_value(0, 0) == b"2"


def get_violation(connection, schema, statement):
    connection.execute(f"""CREATE SCHEMA app;
                           CREATE TABLE {schema}.users (id INT PRIMARY KEY, name TEXT UNIQUE);
                           CREATE TABLE {schema}.orders (user_id INT NOT NULL REFERENCES {schema}.users);
                           INSERT INTO {schema}.users VALUES (1, 'ana')""")
    with pytest.raises(psycopg.IntegrityError) as raised:
        connection.execute(statement)
    return raised.value.diag


@pytest.mark.parametrize("statement, expected_names", [
    ("INSERT INTO app.users VALUES (1, 'bo')", ("users", "users_pkey")),
    ("INSERT INTO app.users VALUES (2, 'ana')", ("users", "users_name_key")),
    ("INSERT INTO app.orders VALUES (9)", ("orders", "orders_user_id_fkey")),
    ("INSERT INTO app.orders VALUES (NULL)", ("orders", "user_id"))])
def test_violation_outside_public_names_its_table_and_constraint(connection, statement, expected_names):
    fields = get_violation(connection, "app", statement)
    name = fields.column_name if fields.sqlstate == "23502" else fields.constraint_name
    assert (fields.table_name, name) == expected_names


@pytest.mark.parametrize("statement, expected_text", [
    ("INSERT INTO users VALUES (2, 'ana')", "(name)=(ana)"),
    ("INSERT INTO orders VALUES (9)", "(user_id)=(9)")])
def test_detail_of_a_violation_has_the_values(connection, statement, expected_text):
    assert expected_text in (get_violation(connection, "public", statement).message_detail or "")


def test_copy_that_omits_a_key_gets_23502(connection):
    connection.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, parent_id BIGINT REFERENCES items)")
    with pytest.raises(psycopg.DatabaseError) as raised:
        with connection.cursor().copy("COPY items (parent_id) FROM STDIN") as copy:
            copy.write_row([None])
    assert raised.value.sqlstate == "23502"


def test_trigger_of_a_large_copy_keeps_its_currval(connection):
    connection.execute("""CREATE SEQUENCE batches; CREATE TABLE lines (body TEXT);
        CREATE TABLE audits (batch INT);
        CREATE TRIGGER audit AFTER INSERT ON lines BEGIN INSERT INTO audits
          VALUES (CASE new.body WHEN 'first' THEN nextval('batches') ELSE currval('batches') END); END""")
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        with connection.cursor().copy("COPY lines FROM STDIN") as copy:
            copy.write("first\n" + f"{'x' * 999}\n" * 70_000)
    assert get_outcome(connection, "SELECT count(*) FROM lines") == [(70_001,)]


def test_asyncpg_decodes_a_row_that_has_an_enum(node):
    node.query("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE days AS SELECT 'sad'::mood AS mood")

    async def fetch_row():
        client = await asyncpg.connect(node.connection_string)
        [row] = await asyncio.gather(client.fetchval("SELECT days FROM days"), return_exceptions=True)
        await client.close()
        return row

    row = asyncio.run(fetch_row())
    assert not isinstance(row, Exception) and row[0] == "sad"


def test_move_reaches_a_portal(node):
    """asyncpg's Cursor.forward sends it."""
    with open_session_socket(node.connection_string) as session_socket:
        client = Client(session_socket)
        client.run_simple_query(["BEGIN"])
        client.send_packet(make_message(b"P", b"\0SELECT generate_series(1, 10)" + bytes(3))
                           + make_message(b"B", b"numbers" + bytes(8)) + SYNC)
        assert client.run_simple_query(["MOVE FORWARD 5 numbers"])[0] == ("C", b"MOVE 5\0")


@pytest.mark.parametrize("command", [
    "pg_dump --format=custom", "pg_dump --create", "pg_dumpall --roles-only --database=ledger"])
def test_dump_succeeds(node, command):
    program, *flags = command.split()
    result = subprocess.run([PROGRAM_DIRECTORY / program, *flags, "--dbname", node.connection_string],
                            capture_output=True)
    assert result.returncode == 0, result.stderr


def test_retry_of_a_block_with_an_undone_write_outlasts_a_schema_change(node, connection):
    node.query("CREATE TABLE accounts AS SELECT 100 AS cents")
    statements = ["BEGIN", "UPDATE accounts SET cents = cents + 5 WITH (request_id = 'deposit')",
                  "SAVEPOINT trial", "UPDATE accounts SET cents = 0", "ROLLBACK TO trial"]
    for statement in [*statements, "COMMIT", *statements]:
        connection.execute(statement)
    node.query("ALTER TABLE accounts ADD CHECK (cents > 0)")
    assert get_outcome(connection, "COMMIT") in ([], "40001")


def test_retry_invents_no_value_for_an_added_column(node):
    node.query("CREATE TABLE accounts (id INT)")
    request = "INSERT INTO accounts VALUES (1) RETURNING * WITH (request_id = 'open')"
    node.query(request)
    node.query("ALTER TABLE accounts ADD currency TEXT NOT NULL DEFAULT 'USD'")
    with open_session_socket(node.connection_string) as session_socket:
        client = Client(session_socket)
        client.send_packet(make_message(b"P", b"retry\0" + request.encode() + bytes(3))
                           + make_message(b"D", b"Sretry\0") + SYNC)
        replies = client.send_packet(make_message(b"B", b"\0retry" + bytes(7))
                                     + make_message(b"E", bytes(5)) + SYNC)
    assert not any(body.endswith(NULL_FIELD) for _, body in replies)


def test_second_block_that_inserts_a_key_gets_23505(node, connection):
    node.query("CREATE TABLE tags (name TEXT UNIQUE); CREATE TABLE notes (id INT)")
    connection.execute("BEGIN")
    connection.execute("INSERT INTO notes VALUES (1)")
    node.query("INSERT INTO tags VALUES ('travel')")
    assert get_outcome(connection, "INSERT INTO tags VALUES ('travel')") == "23505"


def test_commit_verifies_the_unfetched_rows_of_a_held_cursor(node, connection):
    node.query("""CREATE TABLE audits (id INT); CREATE TABLE items AS
                    SELECT id, false AS is_changed, repeat('x', 200) FROM generate_series(1, 20000) id""")
    for statement in ("BEGIN", "DECLARE held CURSOR WITH HOLD FOR TABLE items",
                      "INSERT INTO audits VALUES (1)"):
        connection.execute(statement)
    node.query("UPDATE items SET is_changed = true WHERE id = 20000 AND NOT EXISTS (TABLE audits)")
    assert get_outcome(connection, "COMMIT") == "40001" or get_outcome(connection, "FETCH ALL held")[-1][1]


def test_commit_verifies_an_error_of_parse(node, connection):
    node.query("CREATE TABLE audits (id INT)")
    for statement in ("BEGIN", "TABLE audits", "SAVEPOINT trial"):
        connection.execute(statement)
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute("SELECT * FROM totals LIMIT %s", [1], prepare=True)
    connection.execute("ROLLBACK TO trial")
    node.query("CREATE TABLE totals AS SELECT count(*) FROM audits")
    assert "40001" in [get_outcome(connection, text) for text in ("INSERT INTO audits VALUES (1)", "COMMIT")]


def test_block_that_reads_the_oid_of_its_table_commits_beside_a_temporary_table(node, connection):
    for statement in ("BEGIN", "CREATE TABLE items (id INT)", "SELECT 'items'::regclass::oid"):
        connection.execute(statement)
    with node.connect() as other:
        other.execute("CREATE TEMPORARY TABLE staging (id INT)")
        assert get_outcome(connection, "COMMIT") == []


def test_backfill_commits_beside_an_insert(node, connection):
    node.query("CREATE TABLE receipts AS SELECT 1 AS id, 'EUR' AS currency")
    connection.execute("BEGIN")
    connection.execute("UPDATE receipts SET currency = 'USD'")
    node.query("INSERT INTO receipts VALUES (2, 'USD')")
    assert get_outcome(connection, "COMMIT") == []


def test_merge_needs_privileges_only_on_the_columns_that_it_names(node):
    node.query("CREATE USER clerk PASSWORD 'secret' ROLE none")
    node.query("""CREATE TABLE prices (id BIGINT PRIMARY KEY, code TEXT, cents INT);
                  GRANT SELECT (code), UPDATE (cents) ON prices TO clerk""")
    with node.connect(user="clerk", password="secret") as clerk:
        assert get_outcome(clerk, """
            MERGE INTO prices USING (SELECT 'a' AS code) changes ON prices.code = changes.code
            WHEN MATCHED THEN UPDATE SET cents = 1""") == []


def test_trigger_needs_no_privilege_on_its_sequence(node):
    node.query("CREATE USER clerk PASSWORD 'secret' ROLE none")
    node.query("""CREATE SEQUENCE numbers;
                  CREATE TABLE events (number BIGINT DEFAULT nextval('numbers'), id INT);
                  CREATE TABLE receipts (id INT); GRANT INSERT ON receipts TO clerk;
                  CREATE TRIGGER audit AFTER INSERT ON receipts BEGIN
                    INSERT INTO events (id) VALUES (new.id); END""")
    with node.connect(user="clerk", password="secret") as clerk:
        assert get_outcome(clerk, "INSERT INTO receipts VALUES (1)") == []


def test_undone_unique_index_refuses_no_write(node, connection):
    node.query("CREATE TABLE items (code INT); INSERT INTO items VALUES (1)")
    for statement in ("SET quorate.stepped_change_threshold = 0", "BEGIN", "SAVEPOINT trial",
                      "CREATE UNIQUE INDEX ON items (code)", "ROLLBACK TO trial"):
        connection.execute(statement)
    with node.connect(options="-c lock_timeout=3s") as other:
        assert get_outcome(other, "INSERT INTO items VALUES (1)") == []


def test_client_connects_to_a_node_with_an_ed448_key(deploy, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed448", "-nodes", "-subj", "/CN=localhost",
                    "-out", certificate, "-keyout", key], check=True)
    deployment = deploy()
    deployment.set_keys(tls_certificate_file=certificate, tls_key_file=key)
    deployment.start_nodes()
    result = psycopg.pq.PGconn.connect(f"{deployment.nodes[0].connection_string}?sslmode=require".encode())
    assert result.error_message == b""
