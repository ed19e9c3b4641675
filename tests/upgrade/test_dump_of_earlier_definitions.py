"""pg_dump writes the definitions of an earlier release, whose source is not stored, in PostgreSQL's SQL."""

import os
import subprocess
from pathlib import Path

import psycopg
import pytest

from support.postgres import PROGRAM_DIRECTORY

pytestmark = pytest.mark.skipif("QUORATE_PREVIOUS_BINARY" not in os.environ,
                                reason="needs QUORATE_PREVIOUS_BINARY")

SCHEMA = """
    CREATE TABLE receipts (id BIGINT PRIMARY KEY, user_id BIGINT, amount NUMERIC(12,2) CHECK (amount*2 < 99),
                           paid_at TIMESTAMPTZ, due_on DATE DEFAULT CURRENT_DATE + 30, doc JSONB,
                           half BIGINT GENERATED ALWAYS AS (user_id / 2) STORED);
    CREATE INDEX by_shop ON receipts ((doc ->> 'shop'), (amount * 2)) WHERE user_id + 1 > 0;
    CREATE VIEW totals AS
        SELECT user_id, sum(amount) AS total, round(avg(amount) * 1.2, 2) AS gross,
               user_id::numeric / 4 AS share, max(extract(year FROM paid_at)) AS last_year,
               max(half)::text AS label
        FROM receipts WHERE paid_at + INTERVAL '1 day' > '2026-01-01' GROUP BY user_id;
    INSERT INTO receipts (id, user_id, amount, paid_at, doc)
    VALUES (1, 7, 1.50, '2026-01-02', '{"shop": "a"}'), (2, 7, 2.25, '2025-12-31 12:00', NULL)"""


def test_dump_restores_to_postgres(deploy, postgres_database):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes(Path(os.environ["QUORATE_PREVIOUS_BINARY"]))
    node.query(SCHEMA)
    deployment.stop_node(node)
    deployment.start_nodes()
    dump = subprocess.check_output([PROGRAM_DIRECTORY / "pg_dump", node.connection_string])
    subprocess.run(["psql", "--quiet", "--set=ON_ERROR_STOP=1", postgres_database], input=dump, check=True)
    query = "SELECT totals::text FROM totals"
    with psycopg.connect(postgres_database) as connection:
        rows = connection.execute(query).fetchall()
        assert rows == node.query(query) == [("(7,3.75,2.25,1.7500000000000000,2026,3)",)]
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("UPDATE receipts SET amount = 50")
