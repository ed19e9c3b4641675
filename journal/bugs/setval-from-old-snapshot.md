# A block's setval relied on an old snapshot

- Found by: an independent tester of client histories (a model).
- Symptom: `setval(s, nextval(s) + 49)` in a block reserved keys that another `setval` had reserved. The retry of a committed request ID repeated its `setval`. Both came with the fix in `setval-repeats-keys.md`.
- Cause: The command that commits a block's `setval` checked nothing, and the replay at `COMMIT` drew from the block's counters although they had been replaced.
- Fix: That command gives 40001 unless the counter that it replaces is current and the request IDs are unused. After the block's last `setval`, the replay draws from the current counter.
- Cost: More blocks get 40001, such as one that returned a key drawn after its last `setval`, if another `setval` precedes its commit. `test_setval_in_a_block_takes_effect_at_once` expected that block to commit, and now ends it with a `setval`.
- Test: `test_setval_does_not_start_from_a_replaced_counter`, `test_block_does_not_commit_keys_of_a_replaced_counter` and `test_retry_on_an_old_snapshot_does_not_repeat_setval` in `tests/cluster/test_sequences.py`.
- Second fix: A tester of these fixes (a model) found that `COMMIT` accepted a procedure whose `setval` now got another value, and that a `COMMIT` with 40001 kept a `setval` that only its replay had called.
  The replay now compares the calls, and keeps none if it fails (`test_commit_compares_the_calls_of_setval`).
- Related: `setval-before-request-id.md`.
- Not a bug: `setval(s, max(id))` on an old snapshot lowers the sequence even if the block does not commit. PostgreSQL 18 does the same in a serializable transaction.
