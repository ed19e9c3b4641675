# The fingerprint of a COPY depended on whether it ran in steps

- Found by: Independent testers of long operations and of the operator's tools (models).
- Symptom: The retry of a committed `COPY` got 22023 at a node with another `memory_limit`. A `COPY` with a request ID got 54000 where a larger one succeeded.
- Cause: One command hashes the data, and a load hashes a digest of it. So a request had to be one command whenever it fitted the node's limit, however many pages it changed.
- Fix: A retry matches either fingerprint, so stored ones stay valid. A command computes the other from its data. For a retry that fits no command, the client's node computes it.
- Cost: A `COPY` with a request ID now takes a load's table locks from 8 MiB on, like any other.
- Test: `tests/cluster/test_load_identity.py`.
