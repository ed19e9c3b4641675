# A login during `DROP USER; CREATE USER` became the new user

- Found by: an independent tester of roles and limits (a model).
- Symptom: Connections that logged in with the old password while the command ran were admins afterwards.
- Cause: The process counted creations when it executed them, before the commit. The login paired that count with the old, committed verifier.
- Fix: The counter is gone. The login reads the verifier and the user's [generation](dropped-user-commits.md) from one snapshot.
- Cost: After each change of the schema, every connection looks up its user once, without a network wait.
- Test: `test_login_during_a_replacement_does_not_become_the_new_user` in `tests/cluster/test_accounts.py`.
