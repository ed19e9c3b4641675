# An upsert fails on a unique index from which an upgrade has exempted rows

- Status: Open.
- Found by: a third independent tester of the operator's tools (a model).
- Symptom: `ON CONFLICT (strftime('%d', time_text))` works on 2843095. After an upgrade that makes two stored keys equal, it gives 42P10, also for another key.
- Cause: `exempt_duplicate_rows` adds a predicate that excludes the duplicates. SQLite matches a partial index only if the conflict target repeats its predicate.
- Why it is open: No fix was attempted. The translation would have to add the predicate to each such target, also in stored triggers, and remove it when the index is created again.
- Workaround: Correct the rows, and create the index again. `ON CONFLICT DO NOTHING` without a target works.
- Test: `test_upsert_finds_an_index_with_exempt_rows` in `tests/known_bugs/test_earlier_definitions.py`, an expected failure.
