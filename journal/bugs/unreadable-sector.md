# An unreadable sector caused a restart loop

- Found by: an independent tester who reproduced the known bugs (a model).
- Symptom: With EIO from one sector of its database file, a follower restarted 20 times in 40 s and took no snapshot.
- Cause: Only a failed checksum started a repair.
- Fix: A read that fails three times with EIO counts as damage, in any file. So does EIO from a read by RocksDB.
- Cost: An outage of reads that lasts over 40 ms while writes work now costs a snapshot.
- Test: `test_unreadable_sector_is_repaired_from_a_peer` in `tests/cluster/test_untrusted_files.py`.
- Other error numbers: Only `EIO` counted. Linux gives a direct read `ENODATA` for a medium error and `EILSEQ` for a protection error, and a node with such a sector restarted for ever. Both readers now share `kBadSectorErrors`, which also has `EBADMSG`, for a file's own metadata. The test injects three of the four.
