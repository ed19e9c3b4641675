# Each damaged page of a replay costs a restart

Fixed. Found by an independent tester.

- Symptom: Six nodes lost power under load, and 150 of 14,000 pages were then damaged. With each page damaged on three nodes, all served after 14 and 32 s. On five nodes, it took 114 and 71 s, and one node raised the alarm for an irreproducible command meanwhile.
  The machine was overloaded. No row was lost, and the pages were identical afterwards.
- Cause: The page repairer started after the replay, since it got its peers from consensus. So the replay failed at the first damaged page, and the node repaired it and restarted, in about 3 s. With an intact peer, a delta ended that sooner.
- Fix: The repairer starts before the replay. At the first damaged page it opens the links to the members that the replay knows, and waits up to 2 s for them. A node that replays answers requests for pages, and no others.
- Test: `test_replay_repairs_its_pages_without_a_restart_for_each` in `tests/cluster/test_damage.py`.
