"""Acknowledged writes survive a crash of all nodes, and writes resume.

An UPDATE fails with 22001 in its ON UPDATE CASCADE action, and the next command is a CREATE PROCEDURE.
With `--control`, the UPDATE assigns a value that fits.
"""

from common import run_check
from restart_replay import check_replay_after_crash

SCHEMA = """
    CREATE TABLE currencies (code TEXT PRIMARY KEY);
    CREATE TABLE accounts (id BIGINT PRIMARY KEY, currency VARCHAR(3) REFERENCES currencies ON UPDATE CASCADE);
    INSERT INTO currencies VALUES ('USD');
    INSERT INTO accounts VALUES (1, 'USD')"""

run_check(lambda is_control: check_replay_after_crash(
    SCHEMA, f"UPDATE currencies SET code = '{'US$' if is_control else 'US dollar'}'",
    "CREATE PROCEDURE add_receipt(id BIGINT) AS $$ INSERT INTO receipts VALUES (:id) $$"))
