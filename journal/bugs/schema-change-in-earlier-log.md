# A log of 2843095 with a view or trigger no longer replayed

- Found by: the developer who merged the fixes of name binding (a model).
- Symptom: A crashed directory of 2843095 whose log held `CREATE TRIGGER` was refused by the upgrade. An archive would have been too.
- Cause: The digest of a schema change covers the translated text of every definition, and the translator now emits other names.
- Fix: A view or trigger from that log gets the spelling of 2843095. If the text still differs, a command of only definitions is accepted if it succeeds, unless the logged digest is one that a failure would have given. Without that test, a `DROP TABLE` that the earlier release had refused could take effect.
- Relative: A write to `rowid` beside an `INTEGER PRIMARY KEY`, which is now refused, was refused in that log too: `test_write_of_the_rowid_is_replayed`.
- Cost: Several places of the translator have a second path. See migrated-rows-in-earlier-log.md.
- Test: `test_log_with_schema_changes_is_replayed` in `tests/upgrade/test_payload_version_3.py`; `src/sql/earlier_digests_test.cc`.
