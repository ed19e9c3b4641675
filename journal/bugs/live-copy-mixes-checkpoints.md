# A file copy of a running node served a state that never existed

- Found by: an independent tester of client histories (a model).
- Symptom: A node that was restored from such a copy counted 1,980 of 2,000 rows.
- Cause: The copy had the manifest and page 1 of one checkpoint, and later pages of the next. Reads ignored each page's checkpoint number.
- Fix: A read refuses a page whose checkpoint number is not in the manifest's history, and the node repairs itself. Comparing with the current number alone would end at the node's next checkpoint, so each run skips a random range of numbers, which the manifest lists. A checkpoint now writes page 1 last, so a copy that starts at page 1 has no older page. A copy that reads other pages before page 1 can still hold an older page undetected.
- Cost: Page store format 3, 8 manifest bytes for each restart, and one more flush for each checkpoint.
- Test: `test_copy_with_pages_of_a_later_checkpoint_gives_no_wrong_rows` in `tests/cluster/test_untrusted_files.py`; `DetectsPageOfTheNextCheckpointAlsoAfterLaterCheckpoints`.
