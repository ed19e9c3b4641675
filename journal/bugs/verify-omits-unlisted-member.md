# `verify` succeeded without comparing every member

- Found by: an independent tester (a model), as an unconfirmed lead.
- Symptom: With a cluster file that lacked one of three members, it compared two nodes and exited with 0.
- Cause: "All nodes" meant those of the file.
- Fix: A node's reply to `Describe` lists its committed members. Without `--node`, each one that the file lacks is reported as not compared.
- Cost: The names travel in each reply to `Describe` and `ReadLog`.
- Test: `test_member_that_the_cluster_file_lacks_is_named` in `tests/backup/test_verify.py`.
