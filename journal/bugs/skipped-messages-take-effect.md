# Messages that the client saw skipped had taken effect

- Found by: an independent tester of clients and connectors (a model).
- Symptom: After an error, a skipped Parse had replaced the unnamed statement, so the next Bind ran a `DELETE`. A skipped `DEALLOCATE` or Close had removed its statement. A second Execute of a finished `INSERT` reported a row.
- Cause: The session handles these messages before it runs the deferred statements ahead of them. Only a named Parse could be undone.
- Fix: Every Parse and removal has a skip flag. A later command that uses a statement waits until its flag is final. A finished portal without rows gives 55000.
- Cost: A pipeline waits once for a statement that was parsed behind another in an earlier command.
- Test: `test_skipped_parse_does_not_run`, `test_skipped_removal_keeps_the_statement` and `test_finished_write_portal_does_not_run_again` in `tests/cluster/test_extended_protocol.py`.
