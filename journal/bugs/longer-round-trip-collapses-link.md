# A link carried almost nothing for 5 minutes after its round trip rose

- Found by: an independent tester of replication and recovery (a model).
- Symptom: After the round trip between two sites went from 10 to 200 ms, replication fell to about 1 Mbit/s, and followers gave 57P03. Site b committed 21 of 400 writes in 10 s. 2843095 does the same.
- Cause: The transport restarts BBR at least every 5 s. The kernel's `bbr_init` takes the socket's minimum round trip, which lasts 300 s, so BBR never reached the 10 s after which it measures its own again. Its window was then smaller than the path, and each rate sample lower than the last.
- Fix: No restart while the round trip exceeds twice the minimum plus 100 ms, which is what BBR's window covers. In the tester's script, site b then committed 94, 257 and 350 writes in the first three periods of 10 s.
- Rejected: Dialing a new connection. It recovers sooner, but a link that has only a long queue would lose its queued messages.
- Cost: Such a link has BBR's pause of 200 ms every 10 s until the socket's minimum expires. Recovery takes about 20 s.
- Test: `test_site_catches_up_after_its_round_trip_rises`.
