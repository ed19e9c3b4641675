# A run of pages that ended a Roaring container crashed the node

- Found by: two catch-up tests, as soon as checkpoints read their summaries back.
- Symptom: SIGSEGV in the checkpoint thread, or a corrupt heap. A manifest whose free pages had such a run would have crashed every node at each start. No release had that format.
- Cause: CRoaring 0.2.66 converts a run container of up to 4,096 values with a 16-bit loop variable, which never passes 65,535. The existing test crossed such a bound only with scattered pages.
- Fix: `PageSet::deserialize` takes each container's last value out during the conversion.
- Test: `PageSetTest.RunsAtTheBoundsOfContainersSurviveSerializationAndSetOperations`.
