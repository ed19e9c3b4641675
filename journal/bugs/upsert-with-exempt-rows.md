# An upsert failed on a unique index from which an upgrade has exempted rows

- Found by: a third independent tester of the operator's tools (a model).
- Symptom: `ON CONFLICT (strftime('%d', time_text))` works on 2843095. After an upgrade that makes two stored keys equal, it gives 42P10, also for another key.
- Cause: `exempt_duplicate_rows` adds a predicate that excludes the duplicates. SQLite matches a partial index only if the conflict target repeats its predicate.
- Fix: The list of exempt rows starts with a marker, and `patches/sqlite/upsert-ignores-exemption.patch` ignores that part of a predicate when it matches a target. So stored triggers need no change. The upgrade adds the marker to the exemptions of 2843095.
- Cost: An upsert never meets an exempt row.
- Test: `test_upsert_finds_an_index_with_exempt_rows` in `tests/upgrade/test_previous_definitions.py` and `test_earlier_columns.py`.
