# Fault tests on real clusters

[docs/fault-tests.md](../docs/fault-tests.md) describes the checker. Its author wrote none of the server.

## The design

The problem: check serializability, linearizability and at-most-once from outside, on histories of 10,000s of commands, many
with unknown outcomes.

| option | verdict |
| --- | --- |
| Registers, and a search for a serial order | Not built: the search is exponential in the unknown outcomes, and a write that is applied twice is invisible. |
| One global sequence number in every write | Not built: all commands would conflict on one page, so parallel execution would go untested. |
| Appends of unique numbers to lists | Chosen. The final lists give the order of writes, so each check is a pass over the history or a cycle search. |

A read returns a list's length and the sum of its elements instead of the list, so its size is constant.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| A corrupt `identity` file made the node exit at every start. | the first `damage` episode | It counts as absent, and the node catches up before it votes. |
| One corrupt byte in a record table aborted the node at every start. RocksDB parses the properties block before it verifies it, and Debian's build has assertions. | seed 304, with mostly disk faults | That assertion now counts as corruption. |
| A transaction that was open for 2.7 s got 72000, "snapshot too old", which no documented retry loop knew. | `error_codes`, seed 22, with background load | It is 40001, as on a PostgreSQL standby. |
| A snapshot copied record tables without reading their checksums, so undetected corruption could spread to a second site. | reading the code for the fault model; not reproduced on a cluster | The source verifies each table before it sends it. |

To see whether other bytes abort RocksDB, 398 bytes of a small table were inverted one at a time, the last 260 among them: 360 were
reported as corruption, 37 changed no result and 1 failed the assertion.

No run found a wrong answer or a lost write.

## Campaigns

Six nodes under `quorate dev`, 18 clients. The server changed between rows, and only the last has all fixes. Commands and terms are those
of the runs that reached the checks.

| seeds | each | machine | background load | commands | terms | result |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 50 s | shared, 32 cores | | 38,785 | 45 | 1 failed: the `identity` file |
| 12 | 80 s | 2 or 4 cores | | 176,389 | 174 | passed |
| 3 | 120 s | shared, 32 cores | 3,000/s | 30,344 | 37 | 1 failed: 72000 |
| 14 | 150 s | 2 or 4 cores | none, 600/s or 1,500/s | 260,446 | 282 | passed; 43 snapshots |
| 7, with mostly disk faults and 1.5 MB rows | 170 s | 2 or 4 cores | | 158,702 | 126 | 1 failed: the assertion; 43 snapshots |
| 6, two with mostly disk faults | 170 s | 2 or 4 cores | none, 600/s or 3,000/s | 93,840 | 98 | 1 failed: 40001 for a read, see below; 38 snapshots |

The three short runs and the checks' own tests take 89 s on 2 cores.

## Separate machines with power loss

Six virtual machines with 2 cores each, round trips of 10, 40 and 40 ms, and 30 clients on a seventh. A power loss drops unflushed
buffered writes and closes no connection. It keeps direct writes and tears no 4 KiB block, so it is milder than a real disk.

| run | faults | background load | commands | result |
| --- | --- | --- | --- | --- |
| 215 s | All nodes lost power 4 times; 3 times one site (a, b, c in turn) stayed down for about 20 s. Site a lost power alone, was wiped, and lost power again during its snapshot. | 3,000/s | 35,948 | passed |
| 150 s | 24 random faults: power loss of a node, a site or all; partial and one-way cuts; pauses; clock jumps of an hour | | 48,421 | passed |
| 100 s | All nodes lost power 3 times: once while c lagged, after which a stayed down, and once 3 s after b was wiped. | 1,500/s | 36,838 | passed, as did `quorate bench`'s check of 192,883 receipts |

In the first run, with one site down, writes resumed 10 to 13 s after the power loss. The restart came after 3 s, and the nodes then waited 3 s for that site.

In the first run `quorate bench` reported the checker's planned job failures as wrong answers, so its own verdict is void there. In the
third they were deleted first.

Not explained:

- In the first run, with a backlog of 80,000 retries, goodput stayed at 700 to 3,400 writes a second for over a minute, with up to 40,000 busy
  errors a second. Earlier in the run the same cluster had drained a backlog at up to 9,500 a second. Admission control is the suspect.
- In seed 306, at 3,000/s on 4 cores, it took 70 s after a disk fault until each of the six nodes in turn had accepted one probe write, although
  the commit index kept advancing. That is near the limit of 60 s for one node, and may have the same cause.
- `quorate bench` ended the first and third runs with 2 and 3 requests unanswered. It has no timeout for one connection, so these were
  probably waiting on a machine that had lost power. Each of the checker's own 8 s timeouts began at a power loss, or in a partition just before one.

## Planted bugs

One at a time, in a copy of the tree. All but the flush ran the three short runs of `tests/history`, until the first failure.

