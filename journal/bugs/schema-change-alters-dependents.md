# A schema change altered the meaning of a view, a trigger or a default

Found by independent testers of queries, of writes and of the operator's tools (models).

**Symptom.** After `DROP COLUMN`, a view's name bound to an outer table. `ADD COLUMN` made a view ambiguous. A trigger kept the conversions of a replaced
column or procedure, and the defaults of a dropped table. `UPDATE OF` named a dropped column. A default's sequence could be dropped.

**Cause.** Definitions were stored translated, with bare names. SQLite checks only that those still resolve to something.

**Fix.** A new view or trigger is stored with qualified columns, aliased tables, unique `WITH` names and explicit `INSERT` columns, so additions and renames
cannot affect it. `AlterationCheck` asks SQLite's authorizer which columns each definition binds. It refuses to drop one, and refuses a new name that changes
the list. That protects the definitions of earlier releases without migrating them: translating a translation again is not idempotent.
`dropped_columns.cc` also records the defaults and positions that a trigger may rely on, and the parameter types of an enqueued procedure.

**Cost.** `ALTER TABLE` compiles each view and trigger that mentions the name. The checks are conservative: a trigger's `*` depends on every column, and its
`NULL` may be a `DEFAULT`. An earlier release's view refuses a colliding name that PostgreSQL accepts, until it is created again.

**Open.** A trigger of an earlier release can still bind a bare name to an outer table if its table is dropped and created again without that column.

**Test.** `src/sql/schema/dependents_test.cc`.
