# `quorate dev --free-ports --no-emulation` did not start again on its directory

- Found by: an independent tester of the acceptance criteria (a model).
- Symptom: In a later run, two running nodes waited for each other without end.
- Cause: Each run drew new peer ports, while the log kept the old addresses.
- Fix: A node with data keeps the peer address in the directory's cluster file. If that port is taken, or `--no-emulation` differs from the first run, the launcher says so and exits.
- Cost: None.
- Test: `tests/cluster/test_dev_directory.py`.
