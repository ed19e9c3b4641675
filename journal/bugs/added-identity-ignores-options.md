# An added identity column numbered the old rows without its options

- Found by: an independent tester of writes and schema changes (a model).
- Symptom: `ADD COLUMN … AS IDENTITY (START WITH 1000)` gave the old rows 1, 2, 3. With the default options spelled out, the next row got 1 again.
- Cause: The rows were filled first. The options were applied afterwards, and restarted the sequence.
- Fix: The sequence is configured between the change of the definition and the fill.
- Cost: None.
- Test: `test_added_identity_numbers_old_rows_by_its_options` in `tests/cluster/test_own_sequence_draws.py`.
