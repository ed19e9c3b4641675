# Catch-up: the log or a snapshot

The problem: a node replayed the log whenever it reached back far enough, which with 4 GiB of retention is tens of millions of entries. At 40,000 commands a second a site
that had been away for 60 s needed 85 s, and a wiped node had not caught up after 170 s. Their data was a few GB, and 2 TB must still come from the log.

All timings here are from a machine with a load average of 90 to 130 on 32 cores.

## The decision

| option | verdict |
| --- | --- |
| A shorter `log_retention` | Rejected: wrong for a large database. |
| A fixed number of bytes for each entry | Rejected: an entry costs from microseconds to seconds, and a slow link limits a snapshot even more than the log. |
| The data's size in each ping | Rejected: it changes the consensus format, so an upgrade would need a full stop. The node asks the source instead, and an older source ignores the request. |
| Stop the replay, as for a required snapshot | Rejected: progress would then depend on the source. If it fails with the only knowledge of the commit index, an election may need this node, which waits for that index. |
| Measure the replay, and copy while it goes on | Chosen. A wrong estimate costs I/O, never progress. The price is that both compete for the node's disk and CPU. |

Only time in which batches wait for execution counts, so a slow link does not look like a slow replay. An estimate must rest on a twentieth of the transfer's expected time.

Installing a snapshot is a restart. Two voters of a site that restart together while another site is down cannot recover (recovery.md), although their replay would have
restored writes. So a node takes an optional snapshot only while current peers form a quorum without it. It follows that no commit needs the link that the transfer
uses: if a neighbour is current it is the source, and otherwise the quorum lies in the other sites. An uplink that a site shares among its links is protected only by the rate limit.

Wrong guesses, both found by scripted simulations:

- "No second snapshot until it has caught up" let a node that is slower than the load take 8 in 10 s, because a fresh snapshot makes it current for a moment. It must now be current 60 s or more later.
- Counting the first second of a stalled executor made the replay after the stall look slow, and the node took a snapshot that it did not need. A wait of over 1 s for one batch now counts as nothing.

`catch-up --rate 20000 --seconds 40`, of which the machine committed only 3,000 to 8,000 a second: both nodes of the site took a snapshot from the master's neighbour
within 10 s, and voted 4 s later. The wiped node took one from its neighbour in 26 s, and voted 15 s later. The run was stopped before its final check.

## A copy that never ended

A copy ends once it has read the pages of one checkpoint before the next one begins. The test: three nodes with 2 GiB each, a table of 940 MiB, and updates of 9,000 to 11,000 random
pages a second, so that checkpoints of about 450 MiB follow each other without a pause. One run each:

| reads of changed pages | result |
| --- | --- |
| one at a time | 3,025 MiB received after 50 s, and no end in sight |
| up to 16 threads for each chunk | complete after 14 s and 1,724 MiB, at the first checkpoint that it could catch |

The first pass was never the limit: it is sequential. Afterwards, not measured separately: a copy holds a checkpoint despite a shortage of memory after two lost rounds instead of four, and an
optional snapshot copies the records before the pages too, so that only new tables remain for the end.

## Resuming after a restart

Found by reading: only the same source can resume a transfer, but a restarted node took the first peer that answered a ping. It also stayed with a source that was reachable but had diverged or been wiped.
The source is now stored with the partial snapshot, preferred while its state is intact, and awaited for 10 s.

## The simulator

Its executor is so fast that 10,000 seeds had about as many snapshots as before this change. Half of the seeds now replay committed batches 15 ms slower, which gives about 300 optional snapshots in 1,000 seeds.

## At full rate

| run | result |
| --- | --- |
| one machine, 40,000 a second, 4.7 CPUs stolen | The four remaining nodes did not hold the load. The snapshots came at 24 MB/s from a saturated site, and I stopped the run after 100 s of them. |
| one machine, 25,000 a second | The site needed 81 s, and the wiped node 61 s. All answers were right. |
| six 8-core machines, 40,000 a second | The site had missed 5.2 million entries. One node copied 3.4 GiB in 46 s; both were current after 74 s. The wiped node copied 3.9 GiB in 31 s, and was current after 49 s. All answers were right. |

A faster checkpoint for a node that is behind was not built. By calculation the pace, which doubles with each tenth of the cache, already allows 8 GB before the cache fills. The disk was the limit.
Checkpoints are now due after 800,000 entries or 30 s, about half as far apart as before.

## What remains

A restarted node replays its own log from its checkpoint before it contacts its peers, even if it then takes a snapshot. The same replay delays writes after a total power loss, and there it cannot be skipped,
since a master must have executed its log. Answering recovery requests during it would only make writes wait for the fourth fastest voter instead of the fifth. Only more frequent checkpoints shorten it.
