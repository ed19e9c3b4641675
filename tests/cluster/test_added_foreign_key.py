"""PostgreSQL has no foreign key on a virtual generated column, so it cannot be the oracle here."""

import psycopg
import pytest


def test_added_generated_column_needs_its_parents(cluster):
    with psycopg.connect(cluster.nodes[-1].connection_string, autocommit=True) as connection:
        connection.execute("CREATE TABLE users (id INT PRIMARY KEY)")
        connection.execute("CREATE TABLE events (code INT)")
        connection.execute("INSERT INTO events VALUES (70), (NULL)")
        statement = "ALTER TABLE events ADD user_id INT GENERATED ALWAYS AS (code / 10) REFERENCES users"
        with pytest.raises(psycopg.errors.ForeignKeyViolation):
            connection.execute(statement)
        connection.execute("INSERT INTO users VALUES (7)")
        connection.execute(statement)
