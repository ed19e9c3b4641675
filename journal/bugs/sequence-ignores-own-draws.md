# A sequence handed out again the values that its own command had drawn

- Found by: an independent tester of writes and schema changes (a model).
- Symptom: One query inserted three rows and then ran `ALTER SEQUENCE … MAXVALUE 999999`. The next row got 1 again. `setval(s, last_value)` did the same.
- Cause: Both read the counter's record, which gets a command's draws only when that command ends.
- Fix: The transaction keeps its highest draw of each counter, and `read_last_offset` takes the larger of the two.
- What remains: In an interactive block, `last_value` after the block's own draw can give 40001, since the node's reservation has moved the record past the snapshot. It did so before.
- Cost: One search of a list, which usually has one entry, for each draw.
- Test: `test_change_of_a_sequence_repeats_no_value` in `tests/cluster/test_own_sequence_draws.py`.
