# The replay of a migration of 2843095 gave its rows other keys

- Found by: an independent tester of the upgrade (a model).
- Symptom: After a crash or from an archive, `CREATE TABLE` and `INSERT … SELECT gen_random_uuid() … ORDER BY` in one transaction replayed without a warning, and the keys belonged to other rows.
- Cause: An earlier schema change was accepted with any digest but a failure's. Volatile calls now follow `ORDER BY`, and math functions may differ in the last bit.
- Failed attempt: Only transactions that used random bytes, `nextval()` or a math function needed their exact digest. That missed other corrected results: `'a'::char(3)::bytea` gained its padding.
- Fix: The replay repeats the text that 2843095 stored, so digests match again. Any command that can compute a row needs its exact digest: one with a query, a write, `CREATE TABLE AS` or an added column's default. Of 1,328 definitions from the differential tester's generator (seeds 1 and 2), 2 got another text.
- Cost: After such a definition, the log is refused at the first transaction that has both a schema change and rows, even if they would be equal.
- Test: `tests/upgrade/test_previous_log.py`; `src/sql/earlier_digests_test.cc`.
