# One entry that replayed differently cost the cluster, and backups hid the loss

- Found by: independent testers of the storage layer and of the log's re-execution (models), through seven separate triggers.
- Symptom: After a crash of all nodes, each refused a committed entry and stayed `recovering`, with no alarm. `backup --data-dir` and `export`
  stopped before that entry, warned, and exited with 0, so every later acknowledged write was lost.
- Cause: Recovery needs re-execution to match, and nothing could continue past a mismatch. The tools assumed that such an entry had never committed.
- Fix: A node raises an alarm once no reachable node has executed the entry for 5 s. `--salvage` executes the whole log with its logged inputs, and
  names each command that differs. A copy that may lack a write exits with 1.
- Rejected: logging each entry's effects, which would add every changed row to the log and to the links between sites. Accepting differences
  without an operator would silently change acknowledged results.
- Cost: A salvaged command keeps its new effects, and one that asks for inputs that the log lacks is omitted.
- Test: `tests/cluster/test_irreproducible_entry.py`. `src/sql/cold_replay_test.cc` searches for further triggers: it finds the stale
  row violation when that is put back, and found nothing in 316 other logs.
