# After the upgrade from 0.3.0, retries got 22023

- Found by: an independent tester of the operator's tools (a model).
- Symptom: The retry of every `COPY` that had committed under 0.3.0 got 22023 instead of its first result. So did a request with a binary `interval`, or with `$1::real` through asyncpg.
- Cause: A fingerprint hashes the encoding of `CopyOptions`, which had gained three fields, and the parameters as the front end decodes them, which had changed. No test held stored fingerprints of these forms.
- Fix: If the current fingerprints differ, the executor also computes those of the earlier forms. New records keep 0.4.0's.
- Not possible: A driver that sent a double for `$1::real` now sends a float. If the value had more digits than a float holds, the first request cannot be recognized, and the retry still gets 22023, which changes nothing.
  So does a `COPY` of 0.3.0 that no longer fits in one command, after `memory_limit` was lowered.
- Cost: Only a request whose ID is reused with other arguments computes more.
- Test: `tests/upgrade/test_request_fingerprints.py` retries about 85 forms of request against the records of each of the four releases. A change of any fingerprint fails it.
