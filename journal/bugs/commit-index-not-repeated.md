# A read did not report an unchanged commit index

- Found by: an independent tester of the clients (a model), by reading. It was not reproduced with a pooler.
- Symptom: Behind a transaction pooler, a client could carry a lower `quorate.commit_index` than it had read, and so read older data at another node.
- Cause: The ParameterStatus was sent only when it changed, possibly to another client of that connection.
- Fix: Every read and write sends it.
- Cost: About 35 bytes in each reply.
- Test: `EachReadReportsItsCommitIndex` in `src/pgwire/session/pipeline_test.cc`.
