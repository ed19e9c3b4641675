"""Statements that pass another client's row lock."""

import psycopg
import pytest


@pytest.mark.xfail(reason="known issue", strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize("statement", ["ALTER TABLE {t} ADD COLUMN note TEXT", "SELECT * FROM {t}_locked"])
def test_statement_waits_for_a_row_lock(cluster, connection, table, statement):
    connection.execute(f"INSERT INTO {table} VALUES (1, 'new')")
    connection.execute(f"CREATE VIEW {table}_locked AS SELECT id FROM {table} FOR UPDATE")
    connection.execute("SET lock_timeout = 50")
    with cluster.nodes[0].connect() as holder, holder.transaction(force_rollback=True):
        holder.execute(f"SELECT * FROM {table} FOR UPDATE")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute(statement.format(t=table))
