# A retry got 22023 for a write that it would have undone

- Found by: an independent tester of drivers (a model).
- Symptom: A block had an insert with a request ID, and then one without, in a savepoint, whose 23505 the application caught. Its retry got 22023 at the second insert.
- Cause: The server could not know that the write would be undone.
- Fix: A block that commits with all such writes undone appends their outcomes, in order, to the record of its first request ID.
  Only then may a retry run such a write after a savepoint. It gets 22023 if the write has another outcome or calls `setval`, or at `COMMIT` if the write is still there.
- Relative: A retry repeated a `setval` in a view whose query then failed, because only successful statements were checked for hidden writes.
- Failed attempt: A set of SQLSTATEs. An independent tester of that fix (a model) showed that one handled 23505 let another write of the retry get 23505 from the first attempt's rows.
  A failure's outcome is now a hash of its SQLSTATE, text and parameters.
- Rejected: Always running the write, and checking at `RELEASE` or `COMMIT`. A retry would then get 23505 from the rows of its own first attempt, and a client would take a committed request for a failed one.
- Limit: The retry of a block that an earlier release committed gets 22023, as it did there.
- Cost: 1 byte for each such write, and 16 more if it failed, in one record of such a block. Other records are unchanged.
- Test: `test_retry_of_a_block_may_have_a_write_that_it_undoes` and the five tests after it in `tests/cluster/test_request_ids.py`.
