# An upgrade turned one damaged page into a cluster that did not start

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** With an unread damaged page under an expression index on every node, all moved their state away and waited.

**Cause.** The rebuild of the index threw to the node's start, which treats damage as fatal.

**Fix.** In an upgrade from 2843095, or after a change of libraries, the step fails with a warning and the damage is reported, so a peer's state
replaces this one if there is any. The upgrade from 279b3df starts again, after a scan for the tables with damage. Their indexes and
generated columns get the earlier `lower` and `upper`, so that they match the stored entries, and no new query uses them.

**Cost.** That scan reads the whole database. A node with an intact peer [takes its snapshot instead](damaged-node-skips-migration.md).

**Test.** `test_damaged_page_under_an_expression_index_fails_only_its_statements` and
`test_upgrade_from_279b3df_migrates_all_but_the_damaged_table` in tests/upgrade/test_requests_and_damage.py.

## A damaged first page

**Found by** a developer (a model), who damaged page 1 on some nodes, and a table's page on the others.

**Symptom.** The cluster did not start if two of three voters, or the sole voter beside a non-voter, had that damage and came first in the order of IDs.

**Cause.** Such a node was chosen to combine the pages. It could not open the result, and moved its log and state to `damaged/`.

**Fix.** It reports the failure, the next node combines the pages, and it receives that node's snapshot.

**Test.** `test_node_with_an_intact_first_page_combines_the_pages`.
