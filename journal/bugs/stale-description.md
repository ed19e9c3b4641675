# A statement was described with a replaced schema

- Found by: an independent tester of clients and connectors (a model).
- Symptom: Just after a migration, asyncpg encoded 12.75 as an integer at a far node, and 12.00 was stored.
- Cause: Describe used the node's own snapshot, without a read barrier. A binary value then travelled without the type in which it was encoded.
- Fix: The first Describe of a statement waits for the connection's read barrier, and for a linearizable one if the statement writes. Binary `timestamp`, `timestamptz` and `boolean` values carry their described type, because their stored forms do not show it.
  A statement that was prepared before the migration keeps its parameter types, as in PostgreSQL.
- Cost: One read index for each prepared statement that the client describes.
- Test: `test_description_covers_an_acknowledged_migration` and `test_binary_parameter_keeps_its_described_type` in `tests/cluster/test_extended_protocol.py`.
- Second fix: Another tester of drivers (a model) prepared `SELECT *` at a far node just after an `ADD COLUMN`. It worked once, and then always gave 0A000, because only the parameter types waited for the barrier.
  Now each named statement with result columns does, at the cost of one read index for its Parse (`test_prepared_columns_cover_an_acknowledged_migration`).
