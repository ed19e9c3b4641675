# A few deep pipelines made a node refuse a light connection

**Found by** an independent tester of request histories (a model).

**Symptom.** Beside eight deep pipelines, a connection with no outstanding write got 53000 for 724 of 799 writes.

**Cause.** A quarter of an equal share of the window is rounded down, and is 0 for five connections in a window of 16. The count also included connections of other priorities.

**Fix.** Connections are counted by priority, and 16 of them may always have one write each. The same script then had no refusal in 329 writes.

**A rejected rule.** Admitting an idle connection while the window has one write for each connection raised a retry storm's median latency from 206 to 341 ms to 299 to 602 ms.
Admitting every idle connection would not limit a storm of single writes at all, so [limits.md](../../docs/limits.md) now states the rounding.

**Cost.** A full window can be exceeded by 15 more writes.

**Test.** `AdmissionTest.SmallestWindowAdmitsTheFirstWriteOfSixteenConnections`.
