# A plan for an earlier release's entry served a current one

- **Found by:** a developer (a model), by reading.
- **Symptom:** in a unit test, one executor gave a statement the column names of whichever release's entry had compiled it first. A log archive can have
  entries of both, and digests cover those names.
- **Cause:** a translation depends on the entry's release, and the plan cache's key does not.
- **Fix:** the session clears its plans when that release changes.
- **Cost:** one comparison for each command.
- **Test:** `EachReleaseGetsItsOwnTranslation` in `src/sql/plan_cache_test.cc`.
