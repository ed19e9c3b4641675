"""A backup does not silently keep pages that are wrong under valid checksums."""

from support.database_file import replace_stored_text
from support.leaked_pages import back_up_after_drop_of_damaged_table
from support.small_disk import try_query
from support.waiting import wait_until


def test_chain_starts_anew_after_a_wrong_page_was_corrected(deploy, tmp_path):
    deployment = deploy("a1", "b1", "c1")
    deployment.set_keys(verify_interval="1000d")
    deployment.start_nodes()
    node = deployment.nodes[-1]
    node.query("CREATE TABLE notes AS SELECT 'orig' || 'inal' AS body; CREATE TABLE others (id INTEGER)")
    node.query("SELECT 1")
    deployment.stop_node(node)
    replace_stored_text(node, "original", "modified")
    deployment.start_node(node)
    wait_until(node.is_healthy, f"{node.name} serves")
    deployment.run_command("backup", "--node", "c1", "--output", tmp_path / "first")
    deployment.run_command("verify", "--in-place", expected_exit_code=1)
    wait_until(lambda: try_query(node) == [("original",)], "c1 has corrected its page")

    for name, base_name, is_full in (("second", "first", True), ("third", "second", False)):
        node.query("INSERT INTO others VALUES (1)")
        deployment.run_command("backup", "--node", "a1", "--base", tmp_path / base_name,
                               "--output", tmp_path / name)
        assert (tmp_path / name / "pages").exists() == is_full
    assert deploy().start_from_backup(tmp_path / "third").query("SELECT body FROM notes") == [("original",)]


def test_backup_of_an_inconsistent_database_is_written_and_fails(deploy, tmp_path):
    deployment = deploy()
    [node] = deployment.nodes
    deployment.start_nodes()
    node.query("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);"
               "INSERT INTO notes VALUES (65, 'a'), (66, 'b'), (67, 'c');"
               "CREATE TABLE others AS SELECT 1 AS id")
    deployment.stop_node(node)
    # A cell has its size, its rowid, and a record. This puts the rowids out of order.
    replace_stored_text(node, "\x04B\x03\x00\x0fb", "\x04Z\x03\x00\x0fb")
    deployment.start_nodes()
    output = deployment.run_command("backup", "--output", tmp_path / "backup", expected_exit_code=1)
    assert "the backup is written, but is inconsistent" in output
    assert deploy().start_from_backup(tmp_path / "backup").query("SELECT id FROM others") == [(1,)]


def test_leaked_pages_fail_no_backup(deploy, tmp_path):
    back_up_after_drop_of_damaged_table(deploy(), tmp_path / "backup")
    node = deploy().start_from_backup(tmp_path / "backup")
    assert node.query("SELECT to_regclass('documents')") == [(None,)]
