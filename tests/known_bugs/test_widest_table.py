"""`verify` and `export` select the rowid beside all columns of a table."""

import pytest


@pytest.mark.known_bug
@pytest.mark.xfail(reason="known issue", strict=True, raises=AssertionError)
def test_verify_and_export_read_a_table_of_2000_columns(deploy, tmp_path):
    deployment = deploy()
    deployment.start_nodes()
    columns = ", ".join(f"c{index} INTEGER" for index in range(2000))
    deployment.nodes[0].query(f"CREATE TABLE wide ({columns})")
    deployment.run_command("verify")
    deployment.run_command("export", "--output", tmp_path / "export.sqlite")
