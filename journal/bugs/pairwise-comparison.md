# `BETWEEN`, `IN` and `CASE` compared all operands in one type

- **Found by:** an independent tester of the SQL fixes (a model).
- **Symptom:** `id IN (9007199254740993, float_column)` matched the id 9007199254740992. A `NUMERIC` was rounded likewise, and a `TIMESTAMP` in a daylight
  saving gap was shifted because another operand was a `TIMESTAMPTZ`.
- **Cause:** `unify_operands` converts all operands to their common type. PostgreSQL chooses a type for each pair.
- **Fix:** `pairwise_comparison.cc` splits such a comparison, with a copy of its first operand for each type. That also answers a `VARCHAR` against both
  `CHAR` and other text, which was refused. Rows with such a field, and a `CASE` whose subject is volatile, give 0A000.
- **Relatives:** a string literal as the first operand takes each pair's type, as in `'b ' IN (char_column, 'z')`. The elements of `ARRAY[char_column, text_column]`
  instead take one type before they are compared.
- **Test:** `tests/drivers/agreement/pairwise_comparisons.sql`.
