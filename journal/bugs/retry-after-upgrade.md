# An identical retry after the upgrade from 279b3df was refused

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With a binary `TIMESTAMPTZ` beside a `JSONB`, the retry got 22023. With asyncpg and a `CHAR(n)` or `sum` of a `BIGINT` in the result, it
got 40003 for ever. A procedure's `CHAR` parameter refused a second character.

**Cause.** The decoding of those parameters and the types of those results had changed, and a bare `CHAR` had become `CHAR(1)`.

**Fix.** A retry of an earlier record is also compared in that release's decoding. A recorded result is widened to the described `numeric` or text
type. A parameter's bare `CHAR` has no length, as in PostgreSQL.

**Test.** `test_retries_return_their_first_results` in tests/upgrade/test_requests_and_damage.py.
