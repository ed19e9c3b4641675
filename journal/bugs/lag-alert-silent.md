# `QuorateNodeLagging` stayed silent at a lag of 120,000

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: The alert's expression gave 39,000.
- Cause: `quorate_commit_index` ended at the node's own log, which stays within 8 MiB of its execution.
- Fix: The gauge is the highest commit index that any peer has reported.
- Cost: None.
- Test: `test_status_and_metrics_report_a_voter_whose_log_hangs` in `tests/cluster/test_stalled_voter.py`.
