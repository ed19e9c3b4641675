# `EUCLEAN` from one page restarted a node without end

- Found by: a review of the code's assumptions about Linux, and an independent tester of known faults who reproduced it (models).
- Symptom: A read that failed with `EUCLEAN` ended the node, and each start met it again. With `EIO` the node repairs itself.
- Cause: XFS reports damaged metadata as `EUCLEAN`, and ext4 an invalid extent. The list of errors that mean damage lacked it.
- Fix: It is in `kBadSectorErrors`.
- Test: `test_unreadable_sector_is_repaired_from_a_peer` in `tests/cluster/test_untrusted_files.py`.
