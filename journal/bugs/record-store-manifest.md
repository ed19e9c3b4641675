# A damaged RocksDB MANIFEST cost intact tables, and spread by snapshot

- Found by: a developer, by reading (a model).
- Symptom: After the MANIFEST of a single node lost its last bytes, one failed start deleted the tables that it no longer listed. An export copied a damaged MANIFEST unchecked.
- Cause: The store was opened for writes before its index was compared with the checkpoint's. A running store never reads its MANIFEST again.
- Fix: A read-only open checks the index first, and checks each export for a snapshot or backup. A lost `CURRENT` is refused in the same way; the test did not show a loss for it before the fix.
- Cost: A second open of the store at each start and export.
- Test: `test_record_tables_survive_the_loss_of_their_catalog` in `tests/cluster/test_untrusted_files.py`; `ExportDetectsADamagedManifest`.
