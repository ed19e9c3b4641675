# The upgrade from 279b3df broke a trigger's upsert through a partial index

- Found by: an independent tester of the fixes (a model). Release 2843095 upgrades the same schema correctly.
- Symptom: A trigger of 279b3df has `ON CONFLICT (id) WHERE total * 2 > 1.5`, where `total` is a `NUMERIC(10,2)`. After the direct upgrade, every write that fired it got 42P10.
- Cause: The trigger's source was restored with its scales, as `… + 0.00`, and that of the index without. So the predicates differed.
- Fix: `restore_legacy_source` restores a conflict target as it does an index.
- Test: `tests/upgrade/test_conflict_targets.py`.
