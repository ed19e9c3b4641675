"""statement_timeout stops a statement however few and expensive its steps are."""

import pytest

from support.sql import expect_sqlstate, make_series


def repeat_character(character, count):
    return f"printf('%.*c', {count}, '{character}')"


def make_json_object(prefix):
    return f"(SELECT json_group_object('{prefix}' || i, 1) FROM ({make_series(30_000)}))"


# Each takes seconds, in fewer than 4,096 steps of SQLite or in one call at its end.
SLOW_EXPRESSIONS = {
    "instr": f"instr({repeat_character('a', 1_600_000)}, {repeat_character('a', 800_000)} || 'b')",
    "trim": f"ltrim({repeat_character('a', 100_000)}, {repeat_character('b', 20_000)} || 'a')",
    "glob": f"glob('*' || {repeat_character('a', 20_000)} || 'b', {repeat_character('a', 200_000)})",
    "like": f"{repeat_character('a', 50_000)} LIKE '%' || {repeat_character('a', 10_000)} || 'b'",
    "json_patch": f"length(json_patch({make_json_object('a')}, {make_json_object('b')}))",
    "many_calls": f"(SELECT count(upper(replace({repeat_character('a', 2_000_000)}, 'a', 'é') || i))"
                  f" FROM ({make_series(100)}))",
}


@pytest.mark.parametrize("name", SLOW_EXPRESSIONS)
def test_timeout_stops_slow_function_calls(connection, name):
    connection.execute("SET statement_timeout = 200")
    with expect_sqlstate("57014"):
        connection.execute(f"SELECT {SLOW_EXPRESSIONS[name]}")
    assert connection.execute("SELECT instr('abc', 'c'), glob('a*', 'abc')::int").fetchall() == [(3, 1)]


def test_timeout_stops_count(start_cluster):
    cluster = start_cluster("--layout", "1", "--no-emulation")
    with cluster.nodes[0].connect() as connection:
        connection.execute(f"CREATE TABLE blobs AS SELECT zeroblob(3000) AS b FROM ({make_series(10_000)})")
        connection.execute("SET statement_timeout = 20")
        with expect_sqlstate("57014"):
            connection.execute("SELECT " + " + ".join(["(SELECT count(*) FROM blobs)"] * 200))


def test_timeout_stops_the_wait_for_sequence_values(start_cluster):
    cluster = start_cluster("--layout", "1,1,1", "--no-emulation")
    node = cluster.nodes[0]
    node.query("CREATE TABLE receipts (id SERIAL PRIMARY KEY)")
    with node.connect(autocommit=False, options="-c statement_timeout=1000") as connection:
        connection.execute("SELECT count(*) FROM receipts")
        for other_node in cluster.nodes[1:]:
            cluster.control(f"kill {other_node.name}")
        with expect_sqlstate("57014"):
            connection.execute("INSERT INTO receipts DEFAULT VALUES")


def test_timeout_stops_the_conversion_of_an_array(connection):
    connection.execute("SET statement_timeout = 200")
    with expect_sqlstate("57014"):
        connection.execute("SELECT %s::numeric[] IS NULL", ["{" + ",".join(["1e1960"] * 6000) + "}"])


@pytest.mark.parametrize("pattern", ["[0-7].{250}z", "[0-7](.{50}){5,}z", "[0-7]" + "." * 250 + "z"],
                         ids=["bound", "nested bounds", "long pattern"])
def test_timeout_stops_a_large_match(connection, pattern):
    query = "SELECT hex(randomblob(%s)) ~ %s"
    assert connection.execute(query, [1000, pattern]).fetchone() == (False,)
    assert connection.execute(query, [1_000_000, r"^\w+@\w+\.(com|org)$"]).fetchone() == (False,)
    connection.execute("SET statement_timeout = 200")
    with expect_sqlstate("57014"):
        connection.execute(query, [1_000_000, pattern])


@pytest.mark.parametrize("pattern", [
    "|".join(f"merchant_name_{index}x" for index in range(200)), r"\y\w{1,64}@[a-z.]{1,255}$",
    r"^(a )+\w{1,255}@.{1,99}"], ids=["alternatives", "address", "anchor"])
def test_large_match_gives_its_answer(connection, pattern):
    text = "a " * 500_000
    arguments = [text, pattern, text + "merchant_name_7x@example.org", pattern]
    assert connection.execute("SELECT %s ~ %s, %s ~ %s", arguments).fetchone() == (False, True)


@pytest.mark.parametrize("word_count, form", [(4000, "({})+"), (4000, "(x|({}) ?)+"), (1334, "({}){{1,3}}")])
def test_many_repeated_alternatives_need_a_short_text(connection, word_count, form):
    pattern = form.format("|".join(map(str, range(word_count))))
    assert connection.execute("SELECT %s ~ %s", ["7".rjust(12_490), pattern]).fetchone() == (True,)
    with expect_sqlstate("54000"):
        connection.execute("SELECT %s ~ %s", ["7".rjust(12_501), pattern])


@pytest.mark.parametrize("quantifier", ["?", "{1}", "{0,1}"])
def test_many_optional_alternatives_match_a_long_text(connection, quantifier):
    pattern = f"<({'|'.join(map(str, range(2700)))}){quantifier}>"
    for text, expected in (("<2699>", True), ("<2700>", False), ("<>", quantifier != "{1}")):
        assert connection.execute("SELECT %s ~ %s", [text.rjust(21_000), pattern]).fetchone() == (expected,)
