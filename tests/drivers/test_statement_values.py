"""Values that must reach every part of a statement: its time, its right to write and its request ID."""


def test_large_copy_has_one_statement_timestamp(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (
                               padding TEXT, loaded_at TIMESTAMPTZ DEFAULT statement_timestamp())""")
    with connection.cursor().copy(f"COPY {unique_name} (padding) FROM STDIN") as copy:
        copy.write(("x" * 2000 + "\n") * 4500)
    assert connection.execute(f"SELECT count(DISTINCT loaded_at) FROM {unique_name}").fetchone() == (1,)


def test_function_draws_from_a_sequence_late_in_a_large_result(connection, unique_name):
    connection.execute(f"""CREATE SEQUENCE {unique_name}; CREATE FUNCTION {unique_name}() RETURNS BIGINT
                           LANGUAGE sql AS $$ SELECT nextval('{unique_name}') $$""")
    row_count = 5000
    cursor = connection.execute(f"""
        SELECT repeat('x', 200), CASE WHEN n = {row_count} THEN {unique_name}() END
        FROM generate_series(1, {row_count}) AS n""")
    assert cursor.rowcount == row_count


def test_execute_takes_a_request_id_as_an_argument(connection, table):
    connection.execute(f"""PREPARE {table} (INTEGER, TEXT) AS
                           INSERT INTO {table} VALUES ($1, 'a') WITH (request_id = $2)""")
    for _ in range(2):
        connection.execute(f"EXECUTE {table} (1, '{table}')")
    assert connection.execute(f"TABLE {table}").fetchall() == [(1, "a")]
