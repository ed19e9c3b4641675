# Journal

Each file here records one design decision: the problem, the options that were tried with their numbers, and the wrong guesses. The files are history, so a later one may supersede an earlier one.
[The manual](../README.md#documentation) describes the present. The files name releases by their commits, which [the changelog](../CHANGELOG.md#releases) maps to versions.

[bugs/](bugs) has one file for each bug, with its cause and its fix. [known-issues.md](../docs/known-issues.md) lists those that are open.

## Consensus and recovery

- [reading](reading.md): what was read for the protocol, and what was taken from each source.
- [recovery](recovery.md): who must answer before a restarted node votes, since its disk may be an old copy.
- [witness](witness.md): a file in volatile memory shows a disk that is older than its node's last run.
- [operator-recovery](operator-recovery.md): how an operator ends a wait for a quorum.
- [election-timing](election-timing.md): the timeouts that let writes resume within a second.
- [shared-votes](shared-votes.md): followers count votes, which saves remote clients a trip.
- [escalation](escalation.md): the client's node finds the outcome of a write in its own log.
- [replication-fan-out](replication-fan-out.md): one copy of a batch for each site, or one for each voter.
- [handover](handover.md): short gaps when the master stops, and when a node restarts.
- [catch-up](catch-up.md): when a node takes a snapshot instead of replaying the log.
- [slow-disks](slow-disks.md): a master with a slow disk hands over.
- [voter-pacing](voter-pacing.md): the master slows down for a voter that a site's loss would make necessary.

## Network

- [peer-transport](peer-transport.md): TCP settings and reconnection between peers.
- [packet-loss](packet-loss.md): datagram copies hide lost packets.
- [compression](compression.md): how batches are compressed for narrow links.
- [network-thread](network-thread.md): the cost of the network thread, and the waits on the commit path.
- [thread-separation](thread-separation.md): what each change to the commit path gains, and CPUs for groups of threads.
- [client-round-trips](client-round-trips.md): the cost of a read, of a batch of single statements, and of a prepared statement.

## Execution

- [execution](execution.md): one validation rule for pages and records.
- [executor-determinism](executor-determinism.md): keeping the results equal on all nodes.
- [executor-crashes](executor-crashes.md): commands and jobs that crash the node that executes them.
- [task-scheduler](task-scheduler.md): the master's decisions as a state machine that can be simulated.
- [execution-groups](execution-groups.md): workers take commands in groups.
- [long-commands](long-commands.md): followers execute a long command before it is sequenced.
- [direct-path](direct-path.md): running SQLite's bytecode directly on the page store.
- [direct-page-splits](direct-page-splits.md): how the direct path splits and merges pages.
- [unprepared-statements](unprepared-statements.md): statements with literals, and other shapes of work.

## Overload and memory

- [admission](admission.md): a window of outstanding writes at the client's node.
- [job-balance](job-balance.md): the shares of jobs and commands.
- [client-isolation](client-isolation.md): five ways in which one client stopped the others.
- [memory-limit](memory-limit.md): making `memory_limit` a bound.

## Storage

- [log-format](log-format.md): telling a torn write from damage.
- [page-cache](page-cache.md): the cache of page versions, and its hot path.
- [retained-cache](retained-cache.md): keeping pages between transactions.
- [checkpoint](checkpoint.md): checkpoints that survive power loss, and copies of a running node.
- [deferred-write-back](deferred-write-back.md): a journal defers the random writes of checkpoints.
- [identical-pages](identical-pages.md): all replicas use the same page numbers.
- [record-store](record-store.md): tuning RocksDB for request IDs and jobs.
- [record-buffer](record-buffer.md): a write buffer in front of the record store.
- [request-generations](request-generations.md): request IDs in append-only files.
- [request-id-retention](request-id-retention.md): when a request ID may be deleted.

## Damage, repair and backups

- [last-copy](last-copy.md): a node never destroys what may be the last copy.
- [differential-sync](differential-sync.md): repairs, catch-up and backups copy only the changed pages.
- [backup](backup.md): backups, restores and verification.

## Data larger than memory

- [large-data](large-data.md): the first runs with more data than memory.
- [cold-pages](cold-pages.md): reading pages that are not cached.
- [prefetch](prefetch.md): loading pages ahead of commands.
- [scan-read-ahead](scan-read-ahead.md): reading pages ahead of a scan.
- [computed-data](computed-data.md): a benchmark with 2 TB on a small disk.
- [time-breakdown](time-breakdown.md): where the time goes with 2 TB on six machines.
- [long-reads](long-reads.md): snapshots that last, and streamed results.
- [large-loads](large-loads.md): `COPY` in steps.
- [schema-changes-in-steps](schema-changes-in-steps.md): building an index while others write.
- [schema-changes-under-load](schema-changes-under-load.md): why the rate collapsed in the benchmark of schema changes.
- [large-alterations](large-alterations.md): changing the columns and constraints of large tables.
- [large-drops](large-drops.md): dropping, truncating and analyzing large tables.

## Sessions and transactions

- [deferred-statements](deferred-statements.md): the front end defers statements until their results are needed.
- [retries-and-transaction-control](retries-and-transaction-control.md): the faults that deferring caused.
- [block-round-trips](block-round-trips.md): the round trips of an interactive block.
- [block-speed](block-speed.md): the CPU time and the latency of a block.
- [locks](locks.md): row locks and advisory locks.
- [setval](setval.md): `setval` while nodes hold reserved values.

## SQL dialect

- [translation](translation.md): translating PostgreSQL's SQL for SQLite.
- [parsed-names](parsed-names.md): names come from the parser, and the searches of tokens that remain.
- [signatures](signatures.md): PostgreSQL's answer or an error, by resolving every type.
- [lowering-new-syntax](lowering-new-syntax.md): rewriting the syntax that SQLite lacks.
- [numeric](numeric.md): exact `NUMERIC`.
- [non-finite-numbers](non-finite-numbers.md): NaN and the infinities.
- [text-and-json](text-and-json.md): text, patterns and JSON.
- [time-zones](time-zones.md): session time zones.
- [array-interval-and-record-values](array-interval-and-record-values.md): arrays, intervals and rows as text with a collation.
- [null-order](null-order.md): `ORDER BY` on several nullable columns.
- [own-changes](own-changes.md): a statement never sees its own changes.
- [join-indexes](join-indexes.md): no quadratic equality joins.
- [hash-joins](hash-joins.md): hash tables that a join builds when it needs them, without statistics.
- [report-speed](report-speed.md): hash aggregation, and the speed of reports.
- [sqlite-patches](sqlite-patches.md): why SQLite is patched.
- [sqlite-defects](sqlite-defects.md): four defects of SQLite 3.40, and how each was handled.

## Schema and catalog

- [catalog](catalog.md): the stored catalog.
- [untried-tools](untried-tools.md): what further ORMs and drivers needed, such as table locks, index methods and writes to views.
- [restored-sources](restored-sources.md): dumps of the definitions of earlier releases.
- [create-table-as](create-table-as.md): the column types of `CREATE TABLE … AS`.
- [key-options](key-options.md): deferrable unique keys, and `NULLS NOT DISTINCT`.
- [temporary-tables](temporary-tables.md): temporary tables and the search path.
- [domains-and-materialized-views](domains-and-materialized-views.md): domains, materialized views, `currval` and column privileges.

## Security and operations

- [login](login.md): which state a password is checked against.
- [privileges](privileges.md): where privileges on tables are checked.
- [derived-keys](derived-keys.md): separate keys for backups and monitoring.
- [administration](administration.md): how an operator's commands reach the consensus core.
- [operability](operability.md): installing, watching and rotating.
- [procedure-times](procedure-times.md): the time and memory of the operator's procedures, in an early build.

## Upgrades

- [dialect-revisions](dialect-revisions.md): changing the dialect under a log of statements.
- [upgrades](upgrades.md): changing the semantics of a log that is executed again.
- [stored-definitions](stored-definitions.md): migrating stored views, triggers and indexes.
- [upgrade-program](upgrade-program.md): moving the code for earlier releases out of the server.
- [data-of-defects](data-of-defects.md): what an upgrade does about data that a defect has written.

## Speed

- [baseline](baseline.md): the first commit that ran the benchmark.
- [burst-tuning](burst-tuning.md): from 20,000 to 40,000 commands a second.
- [sustained-load](sustained-load.md): why a burst fell behind after a minute.
- [burst-tail](burst-tail.md): the tail of the 60 s burst's latency.
- [default-build-runs](default-build-runs.md): the release's runs against e1da65a and PostgreSQL, and those of earlier builds.
- [write-path-time](write-path-time.md): where a write's time goes.
- [peak](peak.md): what limits the peak rate of six nodes.
- [executor-speed](executor-speed.md): the executor's time for a command.
- [direct-path-speed](direct-path-speed.md): the speed of the direct path, and its roofline.
- [front-end-threads](front-end-threads.md): the threads that serve clients.
- [scheduling](scheduling.md): why threads waited while CPUs were idle.
- [cpu-assignment](cpu-assignment.md): reserved CPUs and short rounds.
- [busy-polling](busy-polling.md): polling instead of sleeping.
- [memory-stalls](memory-stalls.md): page faults and cache misses.
- [profile-guided-optimization](profile-guided-optimization.md): the build's training run.
- [cost-of-correctness](cost-of-correctness.md): what the dialect and the fault handling of 0.2.0 cost.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes of 0.3.0 cost.
- [cost-of-the-fixes-in-050](cost-of-the-fixes-in-050.md): the same for the fixes since 0.4.0.

## Benchmark tools

- [load-generator](load-generator.md): the load generator and its checks.
- [link-emulator](link-emulator.md): the emulator of the links between sites.
- [postgres-peer](postgres-peer.md): tuning PostgreSQL for the comparison.

## Tests and reviews

- [consensus-testing](consensus-testing.md): planted bugs show that the consensus checks can fail.
- [outage-simulation](outage-simulation.md): the simulator models replays, reboots and an operator's plans.
- [fault-tests](fault-tests.md): the history checker for real clusters.
- [differential-testing](differential-testing.md): comparing answers with PostgreSQL's.
- [direct-path-tests](direct-path-tests.md): comparing the direct path with SQLite.
- [sql-fuzzer](sql-fuzzer.md): statements that break an index or a foreign key.
- [thread-sanitizer](thread-sanitizer.md): the runs under the sanitizers.
- [audit](audit.md): the first audits of the promises.
- [promises-check](promises-check.md): the fifth and sixth checks of the promises.
- [review](review.md): reviews of the code.
- [last-copy-review](last-copy-review.md): a review of every path that deletes stored data.
