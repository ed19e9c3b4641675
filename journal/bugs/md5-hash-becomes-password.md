# An MD5 password hash became the password

- Found by: an independent tester of the drivers (a model).
- Symptom: After `CREATE USER … PASSWORD 'md5…'`, as in a dump of roles, the real password was rejected and the hash's text logged in.
- Cause: Only SCRAM verifiers were recognized as hashes.
- Fix: `md5` followed by 32 hexadecimal digits in lower case, which PostgreSQL takes for a hash, gives 0A000. A SCRAM verifier cannot be derived from it.
- Regression: A second tester (a model) found that the retry of such a request, committed by an earlier release, got 0A000 too. It now gets its first result while the user still has that password (`test_request_with_an_md5_hash_can_be_retried`).
- Cost: Such a text cannot be a new password. Existing users keep theirs.
- Test: `test_md5_hash_is_not_taken_for_the_password` in `tests/drivers/test_login.py`.
