# The archiver skipped entries that the cluster still had

**Symptom.** The archiver was 20 entries behind, and for 10 s reached only a node that had just installed a snapshot. It logged a gap and went on,
so no restore from an earlier backup could pass that index, although two nodes had the entries.

**Cause.** It accepted a gap after one search among the nodes that answered. The same kind of fault was in two more places: the choice of a source preferred
a current node with a gap to another node without one, and a new archive started where the nearest follower's log did.

**Options.**

| option | result |
| --- | --- |
| wait until every member has shown that its log starts later | Loses nothing that exists, but a member that is lost and not removed would stop archiving for good. |
| the same with a timeout of 15 minutes (chosen) | A stop during the wait exits with 1 and leaves no gap, so the next run waits again. |
| go on at once, and fill the gap later | Also covers a backup that is taken during the wait. It needs a second cursor and a durable list of gaps. Not built. |

A member whose log starts early enough counts as a possible holder even if it answers, since it may not know yet that the entries have committed.

**Test.** `test_archiver_waits_for_members_before_it_accepts_a_gap` in tests/backup/test_archive.py.
