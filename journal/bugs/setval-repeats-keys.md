# Serial keys repeated after a block's setval

Found by independent testers of writes and of client histories (models).

**Symptom.** Keys that other sessions drew between a block's `setval` and its `COMMIT` or `ROLLBACK` were issued again. `setval(s, nextval(s) + 49)` in a block
moved the sequence down. A failed commit or a closed connection undid `setval`.

**Cause.** `setval` took effect only when its transaction ended. A block's `nextval` comes from the node's cache, which can be far below the latest key.

**Fix.** The node commits the change at once, as a command whose expectation makes the master choose the same new counter as the block. Both then draw from
one counter. At `COMMIT`, the replay draws from the states that the block saw, and does not store the change again. Without that, every block that inserts
before its `setval` would get 40001. A sequence that the block created is stored by the replay, as before.

A statement that calls `setval` discards the cache before each `nextval`. A `setval` at or above the value of an earlier statement's `nextval` gives 40001
if others had drawn higher values. Never lowering the sequence at the end of the block was rejected: the node cannot tell issued values from cached
ones, so `setval(s, 1, false)` could not have been kept.

**Cost.** One more commit for each statement's `setval` in a block. A rollback can leave a gap of the cached values.

**Test.** `tests/cluster/test_sequences.py`: `test_setval_in_a_block_takes_effect_at_once`, `test_setval_does_not_start_from_an_old_cached_value`.
