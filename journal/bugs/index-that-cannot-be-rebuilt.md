# An index whose rebuild failed went on serving queries

- Found by: a review of the known issues (a model).
- Symptom: After a change of libraries or an upgrade, a unique index whose keys had become equal kept its old entries, with only a warning. Queries through it missed rows.
- Cause: `REINDEX` failed, and nothing else was tried.
- Fix: [No query uses such an index](../data-of-defects.md#an-index-that-cannot-be-rebuilt), and a unique one still refuses new duplicates.
- Cost: Until it is created again, its queries scan the table, `ON CONFLICT` cannot name it, and `verify` reports the definition if only some nodes have the other libraries.
- Open: The upgrade from 0.1.0 and 0.2.0, which the frozen program runs, still exempts all but the first of the rows with equal keys. Its warning names the index.
- Test: `test_unique_index_whose_keys_become_equal_misses_no_row`.
