"""A script has the same replies and effects whether it is sent singly, pipelined or as queries."""

import random

import pytest

from support.protocol import SYNC, Client, make_execution, make_query, open_session_socket

SCRIPT_COUNT = 100
# They fail when they are executed, at Parse, and in the session.
FAILING_STATEMENTS = ["INSERT INTO items VALUES (0)", "SELECT * FROM missing", "SET lock_timeout = 'never'",
                      "FETCH 1 FROM missing"]
SESSION_STATEMENTS = ["FETCH 2 FROM earlier", "MOVE 1 IN earlier", "CLOSE earlier", "DEALLOCATE prepared",
                      "SELECT pg_advisory_unlock_all()", "SELECT pg_advisory_lock({key})",
                      "SELECT pg_advisory_unlock({key})", "SET lock_timeout = {number}000",
                      "SHOW lock_timeout"]
COMMON_STATEMENTS = ["INSERT INTO items VALUES ({number})", "SELECT count(*) FROM items"]
BLOCK_STATEMENTS = ["DECLARE later CURSOR WITH HOLD FOR SELECT * FROM items ORDER BY id",
                    "LOCK TABLE items IN ACCESS SHARE MODE", "SAVEPOINT s"]
FAILING_COMMIT = "INSERT INTO children VALUES (-1)"
SETUP = ["DISCARD ALL", "SET quorate.read_consistency = session", "SET search_path = {schema}",
         "DELETE FROM items WHERE id != 0", "PREPARE prepared AS SELECT 1",
         "DECLARE earlier CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 9)"]
PROBES = ["FETCH ALL FROM earlier", "FETCH ALL FROM later", "DEALLOCATE prepared", "SHOW lock_timeout",
          "SELECT * FROM items ORDER BY id", *["SELECT pg_advisory_unlock({key})"] * 3]


def generate_script(generator, key):
    """Each script draws on a few kinds of statement, so that they meet often."""
    choices = (generator.sample(SESSION_STATEMENTS, generator.randint(0, 3)) + COMMON_STATEMENTS,
               generator.sample(BLOCK_STATEMENTS, 1) * 3,
               generator.choice(FAILING_STATEMENTS + FAILING_STATEMENTS[:1] * 2 + [FAILING_COMMIT] * 5))
    numbers = iter(range(10, 100))
    script = [[f"SELECT pg_advisory_lock({key})"]] * generator.randrange(2)
    script += [generate_command(generator, choices, key, numbers) for _ in range(4)]
    return script + [[text.format(key=key)] for text in PROBES]


def generate_command(generator, choices, key, numbers):
    """Returns the statements of one transaction, which is a batch or a whole block."""
    statements, block_statements, failure = choices
    is_block = generator.random() < 0.6
    body = generator.choices(statements + block_statements * is_block, k=generator.randint(1, 3))
    if generator.random() < 0.4 and (is_block or failure != FAILING_COMMIT):
        body.insert(generator.randrange(len(body)), failure)
    body = [text.format(key=key, number=next(numbers)) for text in body]
    if is_block:
        return ["BEGIN", *body, "COMMIT"]
    return ["COMMIT"] * (generator.random() < 0.3) + body


def has_error(replies):
    return any(len(message_type) > 1 for message_type, _ in replies)


def run_singly(client, statements):
    """Sends each statement in a round trip of its own, and skips those after an error."""
    replies = []
    is_block = statements[0] == "BEGIN"
    if statements[0] == "COMMIT":
        replies, statements = client.run_with_sync(statements[:1])[:-1], statements[1:]
    if not is_block:
        client.run_with_sync(["BEGIN"])
    for text in statements:
        replies += client.run_with_sync([text])[:-1]
        if has_error(replies):
            break
    return replies + client.run_with_sync(["ROLLBACK" if has_error(replies) else "COMMIT"])[-1:]


def run_pipelined(client, packets):
    client.socket.sendall(b"".join(packets))
    return [client.send_packet(b"") for _ in packets]


RUNNERS = {
    "singly": lambda client, script: [run_singly(client, command) for command in script],
    "pipelined": lambda client, script: run_pipelined(
        client, [b"".join(map(make_execution, command)) + SYNC for command in script]),
    "queries": lambda client, script: run_pipelined(
        client, [make_query("; ".join(command)) for command in script])}


@pytest.mark.parametrize("seed", range(6))
def test_script_has_the_same_effects_in_each_form(connection, unique_name, seed):
    connection.execute(f"""CREATE SCHEMA {unique_name}; SET search_path = {unique_name};
        CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (0);
        CREATE TABLE children (id INT REFERENCES items DEFERRABLE INITIALLY DEFERRED)""")
    generator = random.Random(seed)
    key = connection.info.backend_pid
    differences = []
    with open_session_socket(connection.info.dsn + f" password={connection.info.password}") as session_socket:
        client = Client(session_socket)
        for _ in range(SCRIPT_COUNT):
            script = generate_script(generator, key)
            outcomes = {}
            for form, run_script in RUNNERS.items():
                for text in ["ROLLBACK", *SETUP]:
                    replies = client.run_simple_query([text.format(schema=unique_name, key=key)])
                    assert not has_error(replies), text
                outcomes[form] = run_script(client, script)
            differences += [
                next(f"{form}: {command} gives {actual}, not {expected}, in {script[:5]}"
                     for command, actual, expected in zip(script, outcomes[form], outcomes["singly"])
                     if actual != expected)
                for form in outcomes if outcomes[form] != outcomes["singly"]]
    assert not differences, "\n".join(differences)


def test_cursor_cannot_go_on_after_a_failed_fetch(connection):
    with open_session_socket(connection.info.dsn + f" password={connection.info.password}") as session_socket:
        client = Client(session_socket)
        client.run_simple_query(["DECLARE c NO SCROLL CURSOR WITH HOLD FOR "
                                 "SELECT 1 / (50000 - i) FROM generate_series(1, 50000) i"])
        assert client.run_simple_query(["MOVE 60000 IN c"])[0][0] == "22012"
        assert client.run_simple_query(["FETCH 1 FROM c"])[0][0] == "55000"
