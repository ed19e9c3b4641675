# A cluster that returned to file copies used its terms again

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** All nodes went back to earlier copies of their directories, and resumed in term 2 again. A node that had been added since became a voter with the discarded history, and served it. A restore joined a new backup to the old archive.

**Cause.** Such a resumption skipped terms only if a member of the copied membership was absent.

**Fix.** It also skips them if any disk is known to be a copy, damaged or empty. That exposed a second defect: after two accepted losses in turn, the stored position of the first resumption contradicted the node's own commits,
and it raised the conflict alarm. A start now drops the positions that lie beyond the log.

**Cost.** Terms also jump after an accepted loss. If every disk is rolled back undetectably, terms still repeat; that is outside the fault model.

**Test.** `IdentityTest.LaterMemberDetectsThatTheClusterResumedFromCopies`; `test_sole_voter_waits_after_losing_the_end_of_its_log` for the second defect.
