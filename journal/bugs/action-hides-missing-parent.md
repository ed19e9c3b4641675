# A later action hid a foreign key without a parent

- Found by: a developer (a model), by comparing random schemas with PostgreSQL.
- Symptom: `UPDATE t SET id = id + 10, parent = 2` succeeded, because the cascade of row 2 changed the other rows' new key to 12. PostgreSQL gives 23503. `SET DEFAULT` and an upsert's inserted rows did the same.
- Cause: SQLite counts violations until the end of the statement. PostgreSQL queues a row's parent checks after that row's actions, and skips one whose row version has been replaced. It queues a check if the key changed, or if the transaction wrote the row before.
- Fix: [The queue](cascade-before-restrict.md) also holds the check of a changed key that an action could change or delete. An index of pending checks lets a later write cancel one, or queue it again. No further statement gets a queue, so triggers and `REPLACE` keep SQLite's documented order.
- Not copied: PostgreSQL's check of an unchanged key, or of one that had its parent when an action assigned it, and its refusal of a key that only waits for a cascade to create the parent. These refuse statements whose results are valid, and the first would need each row's transaction.
- Measured: Of 17,072 statements without triggers on random schemas, 109 succeeded although PostgreSQL 18 refuses them. Now 7 do, and in each PostgreSQL names an unchanged or cascaded key. None that PostgreSQL accepts is refused, or has other rows.
- Cost: A second temporary table for such a statement, with an entry in both for each waiting check.
- Test: `test_new_foreign_key_is_checked_before_later_actions`.
