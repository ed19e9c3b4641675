"""The README's known issue of NUMERIC beside untyped values."""

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=True)]


@pytest.mark.parametrize("condition", ["id IN (untyped, n)", "nullif(n, untyped - 1) IS NULL"])
def test_untyped_operand_does_not_round_a_numeric(connection, unique_name, condition):
    connection.execute(f"""CREATE TABLE {unique_name} (id INTEGER, n NUMERIC, untyped);
                           INSERT INTO {unique_name} VALUES (1, 1.00000000000000000001, 2)""")
    assert connection.execute(f"SELECT id FROM {unique_name} WHERE {condition}").fetchall() == []
