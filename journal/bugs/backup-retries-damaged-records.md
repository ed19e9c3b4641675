# A backup did not leave a source with damaged records

- Found by: an independent tester of the operator's tools (a model).
- Symptom: With one damaged record table, `backup` tried the same node five times and failed beside four intact ones.
- Cause: The source answered as for a closed session.
- Fix: After such an answer the client asks whether the source is damaged.
- Cost: None.
- Test: `test_backup_avoids_a_source_with_damaged_records` in `tests/cluster/test_merged_repair.py`.
