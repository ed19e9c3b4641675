# The upgrade from 279b3df loses casts and the scale of literals

Open. The upgrade by 2843095 has it too.

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A stored generated `(cents::bigint << 32) | quantity` was rewritten from 21474836480001000 to 5000168. A view with `code::text LIKE '%-EU'` on a `CHAR(8)` missed its row.
  `cents::bigint * quantity` gave 22003 in a trigger and a `CHECK`. `coalesce(sum(x), 0.00)` gave `0`, and `ON CONFLICT … WHERE balance > 0.00` missed its index.
- Cause: 279b3df stored no source text, omitted a cast that changed no stored form, and stored `0.00` as `0`. `restore_legacy_source` takes that text for the source, so the operand gets the narrower rules of `INT4`, `CHAR` and `JSONB`.
- Attempts: None, for lack of time. The stored text cannot show whether the cast was there. A fix could keep 279b3df's 64-bit arithmetic and unpadded text in all its definitions, or refuse to rewrite such a column.
- Test: `test_upgrade_keeps_casts_and_scales`, an expected failure.
