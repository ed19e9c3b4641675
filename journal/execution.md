# Execution: one validation rule for pages and records

## Request IDs and jobs

The starting design claims request IDs in a hash table, and separately puts job records in the read set. Both are the same
problem as page conflicts, so there is one mechanism: a record key is hashed into the conflict table beside the page numbers.
Two copies of a request both miss, one is sequenced, the other fails validation, runs again and finds the first one's result in
the overlay of unapplied records. No claims, no waiters and nothing to release on an error. The cost is one wasted execution
when two copies run in the same 20 microseconds.

The conflict table is an array indexed by page number modulo 2^20, not a map. It never shrinks or rehashes inside the
sequencer's lock. A collision costs a retry and cannot hide a conflict.

Readers get a page snapshot and a RocksDB snapshot that move together, instead of an index in every record. With the index
alone, a reader could not see a pending job that finished after its snapshot, since that record is deleted.

## The sequencer is a lock, not a thread

A hand-off to a sequencer thread and back costs two wake-ups a command. The worker validates and installs under one lock instead.

## Hot pages and long commands

After four conflicts, or one if the attempt took over 2 ms, a task reserves its read set. Younger tasks that write into it are
parked, without holding a thread. Age decides between reservations, so the oldest task always finishes. When over 40% of
attempts conflict, the number of workers halves, down to one, which is the serial path: it is the same code with nobody to conflict with.

The first version resumed all parked tasks at each release. 100 connections that each ran a 30 ms insert into one page then made 3,040
conflicts for 104 commits. Now one resumes at a time, oldest first, and holds its reservation from the start.

## Long commands

[long-commands.md](long-commands.md) has what followers do about them, and later changes to the conflict table and to parking.

## What a review found

A reader who had not written this code found twelve faults, none of which lost or duplicated a write. Among those fixed: a class kept the
whole debt of a 30 s command; 48 slow low-priority commands could take every thread; a follower could stop for a checkpoint in the middle of
a batch, where none can start; replay's look-ahead held unbounded overlays. A job that crashed its process did so on each new master: see [executor-crashes.md](executor-crashes.md).

## Unique jobs wait one second

Run at once, a rebuild follows nearly every receipt: the uploader's next one comes 7 ms later. By calculation that is 40,000 rebuilds
a second at 80 microseconds or more, against about 3,000 with a delay of one second. Plain `enqueue` has no delay.
