# The upgrade from 279b3df changed conversions to text, and stored generated values

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A trigger wrote `19.9` and `1` for `19.90` and `true`. Stored keys were rewritten alike, `substr(card, -4)` became the whole number, and
`bool_and` returned text.

**Cause.** Conversions were restored as `CAST`, which has SQLite's meaning when a definition needs loose typing, as the `WHERE 1` of that release's
own translation did. Some stored forms have another meaning now.

**Fix.** Conversions are restored with `::`. The scale of folded constants, negative constant starts of `substr`, JSON paths, `LIMIT -1` and `min` or
`max` of booleans are restored too. The log names each column whose stored values still change.

**Test.** `test_conversions_to_text_stay` in tests/upgrade/test_definitions.py; tests/upgrade/test_random_definitions.py.
