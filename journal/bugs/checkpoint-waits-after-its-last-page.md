# A checkpoint waited after its last page

## Symptom

On six machines with 2 TB, some nodes wrote nothing but their log for 20 to 30 s, and then 200 to 500 MB/s. Their checkpoint index stood still, and their dirty pages grew from 1 to 3.5 GB.
The checkpoint thread ran for 1% of the time and waited for a CPU for 10%, which is a thread that polls every 2 ms. It happened only on nodes with stolen CPU time.

A restart would then have replayed 1.5 million entries. An earlier run had one replay of 814,000 entries beside others of 361,000, which this probably explains.

## Cause

A checkpoint pauses while the disk is congested, but only while it is ahead of its schedule, which ends at a progress of 1. The progress counted the journal's index pages as written, but not in its total.
So it passed 1 just before the last write, and was then ahead of every schedule. The pause lasted as long as slow flushes kept coming, and stolen CPU time makes flushes look slow.

I first suspected the collection of page versions, and then the copies for old readers. The size of the journal ruled out the first, since it grew only at the end of the wait, and the count of disk reads the second.

## Fix

The progress ends at 1. `JournaledFileTest.CheckpointProgressEndsAtOneAlthoughTheIndexAddsPages` fails without that.
