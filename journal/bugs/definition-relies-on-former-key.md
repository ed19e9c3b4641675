# A trigger or a view relied on a primary key that had been replaced

- Found by: An independent tester of writes and schema changes (a model).
- Symptom: After a key changed from `(id)` to `(tenant_id, id)`, a trigger's `DELETE … USING` deleted the rows of every tenant with that `id`. A view with `GROUP BY id` added up two tenants under one name. A trigger's `ON CONFLICT ON CONSTRAINT` gave 42P10.
- Cause: Their stored translations hold the key's columns, or were admitted because of the key. Dropping a constraint looked at neither.
- Fix: `sql/schema/key_dependents`. A view depends on the key if its source translates before the drop and not after it. That gives 2BP01, or `CASCADE` drops the view, as in PostgreSQL. Triggers are translated again at the end of an `ALTER TABLE` that has changed a key.
- Rejected: `DELETE … WHERE EXISTS` needs no key, but scans the table, and would leave the triggers that 0.4.0 has stored.
- Cost: A trigger without a source, and a view whose source does not translate, keep the key from being dropped if they may rely on it.
- Test: `tests/drivers/test_dependent_definitions.py` and `tests/drivers/agreement/dependent_definitions.sql`.