| planted bug | caught by | in run |
| --- | --- | --- |
| Reply before the quorum | `durability`, `committed_results` and three order checks | 1 |
| Buffer the log and skip its flush | power loss of all nodes: the final read found no tables | |
| Vote without comparing digests, while 1 random seed in 500 differs | `equal_replicas` | 2, after a fix |
| Skip the read barrier | `linearizable_reads` | 1 |
| Ignore `min_commit_index` | `read_your_writes` | 1 |
| Followers do not store request IDs, so a failover forgets them | `at_most_once`, `repeated_results`, `jobs` and others | 1 |
| Resend writes that already have an entry | `at_most_once` and others | 1 |
| Report "no effect" for a write that was sent | `failed_commands` | 2 |
| Trust an empty or old disk after one peer's reply | progress: the site that held the lost writes could not rejoin | 3, after a fix |
| Do not compare a block's reads at `COMMIT` | `serializability` | 1 |
| Do not validate the records that a command read | `request_id_reuse` | 3, after a fix |
| Queue a connection's commands independently | `connection_order` | 1 |
| Followers neither validate nor compare | not caught | |

Three passed at first, and the test was made stricter:

- The final comparison left out the random values. It now has their checksum.
- Duplicates of one command touch the same pages, so page conflicts hid the missing validation of records. Different commands now race for one ID.
- A lagging site accompanied only half of the disk faults, and those runs drew none. It now accompanies every fault of a whole site's disks.

With the trusted disk, only the rollback was caught. A wiped node has a second safeguard: two peers are too few for it to adopt the cluster's ID.
The last bug changed no result, probably because the dependency in each entry already orders this workload's replay.

## One check was changed after it failed

`error_codes` allowed 40001 only for interactive writes. In seed 306, at 3,000/s with 256 MiB a node, a read-only block got 40001,
"snapshot too old", after 0.56 s; no other check failed. The design cancels a snapshot that pins too much memory, so the check
demanded more than is promised. It now allows exactly that code and message for commands that write nothing. Two new planted
violations show that any other 40001 for a read, and this one for a single-statement write, still fail. The run was not repeated,
and nobody else has reviewed the change yet.

## A second reading of three edits to the cluster tests

By a reader who wrote none of them. Is each test as strict as before its edit?

| edit | verdict | now |
| --- | --- | --- |
| Bulk writes retried with request IDs | Stricter on duplicates, but looser on errors: any number of broken connections, 40003 and 57P03 passed, where one had failed the test. A master change gives delay, not 40003, so the stated reason no longer holds. | One node, and no retry except after 53000, which is a promised answer under load. The checks for duplicates stay. |
| The determinism test accepted SQLSTATE class 55 too | Looser, and the commit's message did not say so. The one statement that needs it, `last_insert_rowid()` before any insert, rightly gets 55000. | Each statement names its one SQLSTATE. |
| The same test compared terms, and now searches the logs for divergence | Stricter for a follower that diverges, which changes no term. Looser for a master that restarts itself. | It also fails if any node restarts. |
| The placement test moved the master once instead of twice | Stricter in one way: the old test passed without any move if the master started in b and went to c. But it lost the move to a link that becomes faster, and the move after a move. | Two moves, both forced. |

## Known failures of other systems

Each of the 26 situations that this system must survive was traced to a test; docs/fault-tests.md has the table. Five had none that could fail:

| situation | what was wrong | the new test fails if |
| --- | --- | --- |
| A follower receives faster than it executes | simulated only | the window of unvoted bytes is 1 GiB: peaks of 430 to 871 MiB, against a limit of 256 |
| A slow read spans checkpoints | It wrote 2 MB, and spanned none. | readers are never cancelled: the read ran into its own time limit |
| An I/O error while executing | The damage was found at start-up, before any execution. | not planted; it asserts that the node is healthy until the write, and then stops |
| SIGKILL during a checkpoint | left to chance end to end | not planted; `CheckpointTest` covers every operation |
| A cancel while the votes are outstanding | It accepted 57014, since the write might not have been sent, and read nothing meanwhile. | not planted; the write has provably been sent |

The `ANALYZE` test did not check that the plan had changed. It does now.

## A snapshot that did not finish in time

Seeds 1 to 4 at 3,000/s, on a machine with a load average of 130 to 220: two passed, and seeds 2 and 3 failed the requirement of progress, so their histories were not checked.
In both, a wiped node's snapshot took over 60 s (83 and 61 s), while another from the same source took 14 s. From the code: a copy ends only if it has read the last checkpoint's pages
before the next one starts, and with half of the cache dirty that one waited just 0.2 s. The logs do not prove that this was the cause. A copy that four checkpoints have overtaken now
holds the next one even then, if at its measured rate it will finish within 5 s. That can stall the source for as long.

With that change the four seeds passed, and their snapshots took 2 to 8 s. The load average had also fallen, to about 90, so this does not show that the change was the cure.

## A second reading of the edit to the test of an isolated master

Commit 26cc060, read by someone who did not write it. `test_isolated_master_commits_no_removal` waited until the five nodes that must remain followed one of themselves.
That was wrong: if the first removal never commits, the sixth node is still a voter, and may win the election.

Verdict: as strict as before. The only state that it newly accepts is that all six nodes can serve and follow the sixth. The timeout is the same, and so are the
assertions that the isolated master committed nothing, that the five remain voters and that each has the row. It does not assert that the sixth is still a
voter in that state, and could not without a race, because a new master may commit that removal. That a removed node does not serve is asserted by
`test_cluster_returns_to_six_nodes_after_a_site_is_lost`.
