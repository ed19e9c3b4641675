# A slow voter made every election time out

**Found by** an independent tester of the known issues (a model).

**Symptom.** With a site down and one needed voter whose flushes took 250 ms, about 50 terms passed in 30 s without a master.

**Cause.** A vote waits for two flushes, and the election timeout was constant.

**Fix.** From the third term without a master, the timeout doubles with each term, up to 5.6 s. Pre-votes start no term, so a partition does not lengthen it.

**Test.** `ResumptionTest.ElectionOutlastsASlowVoter`.
