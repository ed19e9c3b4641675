# One stalled follower failed every backup

- Found by: an independent tester of client histories (a model), by reading. A developer (a model) reproduced it.
- Symptom: While the nearest follower could not execute a command, as with a full `TMPDIR`, `backup` and `export` failed after 30 s, although a quorum was healthy.
- Cause: That follower still hears from the master, so it sorts first. Only damage made the tools try another node.
- Fix: They also move on from a node that does not pass the read barrier.
- Cost: Such a backup starts 30 s late for each stalled node.
- Test: `test_copy_avoids_the_nearest_follower_if_it_cannot_execute`.
