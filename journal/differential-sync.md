# Differential sync

A damaged page, an outage past the retained log and a backup each cost a whole copy: hours at 2 TB, and twice the disk. Replicas have [identical pages](identical-pages.md), so all three need only one fact: which pages were
written after some index. [formats.md](../docs/formats.md#summaries) has the result.

## Knowing what has changed

| option | verdict |
| --- | --- |
| The checkpoint number in each page's trailer | A query reads the whole file, the numbers differ between nodes, and a damaged page has no trailer. |
| A bitmap for each checkpoint, merged into daily ones | The first plan. Nodes checkpoint at different indexes, so the bitmap that straddles an index counts too many pages. That only slows a catch-up, but it makes a repair fail: three nodes that stop one index apart could not use any page of their last checkpoints. |
| An array with each page's last write | Exact, but a second random write for each page, or a background merge of 4 GB at 2 TB. |
| A file for each checkpoint with each page's last write, merged by size | Chosen. Exact while a merged file has at most 2 million pages, so for ever up to 8 GiB, and otherwise for at least the last 8 million page writes. |

Merging by age was rejected: the checkpoint of a bulk load would join the small one after it, and the next incremental backup would repeat the load.

An index and a term do not name a history: a sole voter whose disk is rolled back undetectably uses its terms again, and a delta would then corrupt a backup without a word. So a membership batch carries its master's time,
and a checkpoint has the hashes of the last 1,024. A hash of all pages would be stronger, but updating it needs the old contents of each overwritten page.

## Repair

The plan was one mechanism: a delta that includes the damaged pages. Fetching a single page had been rejected, since the peers may have overwritten the version. That was a wrong guess about the common case.
A node cannot have changed a page that it cannot read, so a current node needs the version that all have. When a command meets the page, the master has changed it only in memory, and its file keeps the old version until its next checkpoint.
So the read waits one round trip, and nothing restarts. The delta remains for the rest. The same exchange of pages replaces the merge of whole snapshots, which needed two further copies and a replay.

The repair by walking both B-trees survives only in the upgrade, whose nodes have different page numbers.

### A wrong page with a valid checksum

A delta under the burst has all that the burst writes meanwhile, which was 6% to 25% of a small database. After a divergence it was worse: both nodes read every page, and all request IDs travelled, which is 0.4 TB at 2 TB.
Verification knows the wrong pages. A divergence does not, but its cause must be among the pages that the refused entry has read, and these are a few dozen.

| question | chosen | why |
| --- | --- | --- |
| Whose copy counts? | The contents that more nodes have than this node's. | A divergence lists right pages too. Taking one peer's word could replace a right page with a wrong one. |
| Evict the page, or restart? | Restart. | A wrong schema page lives on in every connection's parsed schema, and a refusal is final for a run anyway. |
| Many wrong pages? | A second divergence within 60 s of the restart compares everything. | Otherwise each page would cost a restart. |

The peers keep the needed version only until the checkpoint that has the entry ends. A node that meets the entry later, as after an outage, still compares all pages.

## Free pages in the manifest

Evenly scattered free pages take 64 MB at 2 TB, and the manifest is replaced for each checkpoint and each segment's write-back. A large `DROP INDEX` produces exactly that.
The plan was an immutable file for each 64 GiB. But an index of random keys has pages everywhere, so each checkpoint would change all files while it is freed.
A base file with the differences in the manifest costs what has changed, wherever it lies: at most 2 MB for a manifest, and a new base after a million changed pages.

## Installing a delta

Overwriting pages as they arrive would leave no usable copy after a failure. A sparse file at the pages' own offsets would be exploded by whatever copies a backup. So a delta is a sequence of pages, applied from its end at the next start.

That start first overwrote the pages in place, at 85 MiB/s and after the write-back of the whole journal. It now [commits them as a checkpoint](bugs/writes-wait-for-snapshots.md#the-last-gap), unless the delta is too large for the journal.

A delta fits any checkpoint between its base and its result. A node that keeps running may pass the result, so it suspends its checkpoints at the end of the transfer, and asks for one more round if it has.

The source's checkpoint can be older than the base. Its next one then has many pages that the receiver has, 75% of a test's database, so the copy skips the writes up to the base. My first version of that filter also skipped
page 1, which the copy had already read in its older version, and a restore lost an index. The seeded test had never put the source behind the base. Two cluster tests found it. A third showed that the source dropped
a requested page that lay past the end of its older checkpoint.

## Continuing a full copy

A copy of 2 TB takes hours, and began again if its source restarted, since the source's bitmap of the remaining pages was in memory.

| option | verdict |
| --- | --- |
| Store that bitmap | 64 MB to write for each copy and checkpoint. |
| Let any node continue the copy | The received pages carry the first source's checkpoint numbers, which another node's manifest would reject. |
| The receiver keeps the source's first checkpoint and its own highest page | Chosen. The first pass ascends, so the source owes the later pages, and those that its summaries list since that checkpoint. |

A receiver waits for a lost source about as long as another would need to send the same again, but at most 5 minutes.

## Records

RocksDB's files differ between nodes and are small: jobs and sequences. They travel whole. Request IDs are 0.4 TB, and their generations differ too, so the source sends the files that have a record after the base, and the receiver writes
those records into its own. The file that straddles the base has up to 512 MiB, and at first travelled whole. A test showed that by chance, when a merge on the source joined 3 MiB of old records to 90 KB of new ones.
The source now copies its blocks from the first new record on. Cutting generations at common indexes would make a whole quorum flush at once.

A snapshot's records used to be ahead of its pages, and a backup replayed the log to join them. An incremental backup has no state to replay on. The record store already keeps an export at the last checkpoint, so copies now take that.

## Verification

| option | verdict |
| --- | --- |
| Log entries at which each node hashes a range | A new kind of entry, and an idle cluster's log would grow. |
| Compare the stored pages, and skip those that the summaries show as changed | Never checks a page that changes all the time. |
| Each node stops its apply at the first batch end after an agreed index, and takes a snapshot | Chosen. The index is a little ahead of the commit index, and the margin doubles when a node has passed it. |

Each node checks only itself, against a random peer, so no node coordinates, and no request can make a node distrust its data. That reads each page twice a day instead of once.
A page's hash is 0.2% of its size, so a tree of range hashes would save nothing that matters.

The comparison of the records took a third of a second of CPU time on both nodes under the burst, in one piece, since it sorts what the record store has buffered. It shares a lock with the scans for pending jobs.
So it now waits for a time with under 10,000 entries a second. I did not isolate its effect on the latency.

`quorate verify` still copies a small database, because only copies name the table and check indexes against their tables.

## Measurements

`tests/backup/measure_deltas.py --size-mib 1100`: three nodes on loopback, on 12 CPUs and one disk of a machine with a load average of 140. Two runs. The data had 1,035 MiB, and grew to 2.1 GiB under a burst of 40,000 commands a second.

| case | time | moved |
| --- | --- | --- |
| a read of a damaged page, idle | 36 and 29 ms | 4.5 KB |
| the same under the burst | 36 and 61 ms | 4.5 KB |
| catch-up past the log after changes to 1% of the pages, from the start until it serves | 1.8 and 1.7 s | 11 MiB |
| the same for 4% | 2.4 and 2.2 s | 44 MiB |
| an incremental backup after 1% | 3.6 and 3.5 s | 11 MiB |
| the same for 4% | 4.3 and 4.3 s | 44 MiB |
| a full backup | 22.5 and 25.8 s | 1,035 MiB |
| catch-up under the burst, after 1% and over a million commands | 14.8 and 31.1 s | 472 and 571 MiB |
| an incremental backup in the same situation | 9.1 and 9.8 s | 277 and 291 MiB |
| `verify --in-place` under the burst, one run | 14.4 s | |
| the repair of the wrong page that it found, by a delta | 21.2 s | 516 MiB |
| `verify` of 2.1 GiB and 3.3 million request IDs, idle, one run | 5.2 s | |

A time limit ended both runs before the script's last check. The second run's nodes were then started again: `verify` found the planted page and nothing else, and passed after the repair.

A delta under the burst has all that the burst writes between the two checkpoints, so repairing a page that way, as was done then, moved a quarter of this small database, not under 5%. That amount does not grow with the data.

The fixed cost is 1.5 s for a catch-up and 3.3 s for a backup. Beyond it, scattered pages took 60 MiB/s in a catch-up and 44 MiB/s in a backup. At those rates, 1% of 2 TB takes 6 and 8 minutes. At the default of 100 MiB/s, `verify` takes 7 hours.

One profile of the burst on three nodes, over the 28 s after the first pass had begun, had 0.8% of its 106,000 samples in verification. The summaries do not show among the symbols; the whole checkpoint thread had 2.4%.
No run has compared the commits before and after on an idle machine.

## Under the burst

`quorate bench repair` on three nodes. Each row is one run, on a machine with a load average above 50.

| run | result |
| --- | --- |
| 0.9 GiB in tmpfs, 10,000 commands a second | A damaged page took 30 ms and 4 KiB. A wrong row took 1.8 s and 36 KiB after a write, and 5.1 s and 8 KiB after `verify`. Incremental backups of 163 and 249 MiB took 1.8 s each. A catch-up of 215 MiB, with a SIGKILL, took 8.2 s. The nodes' pages and the restored chain had equal hashes. |
| 2.5 GiB in tmpfs, 40,000 a second, shared CPUs | A damaged page took 0.1 s and 4 KiB. The wrong rows took 5.8 s and 32 KiB, and 8.8 s and 8 KiB. Incremental backups ran at 83 and 92 MiB/s. The catch-up of 743 MiB took 41.5 s, and commits took seconds from then on. The hashes were equal. |
| 8,000 users in tmpfs, 40,000 a second, 12 CPUs | The wrong rows took 27 and 38 s until the node was current again. A time limit ended the run during its catch-up. |
| 2 TB computed, on disk, emulated sites, 25,000 a second, 12 CPUs | A delta of 1,133 MiB arrived in 11.5 s, and took 13.3 s to install. The node had not replayed its backlog when a time limit ended the run 28 s later. |

At first, no delta of the computed 2 TB ended: it moved about 22 MiB/s, also on an idle machine, which is less than the burst changes. I made three changes, and did not measure each alone.

- My first guess was the 16 threads that read scattered pages. io_uring did not end the problem.
- The spool counted the remaining pages for each chunk, in a bitmap of 64 MB. It now does so once for 16 chunks. That did not end it either.
- The computed file read consecutive new pages one at a time, which no stored file does. After that fix the delta ended.

The calculation for 2 TB takes the burst's changes as 45 MiB/s, from the growth of the journal, so a transfer gains about 55 MiB/s.
On an idle machine with 24,000 stored users, emulated sites and 40,000 a second, the full backup took about 155 s, and `verify --in-place` and its repair had not ended after 130 s. That run had neither of the last two changes.

Neither was a hang. A full backup ended with SQLite's `quick_check`, which reads one page at a time, of a file that had been written with direct I/O and so was not cached: by calculation 100 s for 4 GB, and most of a day for 2 TB.
It now follows the hashing of the file, which fills the cache, and is skipped if the file cannot fit there. And `verify --in-place` under the burst does about 120 MiB/s even in tmpfs, since each step of 32 MiB waits for a common index.

The same 24,000 users then ran on three nodes in tmpfs, with emulated sites, on a machine with a load average of 100. The data grew from 4.3 to about 7 GiB, and the cluster held 40,000 commands a second in every phase. One run, which a time limit of 330 s ended after the check of all answers, in the last comparison of the hashes:

| step | time | moved |
| --- | --- | --- |
| a full backup | 35 s | 4.3 GiB |
| a damaged page | 19 ms | one page |
| a wrong row that a write meets | 9 s | 56 KiB |
| `verify --in-place`, and the repair of the wrong row that it finds | 49 s, and 12 s | 8 KiB |
| the catch-up after 30 s, with a SIGKILL during the delta | 43 s: 12 for the node's own log, 7 for the transfer, 3 for the installation, 15 for the replay | 1,246 MiB |
| two incremental backups | 13 s, and 49 s. I did not find why the second was slower. | 2.4 and 2.5 GiB |

## On a disk

`quorate bench repair --layout 1,1,1 --preload computed --slot-space 6GiB` at 877c2441, without link-time optimization, on an idle 32-core machine with one disk. One run each, under 40,000 commands a second. The node is killed once more during its delta.

| data | absence | delta | transfer | installation | result |
| --- | --- | --- | --- | --- | --- |
| 100 GB (`--preload-users 600000`) | 25 s | 1,737 MiB, 1.8% | 10.9 s, 160 MiB/s | 5.9 s, 295 MiB/s | current 31 s after its start; all answers right |
| 2 TB | 50 s | 4,664 MiB, 0.2% | 41 s, 114 MiB/s | had not ended after about 19 s | a time limit of 150 s ended the run |

So the transfer follows the changed pages, and not the size of the data. The installation at 2 TB was slower than 245 MiB/s, and I do not know by how much, or why.

## What remains

- No incremental backup has run under the burst on more than 7 GiB, since computed data cannot have the full backup that is its base.
- No run on a disk has taken the whole scenario at 40,000 a second.
- `CopyTracker` should keep the count of the remaining pages instead of scanning for it.
- Each checkpoint still copies and compares the bitmap of free pages in memory. No test sends one of more than one 1 MiB piece.
- Damaged or diverged records cost a copy of all request IDs, and space for it. Sending the index range of the damaged file would avoid that.
- A damaged page 1 at start, or a sector that stays unreadable, costs a full copy.
- A backup whose base no node has summaries for is full. Comparing hashes would need a reader of the whole chain.
- A delta whose source restarts begins again, and so do the records of a full copy.
- Power loss is simulated only for the pages' part of a delta. The records' part uses RocksDB and hard links, and is tested with SIGKILL.
- Free runs do not become holes.
