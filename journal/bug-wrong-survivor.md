# "Lose a majority" chose the survivor that lacked the acknowledged writes

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A deposed master's backup, with 100 uncommitted writes, was chosen over one with 20 acknowledged writes.

**Cause.** The steps compared the terms of `/status`, which any message raises.

**Fix.** They compare the term of each log's last entry, which `backup` prints, and then its index.

**Test.** `test_uncommitted_tail_is_neither_joined_to_an_archive_nor_chosen_as_survivor` in tests/backup/test_histories.py. The fix is to a document,
so the test only shows that the new order chooses the right backup.
