# Nodes that damage has stalled give no pages to a repair

Open.

- Found by: an independent tester of storage (a model), who damaged different pages of three nodes under a write load. It happened in 2 of 9 runs, and in 1 of 16 with e1da65a.
- Symptom: The same pages end up damaged on all nodes, and their rows give XX001. The only intact copies are in the followers' `damaged/`.
- Cause: Each follower met its own damage in a committed command, and stopped executing. `merge_snapshot` needs a donor at or above the source's commit index, so neither could be one, not even for itself.
  After 10 s a follower logged "all 1 reachable sources are damaged", and installed the master's state with its damage.
- Rejected: Taking a stalled node's page of the same number. Nothing shows that no later command has changed it.
- Likely fix: Roll the stalled state forward from the log, and replace each damaged page that the replay meets with a peer's, if that has not changed since. Pages are identical, but no index of their last write exists yet.
- Test: none that is deterministic.
