# A retry got 22023 because the front end had changed its text

- Found by: an independent tester of the operator's tools (a model).
- Symptom: After a rotation of the secret, the retry of `CREATE USER … PASSWORD` got 22023 if the password had since changed. So did the retry, on a new connection, of a write that reads a temporary table.
- Cause: A fingerprint covers the logged text. That has a verifier whose salt depends on the secret, and the name of the session's temporary schema.
- Fix: The fingerprint leaves out that name. A request with a password also carries a slow hash of it, salted with the user and the request ID, and its second fingerprint covers that instead of the verifier. The first is as before, so stored records still match.
- Rejected: leaving out the password, since an ID that is reused with another one must get 22023.
- Not possible: A record of 0.4.0 has no such hash, so its retry after both changes still gets 22023.
- Cost: One more key derivation for such a request, and a search for `pg_temp_` in the text of each request.
- Tests: `tests/cluster/test_retry_forms.py`.
