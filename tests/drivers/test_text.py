"""Text is always UTF-8, and pattern matching uses indexes and bounded time."""

import psycopg
import pytest

from support.waiting import wait_until

INVALID_TEXTS = ["printf('%.1s', 'é')", "char(55296)", "char(0)", "char(97, 0, 98)",
                 r"printf('%s', '\xff'::bytea)", r"""json_extract('["\u0000"]', '$[0]')"""]


@pytest.mark.parametrize("expression", INVALID_TEXTS)
def test_invalid_text_is_neither_sent_nor_stored(connection, unique_name, expression):
    connection.execute(f"CREATE TABLE {unique_name} (typed TEXT, untyped)")
    connection.execute(f"CREATE PROCEDURE {unique_name}(value TEXT) AS $$ SELECT :value $$")
    for statement in [f"SELECT {expression}", f"SELECT fail({expression})",
                      f"INSERT INTO {unique_name} (typed) VALUES ({expression})",
                      f"INSERT INTO {unique_name} (untyped) VALUES ({expression})",
                      f"INSERT INTO {unique_name} (typed) VALUES ('a') RETURNING {expression}",
                      f"CREATE TABLE {unique_name}_copy AS SELECT {expression} AS value",
                      f"SELECT enqueue('{unique_name}', {expression})"]:
        with pytest.raises(psycopg.errors.CharacterNotInRepertoire):
            connection.execute(statement)
    assert connection.execute(f"SELECT * FROM {unique_name}").fetchall() == []


def test_error_message_has_no_invalid_text(connection, table):
    connection.execute(f"""CREATE TRIGGER {table}_trigger BEFORE INSERT ON {table} BEGIN
                             SELECT json_extract('1', printf('x%.1s', 'é')); END""")
    connection.execute(f"CREATE PROCEDURE {table}() AS $$ INSERT INTO {table} (value) VALUES ('a') $$")
    with pytest.raises(psycopg.DataError, match=r"JSON path: 'x\?'"):
        connection.execute(f"CALL {table}()")
    job = connection.execute(f"SELECT enqueue('{table}')").fetchone()
    wait_until(lambda: connection.execute("SELECT job_state(%s)", job).fetchone() == ("failed",),
               "the job to fail")
    assert "'x?'" in connection.execute("SELECT error FROM quorate_jobs WHERE id = %s", job).fetchone()[0]


@pytest.mark.parametrize("key, condition, parameters", [
    ("name", "name LIKE 'Zé%'", None),
    ("name", "name LIKE %s", ["Z%"]),
    ("lower(name)", "lower(name) = %s", ["zé😀"]),
    ("(document ->> 'id')", "document ->> 'id' = %s", ["7"]),
    ("document", "document = %s", ['{"id":7.0}']),
    ("code", "code = %s", ["US "]),
    ("code", "code = %s::varchar", ["US"]),
    ("code", "code = upper(%s)", ["us"]),
    ("paid_at", "paid_at > CURRENT_DATE - 2", None),
    ("local_time", "local_time > now() - INTERVAL '3 days'", None),
])
@pytest.mark.parametrize("zone", ["UTC", "America/New_York"])
def test_index_serves_condition(connection, unique_name, key, condition, parameters, zone):
    connection.execute(f"""
        SET TIME ZONE '{zone}';
        CREATE TABLE {unique_name} (name TEXT, document JSONB, code CHAR(3), paid_at TIMESTAMPTZ, day DATE,
                                    local_time TIMESTAMP);
        CREATE INDEX {unique_name}_index ON {unique_name} ({key});
        INSERT INTO {unique_name} VALUES ('Zé😀', '{{"id": 7}}', 'US', now(), now(), now());
        INSERT INTO {unique_name} (name) VALUES ('zé')""")
    query = f"SELECT name FROM {unique_name} WHERE {condition}"
    assert connection.execute(query, parameters).fetchall() == [("Zé😀",)]
    assert connection.execute(f"EXPLAIN QUERY PLAN {query}", parameters).fetchone()[3].startswith("SEARCH")


@pytest.mark.parametrize("operator, pattern", [("LIKE", "%a" * 100 + "b"), ("ILIKE", "%_" * 100 + "b"),
                                               ("~", "^(a+)+b"), ("~*", "^(a|aa)*b")],
                         ids=["like", "ilike", "match", "match_any_case"])
def test_pattern_that_would_backtrack_exponentially_is_answered(connection, operator, pattern):
    assert connection.execute(f"SELECT %s {operator} %s", ["a" * 100_000, pattern]).fetchone() == (False,)


def test_sqlite_json_functions_keep_their_meaning(connection):
    row = connection.execute("""
        SELECT json_object('a', json_array(1, 2), 'b', document -> 'b')::text,
               json_extract(document, '$.b[0]'),
               (json_set(document, '$.c', 1) ->> '$.c') + 1, (SELECT count(*) FROM json_each(document, '$.b'))
        FROM (SELECT '{"b": [true]}'::jsonb AS document)""").fetchone()
    assert row == ('{"a":[1,2],"b":[true]}', "1", 2, 1)


def test_jsonb_numbers_cannot_expand_without_limit(connection):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("SELECT %s::jsonb", ["[" + "1e131000," * 100_000 + "1]"])
