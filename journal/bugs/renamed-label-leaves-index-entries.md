# RENAME VALUE left stale entries in an index that orders the enum

- Found by: an independent tester of long operations (a model).
- Symptom: With `WHERE state < 'paid'`, the old entries stayed, and a later valid row got 23505. With `WHERE state > 'sent'`, the renaming got XX002.
- Cause: The label was renamed before the rows. The old value then sorted last, so SQLite misjudged whether its entry existed.
- Fix: Both names have the label's position, and compare as equal, until the rows are rewritten. The upgrade rebuilds all partial indexes, which removes what 0.4.0 has left.
- Cost: The statement uses one OID.
- Tests: `test_renamed_label_keeps_its_position_in_indexes`, `test_stale_entry_of_a_renamed_label_is_removed`.
