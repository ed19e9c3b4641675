# A node needed a second snapshot right after its first

- Found by: `test_one_transfer_suffices_when_it_outlasts_the_retained_log`, once, on a saturated machine.
- Symptom: c1 installed a snapshot of 392 MiB, restarted, served for a moment, and then fetched another "because no log reaches back". Its clients got 57P03.
- Cause: The receiver asked its peers to keep their logs only once the source had spooled the copy. Otherwise a checkpoint between the last chunk and the end of the restart let them trim past the snapshot. That needs more than `log_retention` of writes since the snapshot's checkpoint.
- Fix: The receiver asks throughout every required transfer, for the lowest index at which it can end.
- Failed attempts: Two versions of the test passed without the fix. They suspended the source's checkpoints so that only the master trimmed, but a node reads the log from any peer. The test must pause the receiver instead.
- Cost: Up to 4 GiB more log on each node during a transfer, and for two minutes after it.
- Test: `test_peers_keep_their_logs_while_a_node_installs_a_snapshot`.
