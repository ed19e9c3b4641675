# The tests' status check hid a silent node

- Found by: a review of the changes to tests (a model).
- Symptom: `get_status()["key"]` waited up to 60 s for a node that did not answer, at about 100 uses. A hang or a restart of a node passed unseen.
- Cause: A `KeyError` in a test was explained as "a starting node reports only some keys". A node always writes every key, so one is missing only if the node does not answer.
- Fix: The change is reverted. Every use was read, and the one that asks a node that it has just started now waits for that node.
