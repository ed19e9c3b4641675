# SQL could call quorate_nextval

**Found by** an independent tester of the resource guards (a model).

**Symptom.** `quorate_nextval('serial_' || n)` created a counter for each `n`, which every node kept in memory without counting it.

**Cause.** The function shared the signature of `nextval`. No other internal function has a signature, so the resolver already refused those.

**Fix.** It has no signature, and a call gives 42883. The default of a serial column is generated after resolution, so it needs none.
The definitions that an import or an upgrade reads may still name internal functions, since stored translations contain them.

**Test.** `InternalNamesTest.RefusesCallsOfInternalFunctions`. `AccessTest.ReadOnlyUserCannotWrite` used the function, and now calls `setval`.
