# A portal that was never executed failed its batch

- Found by: the developer of the fix in `cursor-sees-later-writes.md` (a model).
- Symptom: A batch that bound `SELECT 1 / count(*) FROM t` to a named portal, and executed only a `DELETE`, got 22012.
- Cause: A cursor has the rows as of its Bind, so its query became a statement of the batch, before the write.
- Fix: When the batch is submitted, an empty statement replaces the query of each portal that has had no Execute.
  If the batch runs on the client's node first, after a Flush or a `BEGIN`, the query is tried as a read, and the portal keeps its error for its first Execute.
- Cost: In that last case, a query that succeeds runs twice on the node.
- Test: `test_portal_that_is_never_executed_fails_no_batch` and `test_cursor_fails_its_batch_only_if_it_is_fetched` in `tests/cluster/test_extended_protocol.py`.
