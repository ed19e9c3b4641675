"""Writes that run in several steps, or that draw times, give every replica the same rows."""

import psycopg
import pytest


@pytest.mark.parametrize("is_block", [False, True])
def test_replicas_agree_after_merge_and_writes_in_with(cluster, unique_name, is_block):
    statements = [
        "MERGE INTO {0} t USING generate_series(1, 300) n ON id = n WHEN MATCHED AND n = 1 THEN DELETE "
        "WHEN MATCHED THEN UPDATE SET total = total + n WHEN NOT MATCHED THEN INSERT VALUES (n, 'NaN')",
        "WITH a AS (UPDATE {0} SET total = 1 WHERE id = 3) "
        "UPDATE {0} SET total = (SELECT count(*) FROM {0} WHERE total = 'NaN') WHERE id = 4",
        "INSERT INTO {0} VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET total = 7 "
        "RETURNING xmax = 0, old.total"]
    options = {"autocommit": not is_block, "cursor_factory": psycopg.ClientCursor}
    with cluster.nodes[-1].connect(**options) as connection:
        connection.execute(f"""CREATE TABLE {unique_name} (id INT PRIMARY KEY, total NUMERIC(9,2),
                               key UUID DEFAULT uuidv7(), made_at TIMESTAMPTZ DEFAULT clock_timestamp())""")
        connection.commit()
        connection.execute(f"INSERT INTO {unique_name} VALUES (1, 5), (2, 5)")
        cursors = [connection.execute(statement.format(unique_name)) for statement in statements]
        assert [cursor.statusmessage for cursor in cursors] == ["MERGE 300", "UPDATE 1", "INSERT 0 1"]
        assert cursors[-1].fetchall() == [(False, 7)]
    query = f"SELECT id, total::text, key, made_at FROM {unique_name} ORDER BY id"
    rows, *other_rows = (node.query(query) for node in cluster.nodes)
    assert [row[:2] for row in rows[:4]] == [(2, "7.00"), (3, "1.00"), (4, "298.00"), (5, "NaN")]
    assert len({row[2] for row in rows}) == len({row[3] for row in rows[1:]}) + 1 == 299
    assert all(other == rows for other in other_rows)
