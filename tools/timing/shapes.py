"""The shapes of work that pgbench sends. They run on schema.sql."""

from dataclasses import dataclass
from pathlib import Path

SCHEMA = (Path(__file__).parent / "schema.sql").read_text()

# Sets a uniform account, an account among the lowest few thousand, and a key that practically never repeats.
VARIABLES = r"""
\set account random(1, 200000)
\set popular_account random_exponential(1, 200000, 50)
\set id random(1, 9000000000000000000)
\set amount random(1, 99999)
"""

COUNT_EVENTS = "SELECT count(*) FROM events"
SUM_BALANCES = "SELECT sum(balance) FROM accounts"
INSERT_EVENT = """INSERT INTO events (account_id, id, amount, note)
VALUES (:popular_account, :id, :amount, 'card');"""
UPDATE_ACCOUNT = "UPDATE accounts SET balance = balance + 1 WHERE id = :account;"
READ_ACCOUNT = "SELECT balance, name FROM accounts WHERE id = :account;"
READ_RANGE = r"""\set last :account + 20
SELECT id, balance, name FROM accounts WHERE id BETWEEN :account AND :last;"""


@dataclass(frozen=True)
class Shape:
    script: str
    count_query: str  # Its result must rise by one for each run of the script.
    mode: str = "prepared"
    rate: int = 10_000  # The default number of runs a second.
    client_count: int = 800
    statement_count: int = 1  # CPU time is reported for each of them.


def make_document_shape(byte_count: int, rate: int, client_count: int) -> Shape:
    """Each client fetches its own random text once."""
    script = (f"\\if :is_first_run\nSELECT hex(randomblob({byte_count // 2})) AS body \\gset\n"
              "\\set is_first_run 0\n\\endif\nINSERT INTO documents VALUES (:id, :body);")
    return Shape(script, "SELECT count(*) FROM documents", rate=rate, client_count=client_count)


def make_read_shape(read: str, mode: str) -> Shape:
    return Shape("\n".join([read] * 5 + [UPDATE_ACCOUNT]), SUM_BALANCES, mode, rate=3000, statement_count=6)


SHAPES = {
    "insert": Shape(INSERT_EVENT, COUNT_EVENTS),
    "insert-extended": Shape(INSERT_EVENT, COUNT_EVENTS, "extended"),
    "insert-literals": Shape(INSERT_EVENT, COUNT_EVENTS, "simple"),
    "update": Shape(UPDATE_ACCOUNT, SUM_BALANCES),
    "update-literals": Shape(UPDATE_ACCOUNT, SUM_BALANCES, "simple"),
    "uuid-keys": Shape("INSERT INTO tokens VALUES (gen_random_uuid(), :account);",
                       "SELECT count(*) FROM tokens"),
    "trigger-and-foreign-key": Shape("INSERT INTO orders VALUES (:id, :account);", SUM_BALANCES),
    "rows-4kb": make_document_shape(4000, rate=4000, client_count=200),
    "rows-200kb": make_document_shape(200_000, rate=100, client_count=20),
    "hot-transfers": Shape("\\set source random(1, 10)\n\\set target random(1, 10)\n"
                           "CALL transfer(:id, :source, :target);", "SELECT count(*) FROM transfers"),
    "jobs": Shape("SELECT enqueue('credit', :account);", SUM_BALANCES),
    "point-reads": make_read_shape(READ_ACCOUNT, "prepared"),
    "point-reads-literals": make_read_shape(READ_ACCOUNT, "simple"),
    "range-reads": make_read_shape(READ_RANGE, "prepared"),
    "block-insert": Shape("BEGIN;\nINSERT INTO tickets (account_id) VALUES (:account) RETURNING id;\nCOMMIT;",
                          "SELECT count(*) FROM tickets"),
    "block-read-update": Shape(f"BEGIN;\n{READ_ACCOUNT}\n{UPDATE_ACCOUNT}\nCOMMIT;", SUM_BALANCES),
}
