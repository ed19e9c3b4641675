# A non-voter stopped serving although it reached a current voter

An independent tester of the request history (a model) found these cases.

## It fetched from a voter that was catching up

- Symptom: The non-voter refused reads and writes for the 16 s in which one of its site's two voters caught up.
- Cause: It ranked the local voters by ID, and ignored their commit indexes.
- Fix: It avoids a local source that lacks what the non-voter had 0.5 to 1 s earlier, and prefers one that has what the cluster had then. The delay allows for the age of a peer's status.
- Test: `ReplicationTest.NonVoterAvoidsAVoterThatCatchesUp`.

## It asked only an unreachable master for read indexes

- Symptom: Without a link to the master, one lost request made every later `linearizable` read fail with 57P03.
- Cause: Each unanswered request extended the bypass of the local voter, even a request to the master.
- Fix: After a bypass, the voter gets a full timeout again.
- Test: `ReplicationTest.NonVoterReturnsToItsProxyIfTheMasterIsSilent`.

## It waited for a stopped voter of another site

- Symptom: In a site without voters, a non-voter stalled for 5 s when its source was stopped.
- Cause: It pings remote peers every 2 s, and left its source only after three missed pings.
- Fix: An unanswered fetch triggers a ping, and a source that has not answered a ping for 500 ms comes last. The fetch itself has no timeout, since a large reply may take long.
- Test: `ReplicationTest.RemoteNonVoterLeavesAStoppedSource`.

## It discarded a large fetch after one lost ping

An independent tester of the core's fixes (a model) found this regression of the previous fix.

- Symptom: With a round trip of 200 ms and 3% loss, a non-voter downloaded one write of 12 MiB 7 to 21 times, and was behind for 41 to 62 s. Before that fix, it took one copy and 24 to 31 s.
- Cause: One lost ping exceeded the 500 ms. Each change of the source, and each change back, used a new request ID, so the reply in transit was dropped and another was queued.
- Fix: A request for committed batches keeps its ID when the source changes, and a former source's batches are accepted. The ping timeout also grows by two round trips, up to 1.5 s.
- Cost: A change of the source still starts one more transfer. In three runs, the links had carried 1.4 to 1.7 copies when the write arrived, after 25 to 28 s.
- Test: `ReplicationTest.RemoteNonVoterKeepsALargeFetchDespiteLostPings`.
