# An invalid certificate stopped a node only after its start

- Found by: an independent tester (a model), as an unconfirmed lead.
- Symptom: The node created its data directory and opened its peer links, and then exited with the error.
- Cause: Only the SQL server loaded the certificate, and it starts after the node.
- Fix: `quorate serve` first checks the certificate, its key, and whether `sql_address` may go without them (`pgwire::check_tls_settings`).
- Cost: The files are loaded twice. An occupied SQL or HTTP port is still found only after the node's start.
- Test: `test_invalid_tls_settings_leave_no_data_directory` in `tests/cluster/test_tls.py`.
