# Retention of request IDs

Deleting the record of an ID is safe only if the ID can never execute again. So what is deleted must be decided by replicated state that only grows,
the *horizon*, and never by a setting or a clock.

## Decisions

- **The master checks the horizon, and logs a refusal like a timeout.** Reading it through the input tape would have changed the tape of every old
  entry with a version 7 ID. Followers pay nothing, and for other IDs the master compares one byte.
- **The horizon is `min(now - retention, time of an ID that a client sent + 1 ms)`.** With the clock alone, one master that believed it was 2100 would
  refuse all version 7 IDs for good. With IDs alone, one client could. It moves in steps of a second, or at once to make a refusal permanent.
- **A compaction filter removes the records.** A tombstone for each ID would double the writes to the store. Keys in time order would allow a range deletion,
  but keys are part of the digest, so old logs would no longer replay.
- **The store is flushed before the filter takes a new horizon.** It has no write-ahead log. Otherwise a crash or a backup could keep the compacted
  file and lose the horizon, and an ID would execute twice.
- **The interval between passes is the size of the records over 2 MiB a second.** That needs no state across restarts, and bounds the cost when
  most IDs are permanent.
- Nodes remove records at different times, so `quorate verify` skips those before the horizon.

## Measured

Three nodes on a shared machine, one run each. Nine IDs in ten were expired, and the rest were version 4. The CPU time and peak memory are the master's whole process.

| IDs | record files before | after | time until they shrank, with the interval | CPU | peak memory before, after |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 3.2 MB | 0.42 MB | 3.6 s | 0.2 s | 108, 117 MiB |
| 1,000,000 | 35.3 MB | 4.07 MB | 14.9 s | 2.1 s | 112, 123 MiB |
