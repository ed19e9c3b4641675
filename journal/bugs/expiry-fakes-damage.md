# Expiring request IDs passed for damage

- Found by: an independent tester of storage (a model).
- Symptom: Healthy nodes logged that their request IDs differ, and counted damage.
- Cause: The digest used the horizon of its index, but listed the files only after it had hashed the jobs. Each node had removed other files by then.
- Fix: A job holds the expiry at its present horizon, from before it requests its state.
- Cost: Expired files stay until the comparison ends.
- Test: `RequestStoreTest.HoldPostponesExpiry`.
