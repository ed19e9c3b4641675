# An aggregate of the written table's columns was accepted in a subquery

- Found by: the differential tester, once it generated nested subqueries in `FILTER`.
- Symptom: `DELETE FROM w WHERE EXISTS (SELECT sum(2) FILTER (WHERE EXISTS (SELECT … w.id)) FROM rates)` deleted rows. PostgreSQL gives 42803.
- Cause: An aggregate belongs to the innermost statement whose columns it reads. The resolver considered only queries, not the write.
- Fix: It considers the write too, which can have no aggregate.
- Test: `tests/drivers/agreement/generated.sql`.
