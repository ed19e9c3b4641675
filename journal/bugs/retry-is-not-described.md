# A retry failed at Parse or Describe after some schema changes

- Found by: an independent tester of the core (a model).
- Symptom: The retry of a committed request got 22P02 once one of its literals no longer fitted, an error that means "no effect". Drivers that describe first also got 42703 or 42702 after changes out of clock order, after a table had the same columns twice, or after `ADD COLUMN`.
- Cause: Only errors of class 42 were left to the execution. Former definitions were ordered by the time of their transactions, an earlier equal one was deleted, and `ADD COLUMN` kept none.
- Fix: Classes 0A, 22 and 3F count too. One record orders all changes, only consecutive equal definitions merge, and `ADD COLUMN` keeps one. The search path is applied to the former tables. A temporary table keeps none, which had left a record for ever.
- Not fixed: Former enum labels, types and functions are not kept, so a driver that describes first still gets an error after one is renamed or dropped. The complete fix is to store a description with each request, but Describe comes before the ID.
- Cost: One more record write for a transaction that drops, renames or adds columns.
- Test: `tests/cluster/test_retries_after_schema_changes.py`.
