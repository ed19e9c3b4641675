# A retry got 22023 for a write that it would have undone

- Found by: an independent tester of drivers (a model).
- Symptom: A block had an insert with a request ID, and then one without, in a savepoint, whose 23505 the application caught. Its retry got 22023 at the second insert.
- Cause: `docs/commands.md` exempted every write that `ROLLBACK TO` undoes. The interface has no such exemption, and the server cannot know that a write will be undone.
- Not fixed: The page now exempts only a write that is undone before the first ID. The behavior is unchanged: 22023 tells the client, correctly, that an earlier attempt has committed.
- Rejected: Running the write, and checking at `RELEASE` or `COMMIT`. A retry would then get 23505 from the rows of its own first attempt, and a client would take a committed request for a failed one.
- Test, expected to fail: `test_retry_of_a_block_may_have_a_write_that_it_undoes`.
