# Tuning the PostgreSQL peer

## Problem

`--engine postgres-async` held 20,000 commands a second, where 59,000 is known to be possible on these links. A ratio against that would flatter Quorate.
All runs below shared the machine with other work that kept 27 to 32 cores busy, so only CPU times, byte counts and large differences count.

## What was wrong

| finding | evidence | change |
| --- | --- | --- |
| The client started a synchronous barrier commit every millisecond on 16 connections. At over 16 ms a commit they queued without bound | acknowledgements stayed near 9,000 a second while the server executed far more, and jumped to 45,000 when the load stopped | 32 connections, and no barrier is created while all are busy |
| The load could start before the near standbys streamed | a p50 of 45 ms at 2,000 a second; a standby that starts before its primary retries after 5 s | retry after 100 ms, and wait for all five |
| 48 connections contend | `BufferContent` and `WALInsert` were the top waits. The primary's CPU, µs a command: 281 and 250 with 48, 185 and 150 with 24, 211 and 135 with 12 | 24 |
| Request IDs were text | | `uuid`. Traffic between sites is now 3,900 to 4,200 bytes a command, so the links allow about 60,000 a second |

## What did not matter

- The job table. I suspected bloat, but the job workers fetched about one row for each index scan, and 96% of account updates were HOT.
- `commit_delay = 500` with 512 MB of shared buffers, and a barrier every 3 ms: no gain.
- The emulator: 0.2 to 0.7 cores.

The profile is flat: hash lookups 11%, page faults 11%, file writes 9%, futexes 8%. Huge pages should help the first two, and need the machine's configuration: `--postgres-setting huge_pages=on`.

## Result

On the saturated machine the peer now keeps up with 35,000 to 36,000 a second, with a p99 of 330 to 880 ms. That is still short of 59,000, and its latency there says nothing: a ratio needs a quiet machine.
Two settings are undecided. 12 connections gave a p99 of 333 ms against 678 ms for 24, in one run each. `wal_init_zero = off` halved the longest gap, 52 against 116 ms, and raised the p99.
`postgres-sync` was not tuned.

## The workload's set-up

The client now has 16 connections of depth 64, and 48 for the synchronous commits. This machine reserves no huge pages. One local run of 6 s held 40,000 a second with a p50 of 16 ms,
but a single gap of 206 ms made the p99 201 ms. Its cause was not found, so the peer's latency is still no basis for a ratio.
