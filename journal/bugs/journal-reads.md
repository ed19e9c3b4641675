# Two failures of reads from the page journal

An independent tester found both from reading the code.

## One unreadable sector stopped a node

- Symptom: A sole voter exited at every start, and advised a restore. The same sector in the database file fails only the statements that need its page.
- Cause: The write-back reads many pages at once, and treated the error as fatal. With peers, that costs the node's whole state.
- Fix: It reads those pages again singly. An unreadable one counts as damaged, and is repaired like any other.
- Test: `test_unreadable_sector_of_the_journal_fails_only_its_page` in `tests/cluster/test_untrusted_files.py`.

## A delayed read got a future version of its page

- Symptom: Only in a unit test. It needs a read that lasts from before a segment's end until the next checkpoint has written the same page to the same position.
- Cause: A read accepts a later checkpoint number, which a repair may write. Older snapshots had not yet been protected from that checkpoint.
- Fix: A blocking read repeats if a segment has ended meanwhile. An asynchronous one fails if its page has moved.
- Test: `DelayedReadNeverGetsAnUnpublishedVersionFromAReusedPosition`.
