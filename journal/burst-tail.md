# The tail of the 60 s burst

## Problem

Three runs at a7636253 had a p99 of 1,808, 49 and 247 ms, against a target of 17. Single seconds had 15 to 22 ms until about second 40. Runs of 6 to 10 s, on which all tuning had been done, never showed it.

## Method

Six nodes, the emulator and the generator on an otherwise idle machine with 32 AMD EPYC vCPUs and one virtual disk (ext4 without a journal), without link-time optimization.
A temporary patch wrote each node's phase histograms every second, and every file operation over 6 ms. A script sampled each thread's CPU time, waits, page faults and written bytes, and the machine's disk counters and steal.

## The causes

Each row is one run of 3d80b6a9. Latency is in ms, in the master's site.

| variant | CPUs stolen | bytes a command and node | p99 | second in which flushes became slow | GB written by then |
| --- | --- | --- | --- | --- | --- |
| default | 0.1 | 1,796 | 85 | 45 | 18 |
| default | 0.3 | 1,741 | 111 | 40; they recovered at 51 | 16 |
| no verification | 3.0 | 1,648 | 109 | 41 | 16 |
| and no zeros, no write-back | 0.0 | 1,321 | 33 | 52 | 17 |
| no verification, zeros or checkpoints | 0.4 | 459 | 22.5 | never | 8 in all |
| all files in memory | 0.5 | | 22.0 | | |

**The disk stalls after about 16 GB at 400 to 550 MB a second.** The p99 of a flush then rises from 2 ms to between 10 and 120, on all nodes at once. I take it for a write cache of the host that has filled.
Verification, page faults of the growing cache, the jobs of hot users and the generator were wrong guesses: none of them moved with the spikes.

A node wrote, in MB a second: checkpoints 35, the log 11.5, zeros 12.5, write-back 5, merges of request IDs 4, and records 1.5. New pages explain only 16 of the 35.

**Without the disk the p99 was still 22.** In about every third second, one follower's replay had a p99 of 8 to 25 ms instead of 2, and a near quorum needs all three near followers. Two causes were found:

- `ReplayConcurrency` took one preempted worker for a serial load, fell to a single worker, and stayed there for 60 ms of work. One worker replays 30,000 entries a second, so the backlog reached about 15 ms. I found this by reading; a unit test shows the fall.
- Workers took faults on huge pages, of 5 ms each in a trace. The heap's reserve consisted of scattered chunks of 2 MiB, and the record buffer allocates a table of 3.5 MB every 3 s, on all nodes at the same entry.

## Changes

| change | why |
| --- | --- |
| no filler pages in checkpoints | They saved random writes when a checkpoint wrote in place. Since the journal is deferred, they only added 60% to its sequential bytes, by the table in [checkpoint.md](checkpoint.md). |
| a cycle of 10 s unless commands read cold pages | Cached data has dense dirty pages, which a longer cycle writes less often. It doubles the replay after a crash, to at most 740,000 entries at this rate. On 2 TB a longer cycle saves little, and it stays at 5 s. |
| no zeros while the log is busy | A flush into allocated blocks took 0.6 ms instead of 0.5 here. With a file system journal it was 1.3 against 0.6 ([log-format.md](log-format.md)). That lasts until `log_retention` is reached and segments are recycled. |
| the four newest segments are not written back under load | The next checkpoints supersede many of their pages. |
| background writes pause after a slow flush (`FlushMonitor`) | All nodes of a shared disk see the same flushes, so they back off together without talking to each other. |
| merges of request IDs write 32 MiB a second under load, instead of 96 | All nodes merge at once. |
| at least two replay workers; a reserve of four large chunks | See above. |

Recycling the log as soon as all members have it would also end the zeros. It was not built: the archive and a node that returns rely on the retention.
