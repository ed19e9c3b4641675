"""Random jsonpath expressions give PostgreSQL's items or errors."""

import random

import psycopg
import pytest

DOCUMENTS = ['{"a": [1, 2.50, -3, "x", null, [4, {"b": true}]], "b": {"a": "12", "c": []}, "c": 2}', "7",
             '[{"a": 1, "b": "xy"}, {"a": [2, 3]}, [[5]], false]']
LITERALS = ["1", "2.5", "0", '"x"', "true", "null", "$v", "$w"]
METHODS = ["type", "size", "abs", "floor", "ceiling", "double", "number", "bigint", "string"]
FUNCTIONS = ["jsonb_path_query_array", "jsonb_path_exists", "jsonb_path_match"]


def make_accessor(generator, depth):
    choices = [".a", ".b", '."c"', ".*", "[*]", "[*]", "[0]", "[1 to last]", "[last - 1, 0]", ".**",
               ".**{1 to 2}", ".**{last}", f".{generator.choice(METHODS)}()"]
    if depth > 0 and generator.random() < 0.25:
        return f" ? ({make_predicate(generator, depth - 1, '@')})"
    return generator.choice(choices)


def make_value(generator, depth, start):
    if depth > 0 and generator.random() < 0.15:
        left, right = (make_value(generator, depth - 1, start) for _ in range(2))
        return generator.choice([f"({left} {symbol} {right})" for symbol in "+-*/%"] + [f"(-{left})"])
    if generator.random() < 0.2:
        return generator.choice(LITERALS)
    return start + "".join(make_accessor(generator, depth) for _ in range(generator.randrange(4)))


def make_predicate(generator, depth, start):
    if depth > 0 and generator.random() < 0.3:
        left, right = (make_predicate(generator, depth - 1, start) for _ in range(2))
        return generator.choice([f"{left} && {right}", f"{left} || {right}", f"!({left})",
                                 f"({left}) is unknown"])
    value = make_value(generator, depth, start)
    other = generator.choice(LITERALS + [make_value(generator, depth, start)])
    return generator.choice([f"{value} {symbol} {other}" for symbol in ("==", "!=", "<", ">=")] + [
        f"exists({value})", f'{value} starts with "x"', f'{value} like_regex "^X" flag "i"'])


def damage_text(generator, text):
    offset = generator.randrange(len(text))
    return text[:offset] + generator.choice(["", *'.()[]"$@ !']) + text[offset + 1:]


def evaluate_path(connection, function, *arguments):
    """Returns the result, or "error"."""
    try:
        query = f"""SELECT {function}(%s::jsonb, %s, '{{"v": 2, "w": [1, "x"]}}', %s)::text"""
        return connection.execute(query, arguments).fetchone()
    except (psycopg.DataError, psycopg.ProgrammingError, psycopg.NotSupportedError):
        return "error"


@pytest.mark.parametrize("seed", range(2))
def test_random_paths_agree(connection, postgres_database, seed):
    generator = random.Random(seed)
    with psycopg.connect(postgres_database, autocommit=True) as postgres:
        if postgres.info.server_version < 170000:
            pytest.skip("the methods need PostgreSQL 17")
        differences = []
        for _ in range(2000):
            path = generator.choice(["", "strict "]) + generator.choice([make_value, make_predicate])(
                generator, 2, "$")
            is_damaged = generator.random() < 0.2
            case = (generator.choice(FUNCTIONS), generator.choice(DOCUMENTS),
                    damage_text(generator, path) if is_damaged else path, generator.random() < 0.3)
            expected, actual = evaluate_path(postgres, *case), evaluate_path(connection, *case)
            if actual != expected and not (is_damaged and actual == "error"):
                differences.append((case, expected, actual))
    assert sorted(differences, key=lambda difference: len(difference[0][2]))[:5] == []
