# Retries and transaction control

All these faults came from [deferred statements](deferred-statements.md): the session acts on a message before it knows the results of earlier ones.

## A final error after a Flush

A Flush makes the statement run on a local snapshot. Its error never reached the master, so the request ID stayed unused and a late duplicate could commit.

| option | verdict |
| --- | --- |
| Commit a single request at the Flush. | A later statement before the Sync could fail, and the batch would no longer be all or nothing. |
| After a local error, submit the statement as an ordinary command. | It may succeed on the master, with the same fault. |
| **Submit it with its expectation.** | The master records any final error. A success differs from the expectation and has no effect, and the node tries again on a newer snapshot, up to 16 times. |

The same rule records a deferred foreign key's error at the Sync. What remains: a result that the client has seen after a Flush can still end in 40001 at the Sync.

## A retry with a write that has no ID

A pass over the command before it runs would parse each statement and read each record twice, and cannot serve an interactive block. `RetryGuard` watches the execution instead.
That alone missed the commonest case: the uncovered `INSERT` comes first, and fails on the key of the first attempt before the ID is reached. So after an error the guard
also reads the IDs of the remaining statements. An interactive client still gets that 23505, because it has not sent the ID yet.

An ID that the same command used earlier has not committed, so it does not count. The master used to turn 22023 in an interactive block into 40001, and now passes it on.

## The comparison with PostgreSQL

`tests/drivers/test_transaction_control.py` sends random groups of statements as a simple query, before one Sync, or with a Flush, and compares rows, tags, SQLSTATEs
and the transaction status. With the two known faults fixed, 10 of its 12 seeds still failed against PostgreSQL 18.

| input | was | cause |
| --- | --- | --- |
| `COMMIT; UPDATE …` (known) | results shifted | `COMMIT` kept a slot that no execution resolved. |
| `INSERT …; COMMIT; SELEC` (known) | committed | Statements were parsed one at a time. |
| a failing `INSERT`, then `BEGIN` | an aborted block | `BEGIN` took effect although the client saw it skipped. |
| a syntax error in an aborted block | 25P02 | Nothing was compiled there. |
| a failing statement of a block, `COMMIT`, Flush | idle | Only a Sync restored the aborted state. |

Then 60 seeds of 150 groups agreed. The syntax check translates each statement against an empty schema and keeps only syntax errors, so there is no second grammar.
It costs a query of several statements one more translation of each, on the connection's thread. That cost was not measured.
