# False conflicts made a long command stop all writes

**Found by** an independent tester of the storage layer (a model).

**Symptom.** Under unrelated writes, a batch of 4 s with request IDs ran nine times, and an `INSERT` into another table waited up to 4.8 s.

**Cause.** Past the limit of the conflict table's history, a write to another resource of the same slot counts as a conflict. No reservation prevents that,
so the task ended up reserving everything.

**Fix.** The conflict table tracks the last write to each resource that a long task has reserved, without the history. The first attempt can still conflict falsely;
the second cannot. Cost: a map entry for each reserved resource, and a lookup for each written resource while such a reservation exists.

A follower reserves nothing. In a database over 4 GiB, where pages share slots, it can still reject its prepared attempt once its history has overflowed (by reading).

**Tests.** `LongTaskTest.ReservedResourcesHaveNoFalseConflictPastTheHistory` and `LongTaskTest.ReservationHidesNoEarlierWrite`.
