# AUTOINCREMENT did not always override a DEFAULT

- Found by: the developers (models), while they listed the open bugs and while they fixed this one.
- Symptom: With `id INTEGER PRIMARY KEY AUTOINCREMENT DEFAULT 5`, `VALUES (DEFAULT), (DEFAULT)` gave 23505. After an upgrade, an `INSERT` that omitted such a key gave 0A000.
- Cause: Only `CREATE TABLE` knew that `AUTOINCREMENT` overrides the default. The keyword `DEFAULT` was replaced by the default's text, and the upgrade guarded the key as one that had ignored its default by mistake.
- Fix: Both ask `has_autoincrement_key`.
- Cost: None for other tables.
- Test: `KeyIsAssignedDespiteDefaultNull` in `src/sql/statement_forms_test.cc`, and `test_autoincrement_overrides_the_default_of_its_key` in `tests/upgrade/test_previous_definitions.py`.
