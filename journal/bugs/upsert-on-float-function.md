# An upsert missed an index of 2843095 that compares an integer with a function of a double

- Found by: an independent tester of the fixes (a model).
- Symptom: After the upgrade, `ON CONFLICT (user_id) WHERE cents > round(cap)` got 0A000. So did `sqrt`, `power`, `ln`, `exp` and `(cents) > cap`.
- Cause: The upgrade copies the casts of an index's new translation. It did not restore these functions' names, so their results had no type, and it overlooked a cast around parentheses.
- Fix: It restores every floating-point function, and skips the parentheses.
- Test: `test_upsert_finds_an_index_that_compares_an_integer_with_a_double` in `tests/upgrade/test_previous_definitions.py`.
