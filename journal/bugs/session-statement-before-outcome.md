# Session statements acted before the deferred statements ahead of them had an outcome

- Found by: independent testers of clients, limits and transactions (models).
- Symptom:
  - `FETCH`, `MOVE`, `CLOSE`, `DEALLOCATE`, `PREPARE` and the advisory functions took effect behind a failed write, which should have skipped them.
  - A cursor `WITH HOLD` outlasted a failed `COMMIT`. A failed `FETCH` lost its rows, and the cursor went on.
  - A `COMMIT` outside a block took the next statement's result. A `session` read after `LOCK TABLE` missed its connection's pipelined write.
  - An error that the front end raised in a pipelined block left it aborted, so all later commands failed.
- Cause: Each session statement ran at once unless a list named it. Each of the other paths had a condition of its own for whether an outcome was pending.
- Fix:
  - The list is inverted: a session statement waits unless a rollback undoes all its effects (`is_undone_by_rollback`).
  - While a command only acquires its locks, its changes of session locks are tentative. Those of the statements that the master does not finish are undone, and an unlock releases only after the write.
  - A commit with a new held cursor is not pipelined, a `COMMIT` with a reply slot always resolves it, and a description waits for the pipeline. A failed fetch makes its cursor give 55000.
  - The session looks for `COMMIT` in what an error skips, and then ends the block as if the commit had met the error.
- Cost: A write before such a statement runs on its node first, so its commit can get 40001. A `FETCH` waits for the connection's earlier commands.
- Test: `tests/cluster/test_session_scripts.py` generates scripts, and compares them sent singly, pipelined and as queries. All six seeds fail on 0.4.0. It also found that the first fix missed a `COMMIT` that waits for a failing statement behind a savepoint.
