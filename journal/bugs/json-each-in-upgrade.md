# An upgraded trigger with json_each failed for arrays

- Found by: an independent tester of the upgrade (a model).
- Symptom: After the upgrade from 279b3df, `json_each(NEW.tags)` of a `JSON` column refused arrays and gave quoted values.
- Cause: The migration translates definitions again, and `json_each` with one argument now has PostgreSQL's meaning.
- Fix: The restored source has `json_each(value, '$')`, which keeps SQLite's meaning.
- Test: `tests/upgrade/test_json_each_trigger.py`.
