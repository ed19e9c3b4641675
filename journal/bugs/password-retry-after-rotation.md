# A retry of `CREATE USER` got 22023 while the peer secret rotated

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: The same statement at a node with the new secret was taken for another command.
- Cause: The salt depends on the secret, and the verifier is part of the compared text.
- Fix: A password that matches the user's stored verifier keeps that verifier. A salt without the secret was rejected, since it would let anyone test passwords offline.
- Cost: One more key derivation. A retry after both a rotation and a later change of the password still gets 22023.
- Test: `StoredVerifierOfTheSamePasswordOutlastsARotationOfTheSecret` in `src/pgwire/auth/scram_test.cc`.
