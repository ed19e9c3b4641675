# `ON UPDATE CASCADE` skipped a key that changed from -0 to 0

- Cause: An action runs unless `old.key IS new.key`, and no collation separates two equal numbers. PostgreSQL compares the stored bytes, for every action.
- Fix: `cascade-equal-key.patch` also compares the sign of a zero, for all actions. A cascade compares the type too, since an untyped `7` can become `7.0`.
- Tests: the agreement cases with `'-0'` in `foreign_keys.sql`, and `test_cascade_copies_an_equal_number_of_another_type`.
- First attempt: It missed the queue of `work-queue-for-foreign-keys.patch`, which has its own comparison. A child with two keys showed that.
