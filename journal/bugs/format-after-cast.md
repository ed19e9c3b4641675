# `format` kept SQLite's meaning after a cast

- Found by: an independent tester of limits (a model).
- Symptom: For an untyped `u`, `format(u::text, 'a')` dropped the text from `%L` on.
- Cause: A cast leaves an untyped value under SQLite's rules, and those chose SQLite's `format`.
- Fix: A first argument with `::`, which only PostgreSQL has, selects PostgreSQL's function.
- Test: `test_cast_of_an_untyped_value_selects_the_format_of_postgres` in `tests/drivers/test_implicit_conversions.py`.
