# Runs of the default build

## Method

Two idle virtual machines with 32 AMD EPYC vCPUs (family 25) and one disk each. The first ran 98cf2d97 and d9722acc, and the second 685fb1c6 and e1da65a. Each was built by `make`, beside the other's build.
Every run is here. Each exited with 0 and had right answers, except the two of `schema-changes`. Latencies are p50/p99 in ms, steal is in CPUs, and the seed is 1 or the repetition's number.
[performance.md](../docs/performance.md) has the single runs of the overload, fault, link and large scenarios, under the mark ‡; none was repeated or left out.

## Schema changes did not finish

- **At 40,000 a second** (98cf2d97, steal 0.01), the export was still running at the timeout of 480 s. Sampled seconds had 400 to 9,200 commits, 10,000 reads and a p99 of 30 s; the last eight had 280,000 to 640,000 busy errors each. No node logged a warning.
- **At 5,000 a second** (685fb1c6, steal 0.07), the foreign key was still being validated at the timeout of 200 s, which was too short. Every seventh second was kept, with the latency of all sites, whose p99 is 47 without a change.
  The export ran from about second 10 to 60, with a p99 of 47 to 50. The index ran until about 122, with 367, 387, 56, 50, 499, 66, 4,032, 51 and 300, and some busy errors. The foreign key had 57, 77, 47, 50, 51, 1,578 and 52.
- **The burst alone does not hold on that data.** `burst --memory-limit 512MiB --preload stored --preload-users 16268 --seconds 8` acknowledged 15,700 a second, with a goodput of 7,300, gaps of 860 ms and 2,694 abandoned commands.
  Only 11 CPUs were busy. Each node read 2.0 to 2.7 KB and wrote 1.9 to 2.6 KB a command, all on one disk, and peak RSS was 444 MiB. `execute_blocked` and `replay_blocked` had medians of 4 ms.
  So the nodes wait for pages. Whether the shared disk or the small cache is the limit was not separated, nor why the export lowers the rate further.

## Burst, alternating

| commit | steal | master's site | near site | far site | worst second's p99 | CPU µs: master; followers |
| --- | --- | --- | --- | --- | --- | --- |
| d9722acc | 0.16 | 13.8/40.1 | 14.8/42.9 | 46.6/108.5 | 72 | 76; 58 to 63 |
| 98cf2d97 | 0.17 | 13.7/17.8 | 14.7/19.0 | 45.4/50.8 | 25 | 70; 51 to 59 |
| d9722acc | 0.12 | 13.5/48.8 | 14.5/52.0 | 46.2/124.1 | 117 | 74; 57 to 62 |
| 98cf2d97 | 0.10 | 13.7/18.6 | 14.6/19.7 | 45.5/52.5 | 26 | 75; 52 to 62 |
| d9722acc | 0.23 | 14.1/74.0 | 15.0/78.9 | 47.0/120.4 | 296 | 81; 61 to 65 |
| 98cf2d97 | 0.14 | 13.7/18.1 | 14.7/19.4 | 45.6/52.9 | 26 | 75; 52 to 61 |

## Blocks, 6 s

Only the first three runs shared a machine, so the comparison with d9722acc is one pair, and not three.

| commit | offered | steal | acknowledged | goodput | master's site | far site |
| --- | --- | --- | --- | --- | --- | --- |
| d9722acc | 30,000 | 1.35 | 25,800 | 25,700 | 174/1,040 | 709/2,397 |
| 98cf2d97 | 30,000 | 1.00 | 29,500 | 29,900 | 57/132 | 144/223 |
| d9722acc | 40,000 | 0.55 | 24,900 | 12,600 | 1,447/4,008 | 2,446/5,068 |
| 685fb1c6 | 40,000 | 0.06 | 37,600 | 37,500 | 83/196 | 662/1,132 |
| 685fb1c6 | 30,000 | 0.06 | 29,700 | 30,000 | 38/90 | 105/154 |
| 685fb1c6 | 40,000 | 0.03 | 37,800 | 39,400 | 118/245 | 412/1,037 |
| 685fb1c6 | 30,000 | 0.04 | 29,800 | 30,100 | 35/126 | 103/165 |
| 685fb1c6 | 40,000 | 0.04 | 37,900 | 39,500 | 89/168 | 598/1,050 |

## Drivers

Median milliseconds of two runs each, in the order old, new, new, old, without steal. Inserts, reads and blocks differed by at most 0.7 ms within a pair, with the new commit slightly slower in most of the first pair.

| operation | e1da65a | 685fb1c6 |
| --- | --- | --- |
| batch, psycopg2 | 174; 172 | **196; 197** |
| batch, psycopg 3 | 92; 85 | 83; **107** |
| batch, SQLAlchemy | 65; 79 | **82; 82** |
| batch, asyncpg | 24; 22 | 19; 19 |
| batch, pgjdbc | 46; 46 | 41; 38 |
| batch, node-postgres | 19; 17 | 16; 16 |
| `COPY FROM`, 1 MB | 87; 80 | 61; 70 |
| `COPY TO`, 1 MB | 19; 23 | 22; 18 |
| `COPY FROM`, 60 MB | 4,327; 3,707 | 595; 582 |
| `COPY TO`, 60 MB | 499; 452 | 322; 355 |

## Shapes: no valid comparison

`timing shapes --seconds 5` was too short for both commits, once each. Logins count toward that time, and the prepared shapes with 800 clients finished few runs. So their latency and CPU time measure the start. Repeat it with 15 s or more.
Cells have runs a second, p50/p99, and the origin's CPU µs. Several rows suggest that the new commit's logins or first statements are slower, which is unconfirmed.

| shape | e1da65a | 685fb1c6 |
| --- | --- | --- |
| insert | 7,946, 341/349, 6,333 | 9,944, 696/714, 3,282 |
| insert-extended | 10,096, 12.7/15.0, 211 | 10,050, 12.6/13.7, 267 |
| insert-literals | 9,971, 12.8/14.7, 231 | 10,137, 12.8/14.4, 478 |
| update | 8,692, 595/611, 4,028 | 1,918, 216/234, 13,333 |
| update-literals | 10,033, 13.0/14.5, 254 | 10,641, 13.3/15.5, 1,263 |
| uuid-keys | 7,566, 435/444, 5,526 | 2,038, 242/266, 12,048 |
| trigger-and-foreign-key | 6,233, 413/426, 5,517 | 3,492, 238/248, 11,220 |
| rows-4kb | 5,511, 14.3/1,101, 208 | 5,649, 13.3/1,087, 231 |
| rows-200kb | 109, 15.6/79, 2,237 | 105, 15.1/67, 2,555 |
| hot-transfers | 3,182, 257/272, 9,885 | 2,847, 210/226, 14,444 |
| jobs | 871, 59/74, 54,375 | 1,161, 126/153, 22,821 |
| point-reads | 206, 323/386, 9,667 | 1,323, 2,363/2,439, 1,528 |
| point-reads-literals | 2,988, 80/86, 361 | 2,967, 78/85, 223 |
| range-reads | 146, 362/451, 7,619 | 622, 970/1,035, 2,972 |
| block-insert | 386, 941/1,094, 4,512 | 540, 2,342/2,383, 2,037 |
| block-read-update | 256, 2,101/2,459, 3,109 | 315, 2,349/2,397, 2,342 |
