# A large COPY checked deferred foreign keys at each step

- Found by: A review of the known issues (a model).
- Symptom: A block that loaded children and then added their parents got 23503.
- Cause: Each step commits to the load's forks, and SQLite checks its count of violations there.
- Fix: A step resets the count, and the load remembers that it had violations. The commit and `SET CONSTRAINTS` then validate the deferred keys of its tables. A block may also load the parent after the child.
- Rejected: Carrying the counted rows to the block, whose memory would grow with the load.
- Cost: Such a commit reads the whole table as one command. Deferred unique keys, and foreign keys beside a deferred `NOT VALID` one, are still checked by the steps.
- Test: `tests/cluster/test_deferred_long_checks.py`.
