# A crashed log of 279b3df with ordinary definitions was refused

- Found by: an independent tester of the fixes (a model).
- Symptom: After a crash, a log with `CREATE TABLE c (a numeric(10,2) CHECK (a>0))` stopped the upgrade, with the data unchanged. So did a `SERIAL`, `FLOAT` or `JSONB` column, a view and a trigger.
- Cause: The digest of a definition covers its translation. For 2843095, success suffices unless the digest is that of a failure. The digest of a failure under 279b3df covers the error's wording, so it cannot be recognized, and that log needed the exact text.
- Fix that was undone: An entry names the last command that wrote a page it read, and a failed command writes none. So a later entry of the same term proves a definition's success. After a refusal, the node migrates a new copy of its checkpoint as 2843095 did, and replays again. Only proven definitions may differ, and not those with a form whose meaning has changed, such as `substr(x, -1)`. All other commands need their exact digests.
- Rejected: Accepting every definition that succeeds now. A `DROP` or a trigger that 279b3df had refused would take effect.
- Why it was undone: An independent tester of the fix (a model) found meanings that its list lacked. `CAST(x AS CHAR)` became `CHAR(1)`, so a trigger stored '5' for 5678, and a `SELECT *` view lost a column that the log added later. A refusal changes no data.
- Fix: A small translator repeats the text that 279b3df stored for column types, defaults, constants, indexes and plain views. It recognizes that release's statements by their closing comment. The digest must still match, and the migration then treats the definition as one from a checkpoint. Archives use the same path.
- Regression: An independent tester of the fix (a model) found four forms, such as `CHECK (email ~ '@')`, that only the general translator spells as 279b3df did. An entry whose digest differs is now executed once more with that translator, and counts only if its digest then matches. `tests/upgrade/test_corrected_commands.py` shows it.
- Open: A definition that converts a computed value, as most triggers with arithmetic do, is still refused. Its text needs the whole parser and resolver of 279b3df, about 3,500 lines. A clean stop of 279b3df avoids the refusal.
- Tests: `tests/upgrade/test_earlier_log_definitions.py`, whose case with computed values is expected to fail.
