# Refused reads closed the connection for lack of memory

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: The 18th read that failed while it waited for its index ended the connection.
- Cause: The pipeline subtracted the size of an error that it had never added, and the counter wrapped around.
- Fix: It adds the size.
- Cost: None.
- Test: `test_refused_reads_do_not_close_the_connection` in `tests/cluster/test_accounts.py`.
