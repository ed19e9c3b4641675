# A damaged bitmap of committed jobs ended the node at each checkpoint

- Found by: an independent tester of storage (a model).
- Symptom: A single node exited once any job had committed, and could not be exported.
- Cause: Setting a bit reads the bitmap, and that error left the checkpoint's thread.
- Fix: The flush reports the damage, and stores the job as a plain key, as releases without bitmaps did.
- Cost: None without damage.
- What remains: `job_state` gives XX001 for all 65,536 jobs of that bitmap. A single node whose job counter is damaged does not start.
- Test: `RecordStoreTest.FlushSetsABitBesideItsDamagedBitmap`.
