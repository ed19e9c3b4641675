# Moving earlier releases out of the engine

e1da65a replayed the logs of two earlier releases with its own executor. That took 178 lines in 56 files that asked which release had logged a command, and 2,200 lines
that recovered the source of stored definitions. Their digests covered translated text, so the translator could not change a space without breaking an upgrade.

| option | verdict |
| --- | --- |
| Keep the branches, and add those for e1da65a | Every change of the dialect would need one more. |
| Tell operators to upgrade through each release | It needs several outages, and e1da65a's own upgrade [loses casts](bugs/upgrade-loses-casts.md). |
| Run a frozen server on the directory, and stop it once it has upgraded | A node can need an upgraded peer's snapshot at any later time. That peer may have moved on to a protocol that the frozen server does not speak. |
| Keep the comparison of logs in the server, and give the frozen program only the local work | Chosen. |

The frozen commit, 86f9241, is e1da65a with the fix for the casts and one subcommand, `upgrade-state`. It reads requests from a socket: migrate this state, or open it, execute
these batches and write a checkpoint. All users of old data already went through `OfflineReplica` or `upgrade_state`, so only those two know of the program.
A node, a restore, an offline backup and an export needed no change.

The program leaves a state of version 4, from which the server continues as it does for e1da65a. It also executes e1da65a's logs if it is installed, because it has that release's
exact rules. Without it, the server converts those entries and compares their digests. A schema change never passes that test: its digest now covers the source text.

What stays in the engine is what stored data needs: the functions that old definitions call, and the fingerprints of old request IDs.

To correct a program, commit on top of it, merge that commit with `-s ours`, and change its `UPGRADE_COMMIT` in the `Makefile`.

The search for a typing of values beside `fail` went too. It translated a statement up to twice for each such call, only so that programs of 2843095 could use an integer as a condition.

## A second program, for 0.4.0

The corrections of 0.5.0 change the results, recorded inputs and encodings of logged commands. Some of those commands were wrong but acknowledged, and later ones depend on their effects.

| option | verdict |
| --- | --- |
| Replay with the new engine, and compare digests | It refuses every log that has a corrected command. It stays, for builds without the programs. |
| Accept other results | Rows would differ from what clients have read. |
| Keep each old behavior behind a switch | That is what the first program removed. |
| Let a frozen 0.4.0 run the first program, and call only that | The data of 0.2.0 would need both, and rebuild its indexes twice. Both also lock the same directory. |
| Let the server run either program, by each batch's version | Chosen. An archive that spans two upgrades passes from the first program to the second, and then to the engine. |

`quorate-upgrade-0.4.0` is the commit 90ab804c: the release, `upgrade-state`, and [one fix](bugs/executor-history.md), without which 0.4.0 cannot replay some of its own logs. Its protocol is the first program's.
