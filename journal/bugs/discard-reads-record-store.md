# Discarding entries read the record store on the network thread

- Found by: an independent tester of histories (a model), by reading. It was not shown on a cluster.
- Cause: After a truncation of the log, the node read the request horizon back from RocksDB. A slow or hung disk would then stop consensus on that node.
- Fix: An unapplied entry keeps the horizon from before it, and a discard restores that.
- Test: `RecordState.DiscardRestoresTheHorizonWithoutReadingTheDatabase`.
