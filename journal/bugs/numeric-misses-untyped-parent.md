# A `NUMERIC` did not find a number in an untyped parent column

- Found by: a developer (a model), as a relative of [another bug](imported-decimal-lacks-affinity.md).
- Symptom: A write got a false 23503, and `import` refused the file.
- Cause: The child is stored as text, and a column without affinity does not equate text with a number.
- Rejected: A cast of the child. 2843095 matches such a key by its text, so existing rows would lose their parents.
- Fix: `zero-affinity-parent.patch` looks for the text, and then for the integer or double that it spells exactly. `ON UPDATE CASCADE` casts the number to the child's scale. An earlier release's log matches only the text.
- Cost: Each such column doubles the lookups, so only a key's first eight columns have the second one. If the parent has both `7` and `'7'`, a child refers to both, and neither can be deleted alone.
- Test: `tests/drivers/test_untyped_parent_key.py` and `test_decimal_refers_to_an_untyped_number`.
