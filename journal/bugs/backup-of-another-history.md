# `backup --node` copied a node of another history

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: After the voters had returned to file copies, a backup of the non-voter exited with 0. It had the discarded rows, and none of the new ones.
- Cause: The read index came from any node, and was compared only with the source's commit index.
- Fix: The source must pass the read barrier itself. `verify` needs none, since it compares the contents.
- Cost: A node that has all commits but reaches no master is not copied.
- Test: `test_node_with_a_discarded_history_is_not_copied` in `tests/backup/test_histories.py`.
