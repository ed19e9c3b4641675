# A node and its copy outvote the last correct node

Open. Found by an independent tester.

- Symptom: Of three nodes, b1 has a changed row under a valid checksum. c1 is replaced, and receives its snapshot from b1. Within 50 s, verification repairs a1 from them, and the correct row is gone from all nodes.
- Cause: Verification counts each node that answers as an independent witness. A snapshot or an in-place repair copies its source's pages without comparing them with a third node.
- Exposure: The change must be younger than the source's last pass, so about one `verify_interval`. With six nodes that all answer, three copies of the source are needed.
- Workaround: Run `quorate verify` before a node is replaced.
- Options: A node that has received pages abstains until it has compared them with a node other than their source, which needs a durable mark. Or an outvoted node keeps its pages in `damaged/`, which saves the row but still serves the wrong one.
- Test: `tests/known_bugs/test_known_storage_bugs.py`.
