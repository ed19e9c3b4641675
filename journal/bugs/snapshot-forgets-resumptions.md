# A site overwrote its conflicting commits after other disks were replaced

- Found by: an independent tester of client histories (a model). Release 2843095 passed that test.
- Symptom: Sites b and c resumed from an old copy while site a held 20 more acknowledged rows. The log was trimmed, and b1 and b2 got empty disks in turn. When site a returned, it installed a snapshot, without an alarm, and the last copies of the rows were gone.
- Cause: A node recorded resumptions only from its own log, so one that began with a snapshot could not detect the conflict. Site c did, but a node stops only if the peers with another history block every quorum.
- Fix: Pings carry `DurableState::resumptions`. A node adopts those that precede its log from any peer that follows a master (`Recovery::adopt_resumptions`). [A later fix](incomplete-resumption-lists.md) replaced this.
- Rejected: Recovery replies as the carrier, since a running node also installs snapshots. Refusing snapshots while any peer conflicts, since one node with an alarm would then keep a healthy one from catching up.
- Cost: One byte in each ping, and one position for each resumption.
- Test: `IdentityTest.VotersWithReplacedDisksDetectCommitsFromBeforeAResumption`. The tester's scenario passes too.
