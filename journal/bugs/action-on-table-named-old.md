# An action on a table named `old` or `new` changed other rows

- Found by: a developer (a model), while comparing the order of foreign keys with PostgreSQL.
- Symptom: Deleting any parent deleted all rows of a child table `old` whose column had the parent key's name. A cascade into a table `new` assigned the child's own column.
- Cause: SQLite builds an action as a trigger that reads `old.key` and `new.key`, and a table's name takes precedence over those.
- Fix: `action-on-table-named-old.patch` gives such a table an alias, except in an earlier release's log.
- Test: The patch's check, and `tests/drivers/agreement/foreign_keys.sql`.
