# A statement that ran again for a lock skipped keys

`test_statements_get_the_same_replies[named_objects]` failed once: after `TRUNCATE … RESTART IDENTITY`, a block's first key was the sequence's second value.

A block that has changed a row and then draws a key [locks that row](serial-keys-go-backward.md#blocks-that-update-one-row), and runs the statement again if the grant needs a newer snapshot. The first grant after 10 s without locks always needs one.
The second attempt drew new keys. So on an idle cluster `BEGIN; UPDATE …; INSERT … RETURNING id` could give 2 for a table's first row, and whether the test saw it depended on the time since the previous case's lock.

I first suspected reused counter names and a reservation that the master had executed twice. A loop of the case failed only in each node's first iteration, and a trace of the draws showed the second attempt.

| option | consequence |
| --- | --- |
| Accept gaps in the test. | Gaps are allowed, but a user who compares with PostgreSQL on an idle cluster would still see one. |
| Do not lock the rows that `TRUNCATE` deletes. | It fixes one case of the kind. |
| **The undone attempt returns its keys to the node's cache.** | The cache takes them only if it has issued nothing since, and its usual rule decides whether they are still in order. |

- Test: `test_statement_that_runs_again_for_a_lock_keeps_its_keys`.
