"""The SQL examples of the documentation, through psql."""

import re
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).parents[2]
COPY_DATA = "amount;due_on\n12.50;2026-04-15\n\\.\n"


@pytest.mark.parametrize("page, expected_lines", [
    ("README.md", ["1|7|1250"]),
    ("docs/sql.md", ["0.30", "id,amount,due_on,created_at"]),
    ("docs/monitoring.md", []),
])
def test_examples_run_in_order(run_client, page, expected_lines):
    blocks = re.findall(r"^```sql\n(.*?)^```", (ROOT_DIRECTORY / page).read_text(), re.MULTILINE | re.DOTALL)
    assert blocks
    script = re.sub(r"FROM STDIN.*\n", lambda match: match[0] + COPY_DATA, "".join(blocks))
    output = run_client("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", input=script).stdout
    assert set(expected_lines) <= set(output.splitlines())
