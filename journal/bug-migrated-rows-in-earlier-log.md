# The replay of a migration of 2843095 gave its rows other keys

- Found by: an independent tester of the upgrade (a model).
- Symptom: After a crash or from an archive, `CREATE TABLE` and `INSERT … SELECT gen_random_uuid() … ORDER BY` in one transaction replayed without a warning, and the keys belonged to other rows.
- Cause: An earlier schema change was accepted with any digest but a failure's. Volatile calls now follow `ORDER BY`, and math functions may differ in the last bit.
- Fix: A transaction that used random bytes, `nextval()` or a correctly rounded math function needs its exact digest, or the log is refused. A `SERIAL` default is drawn at insertion, as before, and does not count.
- Cost: Such a log is refused even if its rows would be equal, once a translation differs. The rows of other schema changes are still not compared, so another corrected result, such as an array cast, would not be noticed there.
- Test: `tests/upgrade/test_previous_log.py`; `src/sql/earlier_digests_test.cc`.
