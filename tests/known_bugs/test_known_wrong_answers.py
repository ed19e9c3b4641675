"""The README's known wrong answers of SQL statements. Each test states the right behavior, and fails."""

import pytest

pytestmark = [pytest.mark.known_bug, pytest.mark.xfail(reason="known issue", strict=False)]


def test_collation_c_maps_only_ascii_letters(connection):
    assert connection.execute("""SELECT lower('ÉMILE' COLLATE "C")""").fetchone() == ("Émile",)
