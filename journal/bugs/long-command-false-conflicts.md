# False conflicts made a long command stop all writes

**Found by** an independent tester of the storage layer (a model).

**Symptom.** Under unrelated writes, a batch of 4 s with request IDs ran nine times, and an `INSERT` into another table waited up to 4.8 s.

**Cause.** Past the limit of the conflict table's history, a write to another resource of the same slot counts as a conflict. No reservation prevents that,
so the task ended up reserving everything.

**Fix.** The conflict table tracks the last write to each resource that a long task has reserved, without the history. The first attempt can still conflict falsely;
the second cannot. Cost: a map entry for each reserved resource, and a lookup for each written resource while such a reservation exists.

**Tests.** `LongTaskTest.ReservedResourcesHaveNoFalseConflictPastTheHistory` and `LongTaskTest.ReservationHidesNoEarlierWrite`.

## On followers

**Found by** another independent tester of the storage layer (a model).

**Symptom.** In a database over 4 GiB, beside 15,000 entries a second, a command of 10 s delayed a write to another table by 9 s.

**Cause.** Pages share slots there, and a follower reserves nothing. Once its history had overflowed, it rejected its prepared attempt, and executed the command again in log order.

**Fix.** A write that leaves the history while a long task still needs it sets a bit for its page. A page without that bit has no conflict. The tester's write then waited 0.09 s.
Cost: one store for each entry, and, only while the history overflows, one bit for each page of the file (32 MiB a TiB, up to twice that while the vector grows).

**Rejected.** The master's map of the read set. A follower knows that set only when its attempt ends, after the overflow.

**Overlapping tasks.** They first shared the bits, so a page that was written between their starts counted as a conflict for the second. Now the start of each task that outlasts the history begins
a new bitmap, and a validation reads only those with writes after its snapshot. Test: `ConflictTable.OverlappingWatchesHaveNoFalseConflictPastTheHistory`.

**Tests.** `ConflictTable.UnwrittenPageHasNoConflictPastTheHistory`, and `ConflictTable.NeverHidesAWriteAcrossOverflowsAndDiscards` for safety.
