# What did the fixes since 2843095 cost the burst?

Little CPU time, and perhaps some steadiness. `quorate bench burst --seconds 30 --preferred-master-site a` ran three times on 2f98b7f, alternating with 2843095,
on one 32-core machine. [docs/performance.md](../docs/performance.md#burst) has the figures.

- The master took 78 to 81 µs a command, and a follower 61 to 67. The one run of 2843095 that held the rate took 78, and 63 to 65.
- The host stole 6 to 11 CPUs during the runs of 2843095, and 1 to 3 during the others. So the latencies cannot be compared.
- Two of the three runs had busy errors. In one, with only 1.4 CPUs stolen, site c fell about 2 s behind and the goodput was 39,605. The cause is not known.
  The new background work is a candidate: a copy of the record store at each checkpoint, and the scan for damage.

Earlier figures, of commit 885fffb on a slower host with at most 0.5 CPUs stolen: no busy errors, a p99 of 62 to 124 ms in site a, and 95 to 99 µs on the master.
279b3df then had 243,000 to 410,000 busy errors.
