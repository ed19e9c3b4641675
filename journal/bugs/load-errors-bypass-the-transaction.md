# A large COPY reported errors that its transaction would not have had

- Found by: Independent testers of the core, of the clients and of the operator's tools (models).
- Symptom: The retry of a committed block got 23505 from its own rows, or 42P01 after the table was dropped. A `COPY` that had waited for a schema change got 54000. Each step had its own `statement_timestamp()`.
- Cause: The steps run outside the transaction, on the newest state. Their error went straight to the client, and the load was planned only once, before the request ID was looked up.
- Fix: The request ID comes first. After a refusal or a violation, the block moves to the step's snapshot. A refused load is planned again if its definitions have changed.
  Other errors become those of a statement, where a retry is recognized. The steps carry the statement's time.
- Cost: A violation can become 40001 if the block's earlier results have changed meanwhile.
- Test: `tests/cluster/test_load_identity.py`.
