# Unreadable sectors of the log stopped nodes

- Found by: an independent tester of storage (a model).
- Symptom: A node with one in a needed segment restarted for ever. A single node with one in unused space, or in `log/end`, exited.
- Cause: The error ended the recovery, and also the copy to `damaged/`, whereas a changed byte only fails a checksum.
- Fix: Those reads fill an unreadable block with bytes that fail any checksum. So does the source of a snapshot that accepts damaged records.
- Cost: None without damage.
- What remains: An unreadable block directly after the last frame counts as a lost frame, since it may have been one.
- Test: `test_unreadable_sector_without_log_entries_does_not_stop_a_single_node` and `test_node_with_an_unreadable_log_entry_catches_up` in `tests/cluster/test_repair_interactions.py`.
