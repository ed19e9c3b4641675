# The upgrade from 279b3df loses casts and the scale of literals

Fixed. The upgrades by 2843095 and e1da65a have it.

- Found by: an independent tester of the operator's tools (a model).
- Symptom: A stored generated `(cents::bigint << 32) | quantity` was rewritten from 21474836480001000 to 5000168. A view with `code::text LIKE '%-EU'` on a `CHAR(8)` missed its row.
  `cents::bigint * quantity` gave 22003 in a trigger and a `CHECK`. `coalesce(sum(x), 0.00)` gave `0`, and `ON CONFLICT … WHERE balance > 0.00` missed its index.
- Cause: 279b3df stored no source text, omitted a cast that changed no stored form, and stored `0.00` as `0`. `restore_legacy_source` takes that text for the source, so the operand gets the narrower rules of `INT4`, `CHAR` and `JSONB`.
- Rejected: Finding the cast from the spaces around it, as for `extract`. `cents::bigint * quantity` was stored as `cents * quantity`, with no trace.
- Fix: A restored definition keeps the rules under which the lost text made no difference. Integer arithmetic has 64 bits, a `CHAR` column is not padded, `||` takes `JSONB` as text, and a constant among
  alternative values gets their largest scale. If a new translation would still change a stored generated value that the old text gives, the column keeps the old text, and the log names it.
- Cost: A definition that had no cast also keeps these rules, and so its answers under 279b3df. An index keeps the constant without zeros, since `coalesce(amount, 0)` is the more common conflict target.
  So a statement whose conflict target finds no index is compiled once more without those zeros.
- Not changed: A generated value that differs because a function has been corrected, as `lower('É')` has, is still recomputed. Otherwise `login = lower($1)` would miss its row.
- Test: `tests/upgrade/test_erased_casts.py` compares 15 queries with the answers that 279b3df recorded.
