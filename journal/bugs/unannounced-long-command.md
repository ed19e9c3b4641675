# A long command on an idle cluster stopped the writes that followed it

**Found by** an independent tester of the guards (a model).

**Symptom.** Writes to another table that began just after the master had executed a command of 6 s did not commit for 6 to 10 s.

**Cause.** The master announced a command only if a short one had run meanwhile. Otherwise followers executed it in log order, before any later vote.

**Fix.** If the cluster has another member, a task of 500 ms or more is always announced. Cost: it takes at least 2.25 execution times instead of about 2, and its text
is in the log twice. A shorter task can still delay later writes by its execution time.

**Tests.** `LongTaskTest.IdleMasterAnnouncesALongTask`, `IdleMasterWithoutFollowersDoesNotWait` and `BusyMasterWithoutFollowersAnnouncesALongTask`.

**A sole node.** The first version of this fix also stopped a sole node from announcing a valid attempt while other commands commit. Two testers' scripts for parked jobs,
which wait for `quorate_announcements_total` on a sole node, could then not run. A sole node now announces and waits in that case again, as in 2843095.
Cost: it waits for 1.25 execution times although no follower needs them.
