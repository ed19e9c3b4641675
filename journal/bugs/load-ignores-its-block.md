# A large COPY ignored changes of sequences, enums and deferred keys

**Found by** an independent tester, who compared blocks with PostgreSQL.

**Symptoms.**

- After `TRUNCATE … RESTART IDENTITY` or `ALTER SEQUENCE` in its block, the rows got keys from the old position. The restart then took effect at the commit, so later inserts collided with them.
- `ALTER TYPE … RENAME VALUE` during a load into an empty table changed no row, so it did not wait. The load then published rows with a label that the enum lacked.
- A block that had inserted children, or deleted the parents, under a deferred foreign key got 23503 at `COMMIT`, although the load had supplied the parents.

**Cause.** The steps are commands of their own, and see only committed state. The plan compared and locked the text of the tables' definitions, and nothing else that an insert reads.

**Fix.** The digest of the definitions covers enum labels and sequence options, and another transaction's restart waits. The block's own restarts travel in the load's definition, because a reload commonly begins with one.
SQLite only counts deferred violations, and a step cannot lower the block's count. So such a `COPY` is one command, or gets 54000 with that reason.

**Tests.** Three in `tests/cluster/test_large_loads.py`, with `sequence` in their names.
