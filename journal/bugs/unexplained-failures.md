# Five failures that were each seen once

**Found by** the developers (models), in a benchmark and under [sanitizers](../thread-sanitizer.md). None has been reproduced, so none has a known cause, a fix or a test of its own.

| failure | attempt, with a release build on a shared machine |
| --- | --- |
| 12 s without a master in `bench site-loss` | 20 trials at 2,000 commands a second had a longest gap of 545 ms in the other sites. The full rate was not tried. |
| 57P03 in `test_random_transaction_control` | 3 runs of all its seeds passed. |
| A master exited without a log line, seconds after its election under kills and pauses. An independent tester of the fixes (a model) saw it, and did not record the exit status, so a signal from outside is possible. | 27 more runs passed. A node now [names the signal](silent-exit.md) that ends it. |
| 15 terms in `write_large_parameter` | 3 runs passed. |
| `KeyFilterReportsADamagedFirstBlockOfALaterTable` | 210 runs passed. |

Defects with similar symptoms have since been fixed: [split votes](repeated-split-votes.md) for the first, and [elections without a backoff](election-without-backoff.md) and
[links that large writes closed](large-writes-close-link.md) for the third. Nothing proves that they were the causes.

## Leads without a script

Independent testers (models) reported these. Nobody has isolated or confirmed them.

- An upgrade with damaged records hung in one of eight runs.
- Under faults and schema changes, an identical retry of an acknowledged block got 22023 at `COMMIT` 26 times, without a second effect.
- A retry passes although its undone write has `true` in place of the integer `1` for `$1::text`.
- Unlike in PostgreSQL: `"time"(ts)` drops the fraction, `json_object($1, $2)` of lists has SQLite's meaning, names are not cut to 63 bytes, and a read-only transaction accepts `FOR UPDATE`.
- `enqueue` gives 22001 for excess trailing spaces that `CALL` accepts.
- A node that restarted every 2 s under a file size limit raised no alert, and `status` mostly said that any site could be lost.
- `transfer-master` is refused midway through a rotation to or from an Ed25519 authority. An upgrade of 1,340 tables took 278 s.

Two control runs of the testers' scripts could not finish on a saturated machine, for unknown reasons. In `old_password_with_quorum`, a node that was catching up gave no `/status`, at df18bbe and at 521a80c.
In `lose_majority_wrong_survivor`, the cluster did not serve within 60 s, at 521a80c.

`test_node_that_missed_the_announcement_serves_on_while_it_executes_the_command` failed once at 521a80c, on a saturated machine: c1 reported `can_serve` as false while it executed the command. The cause is unknown.
