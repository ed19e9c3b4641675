# SQLite bound a name to something else than the resolver had

Found by independent testers of queries, of writes and of the SQL layer (models).

**Symptom.** `RETURNING (SELECT … FROM t WHERE x = alias.x)` compared the subquery's table with itself. A `WITH` query replaced `public.t`, and the target of a
`DELETE` that cascades to itself. An outer reference bound to a table inside an aliased join. `VALUES (a, b)` lost its column names. A column named `"true"`
replaced the literal. `SET oid = 9` changed an `INTEGER PRIMARY KEY`. A type name in quotes, such as `"serial"`, was not translated.

**Cause.** The translation is text, which SQLite resolves again by its own scope rules.

**Fix.** A table gets a unique alias if SQLite knows another by its name in that scope or an outer one. A `WITH` query gets a unique name if a table or
an outer `WITH` query has its own, so `main.` is no longer needed, and `plan_write` can shadow every read. The first row of `VALUES` gets a unary plus.
`patches/sqlite/boolean-is-no-column.patch` also corrects stored definitions. An upsert now has `UPDATE`'s guard against its own `ON UPDATE` action.

**Cost.** `EXPLAIN QUERY PLAN` and stored definitions show names such as `"t:12"`. A view that an earlier release stored with a captured name cannot be
corrected, because its translation has lost the qualifier or the alias. One that contains `main.` gives 0A000 in a subquery that must not see its statement's changes.

**Test.** `src/sql/name_binding_test.cc`.
