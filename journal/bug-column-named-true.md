# `SELECT *` returned 1 for a column named `"true"`

- **Found by:** a developer (a model), who tried unusual names in `ADD COLUMN`.
- **Symptom:** `*` gave the literal in place of a column named `"true"` or `"false"`. No release has the bug.
- **Cause:** `boolean-is-no-column.patch` makes an unquoted `true` the literal. The names that SQLite generates for a `*`, for `RETURNING *` and for a foreign
  key's checks and actions were not marked as quoted.
- **Fix:** the patch marks them.
- **Second fix:** an independent tester of the fixes (a model) found two relatives, which 2843095 also has. In a view or a `WITH` list the column lost its name,
  so a subquery bound the name to the outer table. In an index's expression it replaced the literal. SQLite now keeps the name, resolution uses a view's
  suffixed one, and only a whole key of an index is still a name. The upgrade rebuilds expression indexes.
- **Test:** the patch's checks, and `foreign_keys.sql` and `alterations.sql` in `tests/drivers/agreement`.
