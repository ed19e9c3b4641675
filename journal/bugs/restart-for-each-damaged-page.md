# Each damaged page of a replay costs a restart

Open. Found by an independent tester.

- Symptom: Six nodes lost power under load, and 150 of 14,000 pages were then damaged. With each page damaged on three nodes, all served after 14 and 32 s. On five nodes, it took 114 and 71 s, and one node raised the alarm for an irreproducible command meanwhile.
  The machine was overloaded. No row was lost, and the pages were identical afterwards.
- Cause: The page repairer starts after the replay, since it gets its peers from consensus. So the replay fails at the first damaged page, and the node repairs it and restarts, in about 3 s. With an intact peer, a delta ends that sooner.
- Option: Start the repairer before the replay, with the peers of the checkpoint's membership.
