# A retry was taken for another command, and another command for a retry

- Found by: independent testers of writes and of recorded histories (models).
- Symptom: A `COPY` with another priority got 22023. A `timestamptz` matched the `timestamp` of the same digits, a parameter that was also the priority was not compared, and `SET LOCAL quorate.request_id = NULL` was the ID `null`.
- Cause: The fingerprint covered a `COPY`'s options as text, and values without their types.
- Fix: Records of version 2 cover the parsed `COPY`, and mark `timestamptz` and `boolean` arguments. Records of version 1 are compared as before. The shared parameter gives 0A000, and `NULL` a syntax error, as in PostgreSQL.
- Cost: None.
- Test: `ValueOfAnotherTypeIsAnotherArgument`, `PriorityOfCopyIsNotCompared` and `ArgumentCannotBeThePriority` in `src/sql/request_ids/request_record_test.cc`; `test_null_is_not_a_request_id` in `tests/cluster/test_session_state.py`.
