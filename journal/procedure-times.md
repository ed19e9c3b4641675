# Time and memory of the operator's procedures

These figures are from before 0.1.0. They predate deltas, incremental backups and verification in place, and have not been measured again, so they left the manual.

[measure_procedures.py](../tests/backup/measure_procedures.py) follows the procedures of [operations.md](../docs/operations.md) and [backup.md](../docs/backup.md) on six nodes with a `memory_limit` of 512 MiB, while
`quorate bench` sends 2,000 commands a second. A procedure ends when every member serves. A full disk is imitated by a file size limit.

```sh
PYTHONPATH=tests /usr/bin/python3 tests/backup/measure_procedures.py --size-mib 1024 --seconds 50
```

The times are rough upper bounds: all nodes shared one disk and 32 heavily loaded cores (load average 100 to 370), with no link delay.
Each is the range of one to four runs. Memory is the highest resident size of any node, or of the subcommand.

| procedure | 0.1 GiB: seconds | MiB | 1 GiB: seconds | MiB |
| --- | --- | --- | --- | --- |
| deploy: restore six nodes in turn and start them, without load | 4–16 | 100 | 30–71 | 104 |
| rolling upgrade | 5–19 | 153 | 8–11 | 146 |
| rotate the certificate | 8–12 | 147 | 6–9 | 136 |
| rotate the peer secret | 20–22 | 146 | 33–54 | 190 |
| replace a node's disk | 4–6 | 357 | 15–62 | 349 |
| full disk, from the freeing of space | 5–27 | 374 | 10 | 356 |
| lose a site: remove two nodes, add two | 8–15 | 412 | 58 | 388 |
| lose a majority: back up two survivors, restore six nodes in turn | 13–38 | 114 | 41 | 112 |
| `import`, without load | 5–16 | 211 | 46–93 | 371 |
| `backup` | 26 | 90 | 163 | 137 |
| `export` | 13 | 130 | 98 | 186 |
| `verify` of two nodes | 54 | 236 | 101 | 217 |
| `archive` of the whole log, about 160 MiB: CPU time | 1.0 | 50 | 1.2 | 52 |
| `restore --until-index`, about 90,000 entries after the backup | 6 | 152 | 14 | 194 |
| `restore --until-time`, likewise | 4–6 | 156 | 14 | 222 |

In the runs that finished, except after the loss of a majority, no site's clients waited more than 0.4 s for their next acknowledgement. That is a measurement and no bound:
in three runs the load ended before the procedure, and on the loaded machine the p99 ranged from 12 ms to 29 s. The subcommands lower their priority, so on a busy
machine they take much longer than their CPU time, which at 1 GiB is 18 s for `backup`, 23 s for `export` and 39 s for `verify`. On an idle machine, at 0.1 GiB, those three
take 6 to 8 s. During them, and while a disk or a site is replaced, the p99 is then 3 to 5 ms, with no busy error.
