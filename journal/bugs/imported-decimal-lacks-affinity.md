# An imported DECIMAL or REAL was compared without its affinity

- Found by: an independent tester of the operator's tools (a model).
- Symptom: An imported view compared 9.50 with the text '500' as text. A `DELETE` of a `DECIMAL` key left its `REAL` or untyped children.
- Cause: The import now declares these columns as `CREATE TABLE` does, without numeric affinity. SQLite had applied that to the other operand.
- Fix: Such a comparison casts the column, which restores the affinity. A foreign key casts a floating-point or untyped child to the parent's text, and a `DECIMAL` child to the parent's number.
- Failed attempt: The first version also cast a trigger's `NEW` and `OLD`, which have no affinity, as a tester of the fix showed. The second recognized them by their spelling, and so missed `"new".x` and took a table with the alias `old` for one; name resolution now decides. A subquery's computed column still gets one, since its type does not show that it is computed.
- Regression: Each deleted parent scanned the whole index of a `NUMERIC` child, as a tester of the fix showed. The bounds included all text, and a rowid parent had none. Bounds around the parent's number were undone, since a tester (a model) showed that they orphaned a child with an explicit `COLLATE`.
- Second fix: The bounds now name the type's collation, so they hold under any `COLLATE`, and a rowid parent has the cast and the bounds too. `ON UPDATE CASCADE`, which gave 42804 or 0A000, casts the key to the child's type. A `DECIMAL` refers to a text parent without its trailing zeros.
- Cost: A change of the parent scans the index of an untyped child, or of one with `COLLATE`.
- Later: [a `DECIMAL` child of an untyped parent](numeric-misses-untyped-parent.md).
- Test: `test_view_compares_a_number_with_text_as_in_its_file`, `test_cascade_deletes_a_decimal_child`, `test_keys_of_decimals_cascade_as_in_their_file`, `test_deletion_uses_the_index_of_a_decimal_child`, `test_decimal_refers_to_a_large_rowid_exactly` and `test_foreign_key_to_a_decimal_is_enforced` in `tests/backup/test_imported_keys.py`.
