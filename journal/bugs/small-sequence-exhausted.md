# Blocks exhausted a `SMALLINT` sequence

- Found by: an independent tester of the storage layer (a model).
- Symptom: After blocks at two nodes had inserted 2,000 rows each, the next key was 37,441, and every insert got 22003.
- Cause: A node's reservations grew eightfold, up to 65,536 values, whatever the column's type.
- Fix: For a `SMALLINT` column, a reservation is at most an eighth of what the node has drawn, and from 32 to 512 values.
- Cost: A large insert into such a column, in a block, waits for more reservations. A block's first draw looks the column up, once for each cached connection and schema.
- Test: `test_blocks_waste_few_values_of_a_small_sequence`.
