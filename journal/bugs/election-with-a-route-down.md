# No master, although one voter reached a quorum

**Found by** an independent tester of deployment (a model).

**Symptom.** With one host cut off from a site, the loss of the master's site left four candidates and no master.

**Cause.** The only voter that reached a quorum lacked one batch, so the others refused it. A recovered voter fetched only committed batches, from a node that had a master.

**Fix.** Pings carry the end of the log. A voter that has heard no master for 1 s, and reaches no node that has, fetches the most recent log that it reaches.
That log replaces only batches which it proves uncommitted, as in recovery.

**Test.** `ResumptionTest.OnlyConnectedVoterFetchesTheMostRecentLog`.
