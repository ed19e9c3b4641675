# An upgrade after a crash dropped committed writes if one disk was bad

**Found by** a developer, as a known issue; an independent tester (a model) showed that one node suffices.

**Symptom.** With one site down, 200 acknowledged rows, a crash of all nodes and one directory replaced by an earlier copy, the new release served 0
rows, and logged that they never committed.

**Cause.** The upgrade took a node's report of no log tail as proof that it had not voted for one, also from a copied directory or one without a log.
It looked for the tail's commit index only in the first MiB.

**Fix.** Until some node has upgraded, a tail is dropped only if it cannot have committed even when every suspect or missing log, and all of any one
site, held it. Otherwise the most recent log is executed, which is always safe. The whole log is searched for the commit index.

**Rejected.** Waiting a grace period for absent voters: two nodes could then decide differently. Counting a missing log as unknown: directories that
were restored but never started would wait for ever once the first had upgraded.

**Cost.** An upgrade tolerates one absent voter of six instead of three, and none of three.

**Test.** `test_write_that_one_site_has_lost_survives_the_upgrade` in tests/upgrade/test_payload_version_3.py, and
`LogTailTest.SuspectDisksAndOneSiteMayHaveLostTheTail`.
