# `RENAME COLUMN` failed if a trigger read the column through a subquery's `*`

- **Found by:** a developer (a model), who listed it as open after [a related fix](trigger-star-after-add-column.md).
- **Symptom:** with `SELECT i FROM (SELECT * FROM a) q` in a trigger, renaming `i` gave "error in trigger … after rename".
- **Cause:** the `*` takes the new name, but SQLite renames only direct references to the table's column.
- **Fix:** `rename-through-star.patch` follows a qualified reference through each `*`. Spelling the `*` out was rejected, because it would drop added columns.
- **Limits:** the error remains where the new name could bind to something else: if the subquery has another column of that name, and for an unqualified
  reference, which only a trigger of 2843095 has.
- **Test:** the patch's check, and `RenameReachesAColumnBehindAStar` in `src/sql/schema/dependents_test.cc`.
