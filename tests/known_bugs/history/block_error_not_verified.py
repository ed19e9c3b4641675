"""COMMIT compares only the SQLSTATE of a failed statement, so a block with a savepoint is not serializable.

The block learns from a 23505 which unique constraint its INSERT violates, and records that. A concurrent command
changes which one it is, and counts the records. No serial order gives both answers.
--control runs the other command after the COMMIT.
"""

import psycopg

from common import fetch_value, run_check, start_cluster


def find_violations(is_control):
    with start_cluster() as cluster:
        connection = cluster.open_connection("a1")
        block_connection = cluster.open_connection("b1")
        connection.execute("""
            CREATE TABLE users (name TEXT UNIQUE, email TEXT UNIQUE);
            INSERT INTO users VALUES ('ann', 'old@example.com');
            CREATE TABLE rejections (constraint_name TEXT);
            CREATE PROCEDURE rename_user() AS $$
              UPDATE users SET name = 'anna', email = 'new@example.com';
              SELECT count(*) FROM rejections;
            $$""")
        try:
            with block_connection.transaction():
                try:
                    with block_connection.transaction():
                        block_connection.execute("INSERT INTO users VALUES ('ann', 'new@example.com')")
                except psycopg.errors.UniqueViolation as error:
                    constraint_name = error.diag.constraint_name
                block_connection.execute("INSERT INTO rejections VALUES (%s)", [constraint_name])
                if not is_control:
                    rejection_count = fetch_value(connection, "CALL rename_user()")
        except psycopg.errors.SerializationFailure:
            return []
        if is_control:
            rejection_count = fetch_value(connection, "CALL rename_user()")
        if (constraint_name, rejection_count) in [("users_name_key", 1), ("users_email_key", 0)]:
            return []
        return [f"both committed: the block saw {constraint_name}, so it precedes rename_user, which counted "
                f"{rejection_count} rejections, so it precedes the block"]


run_check(find_violations, "the two transactions have a serial order")
