# Session time zones

The first release ignored the zone that pgJDBC sends, so `spent_at >= '2025-01-01'` meant UTC midnight to a client in New York.
Followers re-execute statements, so the zone and its rules are inputs of a command.

## Where the rules come from

These options were weighed, not built.

| option | problem |
| --- | --- |
| the host's `/usr/share/zoneinfo` | An unattended package update on one node makes it diverge, or shuts it out if peers compare versions. |
| ICU's built-in data | It is fixed at ICU's release, so it lacks later changes of law. |
| the master logs each offset that it used | Every conversion becomes a logged input, without bound for a scan. |
| a copy in the program (chosen) | New rules need a rebuild. |

CMake embeds the build machine's compiled zones, and Abseil reads them through its source factory. A zone name never becomes a path.
Debian's data keeps some history before 1970 that the reference server's merges: `EST5EDT` in the year 1 was -05 here and -04:56:02 there.

## How the zone reaches an expression

A statement carries the zone's name, which costs one length byte in UTC. `TimeZoneScope` holds it for the thread. Literals are converted during translation,
as in PostgreSQL, so the zone is part of a cached plan's key.

Stored timestamps have no offset, and so look like local input. Stored forms are therefore converted in UTC, and client input once, by `convert_input_value`.
A first version converted `CALL p('2024-12-31 19:00')` twice, in the translator and in the executor; the test of procedures found it.

Each zone-dependent function has a `quorate_local_` variant that SQLite knows as non-deterministic, so SQLite itself refuses it in indexes and generated columns.
Definitions always use that variant. Other statements in UTC use the deterministic one, so their translation is unchanged.

## Comparing a TIMESTAMP column with a TIMESTAMPTZ

Converting the column hides its index. Converting the other side is wrong near a transition, because the mapping is not monotonic: in New York's spring,
02:30 is later than 03:00. So the exact comparison stays, beside a range that is wider by the change of offset.
PostgreSQL's own index has this fault: with a primary key, 18.6 left 03:00 out of `ts < '2024-03-10 07:30Z'`. The test compares with an unindexed table.
