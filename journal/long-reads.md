# Long reads and streamed results

A checkpoint waited 10 s for older snapshots, or 0.2 s when memory was short, and then cancelled them. A result was computed at once, and limited to 64 MiB. So under load no report, dump or export of real data finished.

## Keeping a snapshot

| option | verdict |
| --- | --- |
| Delay checkpoints | Writes stop once the cache is dirty. |
| A file for each reader | Simple, but 100 idle blocks would write each changed page 100 times. |
| Keep old versions in the cache, and spill them at each checkpoint | It saves a random read for each page, but doubles the dirty memory for as long as the reader lives. |
| **One shared file, filled by the checkpoint; an old reader pins nothing** | Chosen. A page is copied once for all readers that see the same version. |
| Copy a freed page only when it is reused | It would spare a `DROP` its copies, but forbids holes in the file, and needs a second set of pages for each checkpoint. |

- The copy happens after the journal is written, and before it becomes visible. A short read has ended by then, so no grace period is needed.
- A reader pins versions until its first checkpoint has ended, because the file lacks what was committed between the previous checkpoint and its snapshot.
- Afterwards it trusts only the newest committed version in the cache. The collector drops versions in no particular order, so an older one could be stale.
- A read is validated afterwards, by a counter that each checkpoint raises twice. So the common path has one load of a flag, as before.
- The index takes 16 bytes a page, and at most an eighth of the cache.

## Streaming

| option | verdict |
| --- | --- |
| Run the query to its end into a file | The first row waits for the last, and an export needs its size in disk. |
| Block the thread | 176 slow clients would stop all reads. |
| Fibers | The executor has a dozen thread-local variables. |
| Run the query again on another connection once it proves large | A report that sorts for ten minutes would sort twice. |
| Several suspended statements on the block's connection | Each write would first have to drain them all. |
| **The suspended query takes the connection, and the block gets another** | Chosen. A stream is then isolated from later writes, savepoints and the commit, and `WITH HOLD` costs nothing. |

The direct path cannot be suspended, so it hands a query to SQLite when the first batch is full. At worst that doubles the time to the first 256 KiB.

A block that writes must prove its reads at `COMMIT`. My first plan ran each streamed query again, in full, at the block's first write. But the client has seen only the batches that the stream has produced, so a
running digest of those is enough. The master stops after as many, and an abandoned cursor on a large table costs it one batch.

A cursor without `SCROLL` stores its first 64 MiB, which was the limit of any cursor. Storing all would make each driver's export fill the disk quota. Running the query again for each step back takes quadratic time.

## The default time limit

The 30 s protect other writers, and the followers, from one command. A read delays neither now, so it has no limit, as in PostgreSQL. A block gets the limit with its first write. Runaway reads are still held to 64 threads, and end with their connection.

## Measurements

The table and the setup are those of [large loads](large-loads.md#measurements).

| export | Quorate | PostgreSQL |
| --- | --- | --- |
| `COPY TO`, CSV | 1.3 s | 1.3 s |
| `COPY TO`, binary | 1.4 s | 1.0 s |
| a query, with `FETCH_COUNT=10000` | 1.2 s | 0.9 s |

## What remains

- An export has run [beside half of the burst's rate](schema-changes-under-load.md) only, and no snapshot has been kept for hours.
- A query after a write of its block is not streamed. The stream would need a copy of the overlay and of SQLite's dirty pages.
- Spilled pages are read one at a time, through the kernel's cache.
