# Runs of the default build

## The release's runs

[performance.md](../docs/performance.md) has the figures of 5ffa19fb. They are from two idle virtual machines with 32 AMD Zen 3 vCPUs. Latencies here are p50/p99 in ms, and steal is in CPUs.

- The first machine ran `burst`, `peak`, `append-peak` and `blocks` three times, with seeds 1 to 3, alternating with e1da65a and PostgreSQL. Each commit ran its own `quorate bench`. Both were built by `make`, at the same time.
- The second ran the other scenarios once, with seed 1. All 25 commands exited with 0. No run was repeated.
- Data was deleted and `sync` was run between scenarios. `repair`, `demo`, `large` on one node, and `backlog` with ten million jobs were not run.

| | e1da65a | 5ffa19fb |
| --- | --- | --- |
| steal in `burst` | **8.0**; 0.03; 0.01 | 0.01 in each |
| `burst`, master's site | 6,161/30,593; 15.4/27.8; 15.2/22.4 | 12.7/15.3; 12.7/14.5; 12.7/15.4 |
| its p99.9 | 33,810; 45.6; 28.0 | 22.5; 18.9; 23.2 |
| its p99 in the far site | 34,235; 57.2; 54.5 | 51.4; 48.3; 49.5 |
| its CPU µs: master | 104; 82; 81 | 63; 62; 63 |
| its CPU µs: followers | 83 to 87; 64 to 67; 65 to 67 | 43 to 55 |
| steal in `peak` | **6.8**; 0.03; 0.01 | at most 0.02 |
| highest rate with a p99 of 50 ms | 27,800; 48,000; 52,600 | 58,300; 53,300; 63,900 |
| highest goodput | 33,200; 57,600; 57,800 | 99,400; 93,300; 100,600 |
| `append-peak`: the rate with a p99 of 50 ms, and the highest goodput | one run, steal 0.6: 20,000 and 23,800 | 40,000 in each, and 54,000; 57,600; 48,100 |
| `blocks` at 30,000: goodput | one run of 4 s, steal 5.8: 300 | all, in three runs of 10 s |

Only two pairs are valid, since the host stole CPUs during the first round of e1da65a. Its later `append-peak` and `blocks` runs were skipped for time.

| step of `peak`, offered | 5ffa19fb | step | PostgreSQL |
| --- | --- | --- | --- |
| 48,600 | 13/26; 14/18; 13/28 | 19,300 | 15/150; 14/50; 14/44 |
| 58,300 | 14/42; 14/53; 14/46 | 27,800 | 21/196; 15/137; 14/55 |
| 70,000, the first step | 17/69; 15/64; 15/59 | 40,000, the first step | 47/195; 15/56; 15/57 |
| 84,000 | 21/70; 18/73; 17/67 | 48,000 | 68/185; 16/57; 16/47 |
| 100,800 | 64/226; 40/165; 29/112 | 57,600 | 143/350; 24/71; 38/105 |
| 121,000, in the third run | 511/2,906 | 69,100 | 458/852; 374/700; 276/492 |

PostgreSQL acknowledged 63,000 a second in its last step, and Quorate 97,500 to 101,500 in its last two. Goodput is higher than that where the backlog of a short step drains within 1 s.

### Failures and open questions

- **e1da65a's `blocks` run exited with 1.** `session` reads of one user at both far nodes missed one acknowledged receipt. That is the symptom of [a bug that is fixed since](bugs/refused-retry-reports-old-index.md); I did not confirm the cause. Seven runs of blocks on 5ffa19fb had none.
- **The attempt to hold the peak for 30 s timed out.** My script took the wrong field of the report, and began the search at 1,757 a second. `burst` at 60,000 and 90,000 on the second machine replaced it. No rate between them was tried for 30 s.
- **`peak` and `burst` disagree.** The steps at 58,300 had a p99 of 42 to 53, and the burst at 60,000 had 21, with 16 to 34 in single seconds. They differ in the machine, and in the overload that precedes the step. The cause was not examined.
- At 90,000, the far site fell behind, to 1,143/9,851. Single seconds of the master's site had a p99 of 35 to 429, with 0.5 CPUs stolen.
- **The storms also saturated the generator.** Its clients give up after 1 s, but latencies reached 3.6 s. In the last phase of `storm-failover`, it created 74% of the commands over 1 ms late.
  That phase of `retry-storm` had 1.2 million refusals and 106,000 abandoned commands, so the storm had probably not ended for the nodes. At 180,000 offered, 685fb1c6 kept 69,000 and recovered within 2 s.
  Against the best goodput of `load-sweep`, which has the same 24 CPUs, the storm keeps 80 to 87%, and 65% after the failover. Against `peak` it keeps 66 to 72%, and 53%.
- In `blocks`, site a has the higher p99 of the near sites in all six runs, also when the master is in b. The generator may be the cause.
- `schema-changes` on a tmpfs took 163 s. Its first phase had 12.4/20.5. Without site a and with all changes done, the master's site had 46/97, so most of the 59 ms that the resumed index adds remain without a build.

