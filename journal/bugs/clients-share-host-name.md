# Tools on machines with one host name replaced each other's connections

- Found by: an independent tester of the operator's tools (a model).
- Symptom: With `archive` and `backup` on two machines or containers of the same host name, the backup stalled and the archiver was interrupted.
- Cause: A client's name was its host name and a number that is unique only within a network namespace. A node keeps one link for each name.
- Fix: The name also has a hash of the kernel's boot ID and of the network namespace. It is not random, because nodes keep metrics for each name.
- Cost: A reboot of a tool's machine adds one value of the label `peer`, until the node restarts.
- Test: `test_client_name_depends_on_the_network_namespace` in `tests/backup/test_verify.py`.
