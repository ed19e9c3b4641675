# Concurrent inserts exhaust a `SMALLSERIAL`

An independent tester of the core's fixes (a model) found it, and made the measurements.

- Symptom: Eight autocommit clients each copied 1,000 rows three times. After 8,000 to 10,000 rows, every insert got 22003. One client at a time stored all 24,000.
- Cause: Each attempt that fails validation on the master draws new values. Only an announced long task reuses them (`master_attempts.cc`, `task_scheduler.cc`).
- Failed attempt: In 18be533 a command kept its values for its next attempt, which ended the gaps. An independent tester of the fix (a model) showed that it then read newer rows but wrote an older key.
  800 deposits by `INSERT … SELECT balance + 1 … ORDER BY id DESC LIMIT 1` ended at 702. That is worse than 22003, so it was reverted.
- Fix: An attempt takes the keys of a small sequence from above the counter without advancing it, and claims them when it is installed. A conflict then wastes nothing, and each attempt's keys exceed all that it has read.
  If others have drawn meanwhile although no page conflicts, the command runs once more, with ordinary draws. Larger sequences keep those, so that commands which share only a sequence never conflict.
- Test: `test_concurrent_inserts_do_not_exhaust_a_small_sequence` in `tests/cluster/test_key_order.py`.
