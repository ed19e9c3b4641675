# `SELECT *` returned 1 for a column named `"true"`

- **Found by:** a developer (a model), who tried unusual names in `ADD COLUMN`.
- **Symptom:** `*` gave the literal in place of a column named `"true"` or `"false"`. No release has the bug.
- **Cause:** `boolean-is-no-column.patch` makes an unquoted `true` the literal. The names that SQLite generates for a `*`, for `RETURNING *` and for a foreign
  key's checks and actions were not marked as quoted.
- **Fix:** the patch marks them.
- **Second fix:** an independent tester of the fixes (a model) found two relatives, which 2843095 also has. In a view or a `WITH` list the column lost its name,
  so a subquery bound the name to the outer table. In an index's expression it replaced the literal. SQLite now keeps the name, resolution uses a view's
  suffixed one, and only a whole key of an index is still a name. The upgrade rebuilds expression indexes.
- **Third fix:** A view's column has the name `"true:0"` in SQLite, so that an export works without the patch. An independent tester of the fixes (a model) found that
  only references through `FROM` used that name. `NEW`, `OLD`, `UPDATE OF` and the targets of writes now do too, and resolution accepts it, as an import needs.
- **Test:** the patch's checks, and `foreign_keys.sql` and `alterations.sql` in `tests/drivers/agreement`.
  The third fix has `test_view_column_named_true_works_in_triggers_and_after_an_import` in `tests/backup/test_exported_definitions.py`.
