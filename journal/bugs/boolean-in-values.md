# A VALUES list of booleans lost its column

- Found by: the differential tester, in seeds 4009 to 4014.
- Symptom: `SELECT q.b FROM (VALUES ((true)), ((false)), ((true))) q (b)` gave 42703.
- Cause: A fix let a subquery's column keep the name `"true"`, and took the literal for such a name too.
- Fix: `boolean-is-no-column.patch` keeps the name only if it is quoted.
- Test: the patch's check, and `tests/drivers/agreement/evaluation_order.sql`.
