# A damaged page gave 40001 to reads that did not need it

- Found by: an independent tester of storage (a model).
- Symptom: A read-only block on another table got `snapshot too old`, and no damage was counted.
- Cause: A checkpoint copies the old pages that long reads see. It cancelled all of them on any error.
- Fix: It waits for the page's repair. Without one, it marks that version, and only a read of it fails, with XX001.
- Cost: A checkpoint can wait up to 3 s for each such page.
- Test: `test_damaged_old_page_fails_no_long_read_that_does_not_need_it` in `tests/cluster/test_repair_interactions.py`.
