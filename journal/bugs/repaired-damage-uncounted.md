# `QuorateDataDamaged` missed damage that the node repaired

- Found by: an independent tester of deployment and monitoring (a model).
- Symptom: `quorate_damaged_reads_total` stayed 0 for a damaged log or first page, and returned to 0 after 1.2 s for another page.
- Cause: Damage at start-up was not counted, and the repair's restart reset the counter.
- Fix: All damage is counted, and creates the file `has_found_damage`. While that exists, the counter starts at 1.
- Cost: The alert fires until an operator deletes the file and restarts the node.
- Test: `test_repaired_damage_is_counted_until_the_operator_resets_it` in `tests/cluster/test_untrusted_files.py`.
