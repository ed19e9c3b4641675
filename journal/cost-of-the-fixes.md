# What did the fixes since 2843095 cost the burst?

About 6% more CPU time. `quorate bench burst --seconds 30 --preferred-master-site a` ran three times on 521a80c, alternating with 2843095,
on one 32-core machine. [docs/performance.md](../docs/performance.md#burst) has today's figures.

- The master took 80 to 82 µs a command against 74 to 78, and a follower 63 to 67 against 59 to 64.
- The p99 in site a was 32, 26 and 28 ms against 213, 21 and 22.

## An earlier measurement, of 3a788b4

- The master took 78 to 81 µs a command against 75 to 79, and a follower 62 to 67 against 58 to 64.
- The p99 in site a was 25, 36 and 26 ms against 102, 23 and 22. All six runs committed all that was offered.

## An earlier measurement, of b81a41e

That commit has a change of admission that was [undone](bugs/retry-storm-collapse.md). The goodput was 39,976, 39,976 and 39,968, all that was offered.
The master took 79 to 81 µs against 74 to 81, and the p99 in site a was 32, 29 and 25 ms against 77, 22 and 23.

## An earlier measurement, of b8793d2

The goodput was 40,017, 40,062 and 40,055, with at most 0.3 CPUs stolen.

- The master took 84 to 89 µs a command against 79 to 84, and a follower 65 to 70 against 61 to 68.
- The p99 in site a was 45, 43 and 35 ms against 311, 25 and 23. The cause of the difference from the two good runs is not known.

## An earlier measurement, of 0429f41

The goodput was 31,033, 39,983 and 39,953, with 7.0, 0.6 and 0.5 CPUs stolen. That of 2843095 was 37,061, 39,320 and 40,006, with 5.8, 4.8 and 0.6 stolen.
The two quiet runs committed all that was offered, with a p99 of 34 and 27 ms in site a against 25, and 83 to 84 µs on the master against 79.
The first had 685,655 busy errors and 3 abandoned writes. Whether the fixes make a shortage of CPU time worse is not known.

## An earlier measurement, of 0095340

The goodput was 39,988, 39,937 and 40,038, all that was offered, with at most 0.1 CPUs stolen.

- The master took 79.6 to 79.9 µs a command against 75.2 to 76.2, and a follower 61 to 66 against 58 to 62.
- The p99 in site a was 37, 24 and 26 ms against 94, 23 and 23. No run had a busy error; the worst of 2843095 had 866.
- No fix was measured alone.

## An earlier measurement, of 2f98b7f

The goodput was 40,031, 40,024 and 39,605, with 0, 1,922 and 15,787 busy errors, and a p99 of 51, 93 and 213 ms in site a.

- The master took 78 to 81 µs a command, and a follower 61 to 67. The one run of 2843095 that held the rate took 78, and 63 to 65.
- The host stole 6 to 11 CPUs during the runs of 2843095, and 1 to 3 during the others. So the latencies cannot be compared.
- Two of the three runs had busy errors. In one, with only 1.4 CPUs stolen, site c fell about 2 s behind and the goodput was 39,605. The cause is not known.
  The new background work is a candidate: a copy of the record store at each checkpoint, and the scan for damage.

Earlier figures, of commit 885fffb on a slower host with at most 0.5 CPUs stolen: no busy errors, a p99 of 62 to 124 ms in site a, and 95 to 99 µs on the master.
279b3df then had 243,000 to 410,000 busy errors.
