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

## The last gap

With those fixes, one violation remained on an idle machine with one disk: 11.5 s without a write.

| cause | time | fix | afterwards |
| --- | --- | --- | --- |
| The returning nodes were 1,196 entries apart. One took its snapshot from the other, whose last status did not yet say that it needed one too. It restarted, and then fetched a second. | 4.4 s | A node that lacks the log skips sources that are over an eighth of its gap behind. `CatchUpTest.NodeThatIsBehindTheLogTooIsNoSource` fails without that. | |
| The installation wrote back the whole journal, and then overwrote the delta's pages at random. | 3.3 s for 255 MiB, on disk | A delta is committed as an ordinary checkpoint, whose writes are sequential. | 0.5 to 0.9 s for 200 to 300 MiB, in tmpfs |
| The source compressed each chunk on the thread that reads them: 4.5 ms, beside 1 ms for the read from tmpfs. | | Another thread compresses. | |
| Six requests were in flight, whatever the round trip. | 57 MiB/s over 40 ms | Up to 16, at a rate that needs them. | 175 MiB/s over 40 ms on an idle cluster, with the previous fix; the limit of 200 over 10 ms |
| Each file of the records took its own round trips. | 1.2 s for 16 MiB | The requests run ahead into the later files. | 0.7 s for 76 MiB over 10 ms |

The plan had been to adopt the delta's file as a segment, without a copy. But its pages carry the source's checkpoint numbers, so each must be sealed again anyway, and the journal would have needed several files.
A checkpoint brings its own crash safety. The overwriting stays for a delta that the journal's index or the disk cannot hold.

My guess that the link's 1 Gbit/s was the limit was wrong: pages compress to 45%, and one source served two receivers at 150 MiB/s together.

The unchanged history then passed, with its data in tmpfs, on a machine with a load average of 100 to 180. Each seed ran once. It has not run on a disk since.

| seed | operations | longest gap |
| --- | --- | --- |
| the one that had failed | 149,295 | 4.6 s, in which the returning site needed no snapshot |
| a new one | 162,121 | 5.4 s, with two deltas of about 290 MiB, and one lost source |
| the first, with only that episode, before the last three fixes | 43,261 | 5.2 s, with two deltas of about 205 MiB |

## Open

- A restarted node replays its own log before it learns that it needs a snapshot: 12 s of a catch-up of 43 s at 40,000 commands a second.
- A replay does only about twice a load of 20,000 a second on nodes with 1 GiB that share a disk. A node that the log still reaches then needs as long to catch up as it was away, unless [a snapshot is twice as fast](../catch-up.md).
