# `SELECT *` returned 1 for a column named `"true"`

- **Found by:** a developer (a model), who tried unusual names in `ADD COLUMN`.
- **Symptom:** `*` gave the literal in place of a column named `"true"` or `"false"`. No release has the bug.
- **Cause:** `boolean-is-no-column.patch` makes an unquoted `true` the literal. The names that SQLite generates for a `*`, for `RETURNING *` and for a foreign
  key's checks and actions were not marked as quoted.
- **Fix:** the patch marks them.
- **Test:** the patch's check, and `tests/drivers/agreement/foreign_keys.sql`.
