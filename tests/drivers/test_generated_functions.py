"""A query gives the same answer as the body of a function, whatever the names in and around it are.

Each seed composes a query of two parameters. The reference runs it with constants in their place.
"""

import random

import psycopg
import pytest

SCHEMA = """
    CREATE TABLE seats (id INT PRIMARY KEY, owner INT, price NUMERIC(10, 2));
    INSERT INTO seats SELECT n, n % 3, (n * 7 % 10) * 1.25 FROM generate_series(1, 9) AS n;
    CREATE TABLE amounts (amount NUMERIC(10, 2))"""
# The names of tables and aliases, and keywords.
FUNCTION_NAMES = ["seats", "s", "chosen", "calls", "compute"]
PARAMETER_NAMES = ["s", "chosen", "zone", "day", "month", "total", "true", "array", "input"]
# {p} is either parameter.
SOURCES = ["seats AS s", "(SELECT * FROM seats WHERE seats.id > {p}) AS s",
           "(WITH chosen AS (SELECT * FROM seats WHERE owner <> {p}) TABLE chosen) AS s",
           "(SELECT * FROM seats ORDER BY price, id LIMIT {p} + 3) AS s"]
CONDITIONS = ["true", "owner = {p}", "id > {p}", "id IN (SELECT id + {p} FROM seats)"]
CONSTANTS = ["{p}", "7", "{p} / 3.0", "CASE WHEN true THEN {p} END", "(ARRAY[4, 5, 6])[{p}]",
             "extract(day FROM date '2026-01-05' + {p} * INTERVAL '1' DAY + INTERVAL '1' MONTH)",
             "extract(hour FROM timestamp '2026-01-05 03:00' AT TIME ZONE 'UTC') + {p}"]
VALUES = ["price", "price / 3", "id * {p}"]
AGGREGATES = ["sum({p})", "count(*) FILTER (WHERE {p} > 1)", "sum(price * {p})", "count(s)",
              "sum({p}) + max({p}) + {p}"]
ORDERINGS = ["id DESC", "price DESC, id", "abs(id - {p}), id DESC"]
LIMITS = ["", "", "LIMIT 3", "LIMIT {p}", "OFFSET {p}"]
ARGUMENTS = [(1, 2), (2, 1), (3, 3)]


def generate_query(generator):
    """Returns a query of one column, in which {0} and {1} are the parameters."""
    choose = generator.choice
    tables = f"FROM {choose(SOURCES)} WHERE {choose(CONDITIONS)}"
    first, *pieces = choose([
        f"SELECT {choose(CONSTANTS)}",
        f"SELECT {choose(AGGREGATES)} {tables}",
        f"SELECT {choose(VALUES)} {tables} ORDER BY {choose(ORDERINGS)} {choose(LIMITS)}",
    ]).split("{p}")
    return first + "".join(choose(["{0}", "{1}"]) + piece for piece in pieces)


def format_definition(generator, name, query, result_type):
    parameters = generator.sample(PARAMETER_NAMES, 2)
    # A table hides a parameter of its name.
    references = [generator.choice([f"${number}"] if parameter in ("s", "chosen") else
                                   [f"${number}", f'"{parameter}"', f'{name}."{parameter}"'])
                  for number, parameter in enumerate(parameters, 1)]
    bodies = ["AS $body${}$body$", "BEGIN ATOMIC {}; END"]
    return (f'CREATE FUNCTION {name}("{parameters[0]}" INT, "{parameters[1]}" INT) RETURNS {result_type} '
            f"LANGUAGE sql STABLE {generator.choice(bodies).format(query.format(*references))}")


def list_scalar_calls(name, answers):
    """Returns queries that call the function, each with its expected column."""
    values = [rows[0] if rows else None for rows in answers]
    calls = f"(VALUES {', '.join(map(str, ARGUMENTS))}) AS calls (id, owner)"
    return [(f"SELECT {name}(1, 2)", values[:1]),
            (f"SELECT * FROM {name}(2, 1)", values[1:2]),
            (f"SELECT {name}(id, owner) FROM {calls} ORDER BY id", values),
            (f"SELECT {name}(unnest(ARRAY[1, 2, 3]), unnest(ARRAY[2, 1, 3]))", values),
            (f"SELECT {name}(unnest(ARRAY[]::int[]), 1)", []),
            (f"SELECT {name}(min(id), 2) FROM {calls}", values[:1]),
            (f"WITH seats AS (SELECT 3 AS id) SELECT {name}(id, id) FROM seats", values[2:])]


def list_set_calls(name, answers):
    return [(f"SELECT * FROM {name}(1, 2)", answers[0]),
            (f"SELECT r.* FROM (SELECT 2 AS id, 1 AS owner) AS s, {name}(id, owner) AS r", answers[1]),
            (f"SELECT r.* FROM (SELECT * FROM {name}(3, 3) LIMIT 2) AS r ORDER BY 1", sorted(
                answers[2][:2], key=lambda value: (value is None, value)))]


def fetch_column(connection, query):
    try:
        with connection.transaction():
            return [value for (value,) in connection.execute(query)]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error}"


@pytest.mark.parametrize("result_type", ["NUMERIC", "TABLE (result NUMERIC)", "SETOF amounts"])
def test_function_gives_the_answer_of_its_query(start_cluster, result_type):
    node = start_cluster("--layout", "1").nodes[0]
    node.query(SCHEMA)
    differences = []
    with node.connect() as connection:
        for seed in range(120):
            generator = random.Random(f"{result_type} {seed}")
            query, name = generate_query(generator), generator.choice(FUNCTION_NAMES)
            column_type = "NUMERIC(10, 2)" if "amounts" in result_type else "NUMERIC"
            answers = [[value for (value,) in connection.execute(
                f"SELECT v::{column_type} FROM ({query.format(f'{a}::int', f'{b}::int')}) AS q (v)")]
                for a, b in ARGUMENTS]
            definition = format_definition(generator, name, query, result_type)
            list_calls = list_scalar_calls if result_type == "NUMERIC" else list_set_calls
            try:
                connection.execute(definition)
            except psycopg.Error as error:
                differences.append(f"{definition}: {error}")
                continue
            for call, expected in list_calls(name, answers):
                if (actual := fetch_column(connection, call)) != expected:
                    differences.append(f"{definition}; {call}: {actual} instead of {expected}")
            connection.execute(f"DROP FUNCTION {name}")
    assert not differences, f"{len(differences)} differences:\n" + "\n".join(differences[:10])


def test_return_body_takes_numbered_parameters(connection, unique_name):
    connection.execute(f"CREATE FUNCTION {unique_name}(INT, INT) RETURNS INT RETURN $1 - $2")
    assert connection.execute(f"SELECT {unique_name}(%s, %s)", [5, 3]).fetchone() == (2,)
    with pytest.raises(psycopg.errors.UndefinedParameter):
        connection.execute(f"CREATE FUNCTION {unique_name}_other(a INT DEFAULT $1) RETURNS INT RETURN a")
