# Reading ahead for scans

## Problem

A scan of the receipts read 8,000 pages a second from a disk that serves 80,000. So an export of 2 GiB took 50 s on an idle machine, and the burst adds 3,500 pages a second meanwhile.

The read-ahead took the next children of one parent, and waited for all of them. The interior pages of a `WITHOUT ROWID` table hold whole rows, so a parent has 16 children, and each window cost a wake-up of two threads and a read.

## Options

| option | verdict |
| --- | --- |
| Load the subtrees of the next parents when an interior page is missed | Not built. Writers keep many parents cached, so such misses are irregular. |
| A marker page that starts the next window before the reader needs it | Not built. It adds a comparison to every read of a page. |
| **Keep the path of the last miss, and walk the tree from there** | Chosen. Only misses cost anything. The reader waits for 16 pages, while up to 256 leaves load behind them. |

- The ancestors come from the last 16 reads. A scan that began in cached pages lacks the upper ones, and learns each when it reads the next page of that level.
- Interior pages are requested twice as far ahead as leaves, so the next walk knows their children.
- A miss continues a scan only if the thread has read as many pages as lie in between. Otherwise ascending searches would load the whole table.
- The later pages have no ticket that the reader holds. An idle cursor would otherwise use up the loader's limit for all scans.
- A long scan evicts the page that it requested 1,024 pages earlier. A validation reads each range twice, so its ranges now take 8 ms instead of 50.

## Results

Three nodes with 512 MiB on 12 CPUs of a busy machine, 20,000 commands a second, 4.9 million receipts; one run each.

| | before | after |
| --- | --- | --- |
| export | 33 s | 24 s |
| pages a second of an index's scan | not measured | 27,000 |

On an idle machine, at the same rate, the export of 9.7 million receipts took 25 s, and the index's scan read 40,000 pages a second. The same export had taken 50 s beside 5,000 commands a second on six nodes.
The export is now limited by one thread that renders rows, at about 400,000 a second.
