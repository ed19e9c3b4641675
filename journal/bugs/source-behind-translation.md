# A view or a trigger changed its meaning when it was translated again

- Found by: Independent testers of schema changes and of the operator's tools (models).
- Symptom: After `DROP NOT NULL`, a view with `DISTINCT ON (…) *` gained a later column, one with `FROM ONLY t` read the new table of that name, and a `WITH` query captured a table's new name. After a rename, a trigger kept the old body of a replaced function. `CAST(x AS type)` bound to a new type of that name.
- Cause: Token edits kept each source up to date, and missed these forms. A rename erased the source of every trigger, and the users of a function were searched only in sources.
- Fix: `sql/schema/source_edits` edits the [parsed names](../parsed-names.md). A query keeps its names through aliases, such as `FROM t AS t (id, old_name)`, which also keeps a `GROUP BY` of the key valid. A trigger's source now follows renames. One that cannot is kept in a property, so its functions and domains give 2BP01.
  A view whose new translation has other columns or tables is refused, which covers the sources that 0.4.0 has left behind.
- Rejected: Renaming each reference needs its binding through all lowerings, and must then handle `USING`, output names and captures.
- Cost: A view or a trigger whose source 0.4.0 has erased does not show which functions it has inlined. Until it is created again, replacing any older function gives 2BP01.
- Test: `tests/drivers/test_generated_definitions.py`, `tests/drivers/test_dependent_definitions.py` and `tests/drivers/agreement/dependent_definitions.sql`; for the data of 0.4.0, `tests/upgrade/test_sources_of_last_release.py`.
