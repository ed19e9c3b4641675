# The upgrade from 279b3df breaks a trigger's upsert through a partial index

Open. Found by an independent tester of the last fixes (a model). Release 2843095 upgrades the same schema correctly, so this is a regression against it.

**Symptom.** A trigger of 279b3df has `ON CONFLICT (id) WHERE total * 2 > 1.5`, where `total` is a `NUMERIC(10,2)`. After the direct upgrade, every write that fires the trigger gets 42P10.

**Cause,** according to the tester: the trigger's conflict target gets `quorate_numeric_add(…, '0.00')`, but `migrate_index` (src/sql/schema/schema_migration.cc) uses `restores_scales=false`, so the predicates differ. Only the conflict targets of 2843095 are respelled together with their indexes.

**Fix.** None was attempted: the bug was found too late to test one.

**Test.** `test_upgraded_upsert_finds_a_partial_index_with_a_numeric_product` in tests/known_bugs/test_known_trigger_bugs.py, an expected failure.
