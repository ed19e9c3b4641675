# Two histories had the same terms

**Found by** an independent tester of the known issues (a model).

**Symptom.** After two resumptions from the same disks, voters served two histories without an alarm. After three, the serving quorum stopped and the returning site did not.
A non-voter served its own history after all voters had been restored from copies.

**Cause.** A resumption skipped a constant number of terms, so a position no longer identified a batch. A resumption from copies skipped none. The higher term won a conflict.

**Fix.** The skip is a random multiple of 1,000, and also applies when voters resume from copies while a member is absent. Each message carries its sender's committed position.
`HistoryGuard` drops those of another history before their term or incarnation takes effect, and stops the side that is left without a quorum.

**Cost.** Terms grow by up to 10⁹ with each such resumption, and two skips coincide about once in 10⁶. Each message has one more position, and one comparison on receipt.

**Test.** `IdentityTest.SideWithoutAQuorumYieldsAfterSeveralResumptions`, `NonVoterDetectsThatTheVotersResumedFromCopies`.
