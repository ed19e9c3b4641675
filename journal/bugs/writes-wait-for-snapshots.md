# Writes waited 17 to 32 s for voters that needed a snapshot

- Found by: a recorded history at 20,000 commands a second, with 1 GiB for each node and a `log_retention` of 16 MiB. A site returns behind the log, and the master's site is killed 0.5 s later. The limit is 10 s without a write.
  A second episode rolls a site back, which must serve again within 90 s.

| cause | time | fix |
| --- | --- | --- |
| The returning nodes had asked a node of the killed site, and waited for its reply's timeout. An optional transfer also ignored that a snapshot was now required. | 10 s | Both kinds end once the source is unreachable, unless 64 MiB could be resumed. |
| The first attempt always waited, for a node that has just started to learn of its peers. | 1 s | It waits only in the first second of the process. |
| Both nodes of the site took the same source, which has one thread. | 5.5 s for 330 MiB each | While no quorum is current, they take different ones. |
| The source began its last checkpoint only after the first pass. | not measured | It begins that at the first request. |
| A chunk of scattered pages took 16 reads in sequence. | 31 MB/s on a saturated disk, which barely outran the load: 2 GiB in 64 s | It takes 4. |
| The installation read 1 MiB at a time. | 3 s for 250 MiB; 41 s for 2 GiB on that disk | It reads 8 MiB. |

No fix was timed alone. `test_transfer_that_fails_halfway_is_completed_unaided[lost source]` covers the first, and `CatchUpTest.VotersThatWritesWaitForTakeDifferentSources` the third.

## Open

The six nodes share one disk, and write over 25 GB to it in that history, with data that is several times their memory. The longer a recovery takes, the more the next one has to copy.
On an idle 32-core machine at 572885c2, which lacks the last two fixes and half of the first, it had not finished after 560 s. The nodes' logs showed 17 s and 108 s for the two recoveries.

- A delta is written twice and read twice, after the node has written back its whole journal. It also flushes every 4 MiB, although no log shares the disk yet. Adopting its file as a segment of the journal would make the installation immediate.
- A replay does only about twice that load on such nodes, so a node needs as long to catch up as it was away.
