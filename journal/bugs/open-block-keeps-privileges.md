# An open block kept a revoked privilege and the role admin

- Found by: an independent tester of clients and guards (a model).
- Symptom: After `REVOKE`, the user's open block still read the table. A demoted admin's block still saw and terminated other sessions. A dropped user's cursor still returned rows.
- Cause: A block read its privileges from its own snapshot. `FETCH` and a resumed portal did not look the account up.
- Fix: If the node has applied a schema change since the block's snapshot, it reads the user's newest privileges by OID, and the statement needs both. `FETCH` looks the account up like any statement.
  Failing every block at any revocation was rejected: it would end unrelated dumps and reports. An object that has been dropped since may have been revoked first, so it gives 40001 to a user who can lack privileges.
- Cost: One comparison for each statement of a block. After a schema change, one pass over the catalog for each restricted user with an open block.
- Test: `test_revocation_reaches_an_open_block` and its neighbors; `test_dropped_user_fetches_no_more_rows`.
