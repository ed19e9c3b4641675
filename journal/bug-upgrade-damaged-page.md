# An upgrade turned one damaged page into a cluster that did not start

**Found by** a second independent tester of the operator's tools (a model).

**Symptom.** With an unread damaged page under an expression index on every node, all moved their state away and waited.

**Cause.** The rebuild of the index threw to the node's start, which treats damage as fatal.

**Fix.** In an upgrade from 2843095, or after a change of libraries, the step fails with a warning and the damage is reported, so a peer's state
replaces this one if there is any. The upgrade from 279b3df still stops: a skipped definition would differ between the nodes.

**Test.** `test_damaged_page_under_an_expression_index_fails_only_its_statements` in tests/upgrade/test_requests_and_damage.py.
