# A database at its size limit restarted the node

- Found by: the developers, who listed it as a limit (models).
- Symptom: By reading: every write, even a `DELETE`, would have restarted the node.
- Cause: The page allocator threw a storage failure, and every write takes a page.
- Fix: The master refuses a command with 54000 if it would grow the database into its last 64 GiB. That reserve serves deletions, and replicas whose layout needs more pages.
- Cost: The limit is 1.6% lower.
- Test: `FullDatabaseRefusesGrowthUntilRowsAreDeleted`, on sparse files.
