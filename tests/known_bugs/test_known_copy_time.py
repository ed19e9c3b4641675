"""A known issue of COPY. The test states the right behavior, and fails."""

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


def test_large_copy_in_a_block_has_its_own_statement_timestamp(connection, unique_name):
    connection.execute(f"""CREATE TABLE {unique_name} (
                               padding TEXT, loaded_at TIMESTAMPTZ DEFAULT statement_timestamp())""")
    with connection.transaction():
        connection.execute("SELECT now(), pg_sleep(0.01)")
        (earlier_time,) = connection.execute("SELECT statement_timestamp()").fetchone()
        with connection.cursor().copy(f"COPY {unique_name} (padding) FROM STDIN") as copy:
            copy.write(("x" * 2000 + "\n") * 4500)
    assert connection.execute(f"SELECT min(loaded_at) FROM {unique_name}").fetchone()[0] >= earlier_time
