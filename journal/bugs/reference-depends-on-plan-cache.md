# The differential tester's reference depended on PostgreSQL's plan cache

- Found by: the differential tester, with seeds 4002 and 4009.
- Symptom: `ON UPDATE CASCADE` to a narrower column gave 22003 in PostgreSQL although no row referred to the key. Quorate accepted the update.
- Cause: A custom plan of PostgreSQL's internal `UPDATE` casts the new key while it folds constants, and a generic plan casts it for each row. In PostgreSQL 18, the same update
  failed as a connection's first, and succeeded after six others. It failed both times under `force_custom_plan`, and neither time under `force_generic_plan`.
- Fix: The tester runs its cases of foreign keys with generic plans. Their own statements have no parameters, so only the internal queries change. With a referring row, both
  servers still give 22003. The product is unchanged.
- Test: `test_cascade_overflows_only_in_a_referring_row`.
