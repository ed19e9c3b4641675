# An open snapshot ignored stricter read settings

Found by independent testers of the clients and of client histories (models).

**Symptom.** After `BEGIN; SAVEPOINT s`, a read ignored a new `quorate.min_commit_index` or `linearizable`.

**Cause.** The settings were used only to open a snapshot.

**Fix.** Each round trip compares them with the snapshot. An unused snapshot is replaced, with its savepoints. A used one that is too old gives 40001.

**Cost.** One more snapshot in those cases.

**Test.** In `tests/cluster/test_session_state.py`, failing on 2843095: `test_open_snapshot_obeys_stricter_settings`.
