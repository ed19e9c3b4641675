# Installing, watching and rotating

All timings are from a 32-core machine that other work was sharing, with load averages of 60 to 130.

## Statement statistics

The aim: exact enough to find a slow or conflicting statement, for well under 0.5 µs a command.

| option | verdict |
| --- | --- |
| Sample 1 command in 64 | Not built. A rare statement would show 0 or 64 executions. |
| Time commands in the master only | Not built. A follower's view would hold no writes, and the master does not know a job's procedure. |
| Time in the executor; a shard for each thread, keyed by a hash of the exact text | 0.12 µs of CPU with parameters, but 0.73 to 0.93 µs with literals, because each new text is tokenized. |
| The same, with a second hash that skips integers and plain strings | **Chosen.** 0.11 to 0.14 µs with parameters, 0.33 to 0.35 µs with literals. |

The figures are the thread's CPU time for a million timers around nothing, on 1 and on 4 threads, three runs each. They include two clock
reads, and no cache misses. Literals behind a comment or a quoted name still reach the tokenizer. The text that is shown always comes from the
tokenizer, so the cheap hash cannot leak a literal.

## The status page

A browser could ask every node itself, but that needs CORS and a route to every site. So the serving node asks, on a thread of its own, and
keeps the answer for 200 ms. It relays the Prometheus text, and the page computes rates and quantiles, so a new chart needs no C++.

What the screenshots showed:

- The read rate was half the generator's. It came from the sampled latency timer, which misses reads that follow a `SET` in one query. The
  executor now counts reads.
- p99 jumped from 100 to 245 ms, because no bucket lay between 100 and 250 ms. Four buckets were added.

Job age comes from the scheduler's window. Reading the first pending record instead would scan RocksDB's tombstones on each scrape (not measured).

## Rotating the peer secret

A TLS 1.3 server must choose its pre-shared key before it checks the client's proof, so it cannot try two. The client's PSK identity now
ends in a keyed fingerprint. An unknown identity gets the node's own key. Three rounds of restarts need no failed handshake, which the test
asserts. Two rounds would do if a client retried with its other key, but a real mismatch would then be harder to see.

## Trials of the procedures

| trial | seen |
| --- | --- |
| The package in a minimal Debian 12 under `systemd-nspawn` | apt resolved the dependencies. Six units ran the benchmark at 2,000 commands a second through a `SIGKILL`, a restart and an erased directory, with right answers. `systemd-analyze security`: 1.6. |
| `make install` from a clone | The benchmark passed outside the checkout. `make uninstall` left no file. |
| Rolling upgrade from 044ddde | **Failed.** Upgraded followers worked, but once a new node was master, the old one stopped on `batch has an unknown payload version`. The hello did not cover the log's payload. |
| Stop all, upgrade from 044ddde, start all | 4.8 s until all six served, at 3,000 commands a second, with right answers. |
| Restart six nodes in turn | 19 s in all, under the same load. |
| One node on a full tmpfs | It restarted every 2 s. It served 7.6 s after space was freed. |
| All nodes on one full tmpfs | No master until space was freed. All 45 acknowledged rows of 4 MB were on every node. |
| A new certificate authority | psql verified all three nodes after each restart. |
| Sites a and b killed under load; backup of c1, restore on six nodes | 6.3 s for 137 MiB. The backup held 87 entries above the survivors' commit index. |

In the last trial the four lost nodes then returned, and formed the old cluster again: nothing inside a cluster can prevent that. So the
procedure takes a new certificate authority, with which psql refused them. `quorate status` with the old file counted the new c1 and c2 as
followers; it now counts only nodes that follow the reported master.

## The procedures at two sizes

docs/operations.md has the table. The machine was shared. The first runs, at load averages of 100 to 180, had a p99 of 12 to 90 ms in every procedure.
Later runs of a later build, at 100 to 370, had a p99 of 1.7 to 29 s in several, with busy errors, even where no node was touched. Whether the machine or the build
caused that was not separated. In one of them a 1 GiB snapshot took 54 s and outlasted the load, and the script stopped before its final check.

A node's memory is about 140 MiB after a restart, and about 350 MiB once a disk has been replaced, at both sizes. `import`, `backup`, `export` and a restore from an archive use
1.3 to 1.8 times as much at the larger size. They have caches of fixed size to fill, and earlier runs of `import` used the same at 235 and 941 MiB.

A second walk with the package, under systemd in a minimal Debian 12, covered `init`, the deployment, a restore to a time, the loss of a majority, a full tmpfs, both rotations,
an expired request ID, a refused older peer, a reinstall and a purge. It found the files that an interruption leaves ([backup.md](backup.md)).

One restored voter and its empty peers only logged that they waited for each other, although all were up: an empty node refuses a restored one's messages until enough voters
have that ID. The reason is now derived from the peers' cluster IDs, and is in `/status` at once instead of in the log after 6 s.

## Sanitizers

Only the `quorate` binary was built, at `-O1`, and part of the end-to-end tests ran. `make sanitize` has not run whole.

- ThreadSanitizer: no report in 70 tests and a benchmark run; three catch-up tests exceeded a 60 s timeout. Suppressing with
  `called_from_lib` had hidden RocksDB's mutexes and gave hundreds of false reports. `quorate dev` crashed in `clone` with `CLONE_VM`.
- Address and undefined behaviour: no report in 149 tests. Two failed on a refused connection, because the slow start exposed that `/health`
  returned 200 before the SQL port was open. The HTTP server now starts last.
