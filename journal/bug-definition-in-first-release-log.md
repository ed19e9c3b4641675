# A crashed log of 279b3df with ordinary definitions was refused

- Found by: an independent tester of the fixes (a model).
- Symptom: After a crash, a log with `CREATE TABLE c (a numeric(10,2) CHECK (a>0))` stopped the upgrade, with the data unchanged. So did a `SERIAL`, `FLOAT` or `JSONB` column, a view and a trigger.
- Cause: The digest of a definition covers its translation. For 2843095, success suffices unless the digest is that of a failure. The digest of a failure under 279b3df covers the error's wording, so it cannot be recognized, and that log needed the exact text.
- Fix: An entry names the last command that wrote a page it read, and a failed command writes none. So a later entry of the same term proves a definition's success. After a refusal, the node migrates a new copy of its checkpoint as 2843095 did, and replays again. Only proven definitions may differ, and not those with a form whose meaning has changed, such as `substr(x, -1)`. All other commands need their exact digests.
- Rejected: Accepting every definition that succeeds now. A `DROP` or a trigger that 279b3df had refused would take effect.
- Cost: A second copy and replay. It needs every node of the cluster file, and converts only the `NUMERIC` columns that an upgrade through 2843095 converts.
- Test: `tests/upgrade/test_earlier_log_definitions.py`.

## Still open

A clean stop of 279b3df avoids the first two, which `test_crashed_log_with_a_definition_is_replayed` in `tests/known_bugs/test_earlier_definitions.py` shows.

- No entry proves the success of a definition that is the log's last command.
- A replayed `NUMERIC` without a precision gets the exact form, so the log's writes to it have other digests.
- A restore, and `backup --data-dir`, still need the exact text.
