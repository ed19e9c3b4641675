"""An export keeps the definitions that need Quorate's functions only for their error checks."""

import contextlib
import sqlite3

import pytest


def test_integer_and_float_arithmetic_stays_in_an_export(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    deployment.nodes[0].query("""
        CREATE TABLE trips (cents INTEGER CHECK (cents % 5 = 0), miles REAL,
                            half INTEGER AS ((cents + 1) / 2));
        CREATE TABLE audit (doubled INTEGER);
        CREATE INDEX trips_by_cost ON trips (miles * 0.5);
        CREATE VIEW totals AS
            SELECT sum(miles) / 2 AS miles, sum(half), (SELECT doubled FROM audit) AS doubled FROM trips;
        CREATE TRIGGER log_trip AFTER INSERT ON trips BEGIN INSERT INTO audit VALUES (new.cents * 2); END""")
    path = tmp_path / "export.sqlite"
    assert "note:" not in deployment.run_command("export", "--output", path)

    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("INSERT INTO trips VALUES (15, 3)")
        assert database.execute("SELECT * FROM totals").fetchall() == [(1.5, 8, 30)]
        with pytest.raises(sqlite3.IntegrityError):
            database.execute("INSERT INTO trips VALUES (16, 3)")
