# `CREATE INDEX` under write load stopped the writes to all tables

**Found by** an independent tester of the storage layer (a model).

**Symptom.** With writers on the indexed table and half of the page cache dirty, an `INSERT` into another table waited 5 to 7 s, as long as the build took.

**Cause.** Each checkpoint ended the attempt as stale, and it reserved only the pages that it had read so far. After eight conflicts it reserved everything.

**Fix.** After eight conflicts a long task reserves its b-trees: it stops each writer that has read one of its reserved pages, and every writer of a b-tree reads the root.
That includes commands that read the table and write another. It reserves everything only after 16 conflicts, which remains the guarantee that it finishes.

**Test.** `LongTaskTest.RepeatedlyStaleScanStopsOnlyTheWritersOfItsBtree`.
