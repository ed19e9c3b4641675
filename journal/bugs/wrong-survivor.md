# "Lose a majority" chose the survivor that lacked the acknowledged writes

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A deposed master's backup, with 100 uncommitted writes, was chosen over one with 20 acknowledged writes.

**Cause.** The steps compared the terms of `/status`, which any message raises.

**Fix.** They compare the term of each log's last entry, which `backup` prints, and then its index.

The earlier steps are now safe too, if the survivors have been in contact for as long as it takes to fetch the log. A restarted voter fetched the most recent log only once enough peers had answered for its recovery.
It now does so after 1 s in any case, by the same rule of log matching, and still counts toward no quorum. So the deposed master drops its tail and takes the acknowledged writes. A node with an empty, damaged or copied disk keeps its files as they are.

Making `backup` print the known commit index was rejected: the earlier steps would then miss the survivor that alone holds the last acknowledged writes.

**Test.** `test_uncommitted_tail_is_neither_joined_to_an_archive_nor_chosen_as_survivor` in tests/backup/test_histories.py shows that the new order chooses the right backup.
`ResumptionTest.SurvivorsWithoutAQuorumConvergeOnTheMostRecentLog` covers the fetch.