## pgbench and sysbench

These runs were on earlier commits, and were not repeated on 5ffa19fb.

[time_oltp.sh](../tools/timing/time_oltp.sh) runs stock benchmarks with 64 clients on the master. These are transactions a second, from one run of 4 to 6 s each, on the same emulated links.
PostgreSQL 18 is the [benchmark's peer](../docs/benchmark.md) with `synchronous_commit = on`. The first and last columns are from idle machines with 32 CPUs, and the others from 12 CPUs of a busy one.

| workload | Quorate | PostgreSQL, serializable | PostgreSQL, read committed | the same, on the idle machine |
| --- | --- | --- | --- | --- |
| pgbench TPC-B, scale 10 | 2,504 | 452 | 342 | 717 |
| sysbench `oltp_read_write`, skewed keys | 238 | 91 | 3,042 | 3,269 |
| the same, uniform keys | 1,649 | 231 | 3,536 | 3,723 |

sysbench cannot reach PostgreSQL's rate under read committed while its blocks are serializable. Two round trips allow 64 clients at most 3,200 attempts a second, and 22% of the attempts conflict with uniform keys, 88% with skewed ones.

## Earlier runs

Two idle virtual machines with 32 AMD EPYC vCPUs (family 25) and one disk each. The first ran 98cf2d97 and d9722acc, and the second 685fb1c6 and e1da65a. Each was built by `make`, beside the other's build.
Their runs are in the next five sections. Each exited with 0 and had right answers, except the two of `schema-changes`. Latencies are p50/p99 in ms, steal is in CPUs, and the seed is 1 or the repetition's number.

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

## Schema changes on one disk

Three nodes had 512 MiB each, and 2 GiB of receipts.
Their one disk, with about 90,000 operations a second, is [the limit](schema-changes-under-load.md). These are single runs at 2473c00d without link-time optimization. Both were stopped before their report, so their answers are unconfirmed.
The p99 is that of all sites in single seconds, whose floor is about 45 ms.

| phase | at 40,000 a second | with `--rate 20000` |
| --- | --- | --- |
| burst | held, with a p99 of 65 to 104 ms | held, with 45 to 76 ms |
| export | fell to 2,000 to 28,000 a second | held for 25 s, with 46 to 58 ms |
| index | | held for 31 s, with 47 to 421 ms |
| foreign key | | held for 36 s, with 48 to 458 ms |
| column | | took 0.1 s |
| unique index and site loss | | ended after 185 s, beside 2,000 to 14,000 a second |

A smaller run has ended with right answers: `--memory-limit 256MiB --rate 10000 --seconds 5`, with `--directory` on a tmpfs, at 399e773c on 12 CPUs of a busy machine. Its table had 5.3 times the limit, and the largest node peaked at 204 MiB.
The longest gap was 19 ms, and 549 ms at the site loss. The export added 2 ms to the worst site's p99, the index 7, the foreign key 4, the column 17, and the unique index 17 before the site loss and 27 after it.

## One machine with data larger than memory

These are from builds before 5ffa19fb.

| `quorate bench …` | result | goal |
| --- | --- | --- |
| `large --layout 1 --seconds 55`, on 10 CPUs | full rate, p50 6 and p99 19; job age 1.1 s | 10 ms: missed |
| the same at `--rate 110000` for 10 s, three runs | 34,000 to 47,000 a second, and 73,000 in one run on a faster host; job age under 2 s | 80,000: missed |
| `large --layout 1,1,1 --seconds 20`, at 685fb1c6 | 38,800 acknowledged a second, of which 23,400 within 1 s; p99 2.1 s | a goodput of 40,000: missed |
| `outage --layout 1,1,1 --rate 20000 --seconds 10`, at 685fb1c6 | writes resume 7.4 s after the start, at 61,600 a second | 5 s: missed. 36,000: met |
| `outage --layout 1 --seconds 8`, on 10 CPUs | writes resume in 4.8 s, at 56,000 a second | 5 s: met. 72,000: missed |

## Release 0.1.0 on separate machines

Six 8-core virtual machines, whose links are software tunnels that take over one core of each node, with an MTU of 60,000. Their speed varies by up to a factor of two.

| scenario | result | goal |
| --- | --- | --- |
| `peak --seconds 6`, two runs | 30,400 a second with a p99 of at most 50 ms, and goodput up to 47,000. The other run held 57,600 with a p99 of 47 to 77 in each second | 160,000: missed |
| a burst of 400 s, in which a near site is down for 120 s and then one node is wiped | the site returns in 74 s and gains 71,000 entries a second; the node in 49 s. The others' p99 in the median second is 89 and 173. Goodput over the whole run is 33,600 | gain: met. 50 ms: missed |

The final check of every receipt did not finish in the better `peak` run, apart from one site's.

One of two `site-loss` runs of 20 trials on one machine had 12 s without a master while a site returned, for an unknown reason, and then stayed behind the load.
