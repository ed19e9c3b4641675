# The upgrade's checks took time quadratic in the number of tables

- Found by: an independent tester of the upgrade (a model), before any release had these checks.
- Symptom: With one row and four indexes in each table, 400 tables took 13 s of CPU time and 1,600 took 249 s, while the cluster was down.
- Cause: Each count, index and audit had an offline transaction of its own, so that it could fail alone. Each transaction opens a connection, which parses the whole schema.
- Fix: `try_offline_actions` runs up to 1,024 actions in one transaction, and halves a batch that fails until the failing action is alone.
- Measured, one run each on a busy machine: 60 tables took 0.71 s of CPU time before and 0.15 s after, and 480 tables 18.0 s and 0.62 s.
- Cost: An action that precedes a failing one in its batch can run again, up to ten times. For a large index beside one that cannot be rebuilt, that is several rebuilds.
- Test: `src/sql/schema/offline_transaction_test.cc` counts the transactions. The tester's comparison of CPU times failed before the fix and passed after it, and was not kept, since it asserts speed.
