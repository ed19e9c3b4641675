# A read missed a write that 22023 had acknowledged

- Found by: `quorate bench blocks`, whose exit code nobody had read: 11 of 12 runs failed.
- Symptom: a retry that had run `SET LOCAL quorate.request_id` got 22023 at its next statement, with a `quorate.commit_index` below the first attempt's. A `session` read at another node then missed the row.
- Cause: the first query replaces the block's snapshot, and checks the ID again. That error left as an exception, without the new snapshot's index, and without the wait for a quorum that the other path has. The empty command that does that wait dropped its index too.
- The kind: each caller passed its index on by hand. Errors of a description, and 40001 for an outdated snapshot, lost theirs in the same way.
- Fix: `DatabaseClient` records the index of every snapshot and write that the session awaits, and every reply reports the highest.
- Tests: `test_refused_retry_of_a_block_reports_the_index_of_its_first_attempt` and `test_failed_description_reports_the_index_of_its_schema` in `tests/cluster/test_request_ids.py`.
