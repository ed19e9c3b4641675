# A failed `stat` made a node set aside intact data

- Found by: an independent tester of the storage layer (a model), with injected errors.
- Symptom: At a start, `stat` failed on an intact `.sst` file, and the node moved its log and state to `damaged/`.
- Cause: RocksDB reports any such failure as "Corruption: Can't access".
- Fix: It is an ordinary I/O error, like a failed `open`, unless the file is missing.
- Test: `RecordStoreTest.FailedStatOfATableIsNoCorruption`.
