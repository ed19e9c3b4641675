# Hash joins without statistics

## Problem

[Automatic indexes](join-indexes.md) had removed the quadratic joins between tables without indexes. But the planner has no statistics, and assumes that each search of an index gives ten rows.
So it builds no automatic index after `WHERE tenant_id = 1`, and it trusts an index on a tenant or a status to find the inner rows. `timing.reports --workloads tenants` has such joins:
20 of its first 47 statements met a timeout of 400 ms on 10,000 rows, and PostgreSQL took 5 to 25 ms for most. Grouped and limited `LATERAL` subqueries, which were thought to be the last quadratic forms, were not among them.

Besides, 13 of the 22 reports of `orders` took over twice PostgreSQL's time. An `INT PRIMARY KEY` is no rowid, so each lookup descended two B-trees, and the table of failed keys was 12% of the profile.

## Options

| option | why not, or why |
| --- | --- |
| Sample the tables when a statement is prepared | A write, and any read that the master repeats, needs one plan on all nodes. The sample would have to be in the log, and a cached plan would be outdated. Not built. |
| A hash table in place of the automatic index's B-tree | It makes no plan linear that was quadratic, since the planner does not choose that index. |
| Hash only the rowids | It needs no copy of the row, but each match would search the table's B-tree. Not built. |
| Let every inner loop hash its own rows once it has repeated itself | Chosen. It needs no estimate. The automatic index and a cache of unique lookups are special cases of it. |

## Design

The loop keeps its code. When it fills the table, its rows go there instead of to the body. When it replays, its cursors are redirected to a stored row, and all conditions are tested again.
So a collision of hashes is harmless, outer joins need no code of their own, and the rows keep the loop's order, on which `ORDER BY` may rely.

- A *range* is the rows for one set of the index's bounds, such as one tenant. It is filled on its second visit. So a small tenant never pays for a large one.
- Filling may read twice as many rows as the loop has scanned. An `EXISTS` that ends early therefore never hashes a whole table.
- A limit such as `o.id < p.id` would make each range new. Filling replaces it by the extreme value. If the key is then less selective than the limit was, the table is given up.
- Those decisions count rows, so all nodes make them alike. That matters because computing a key can fail. The direct path runs the plain loop, and leaves the statement to SQLite where that would first hash.
- Memory differs between nodes. A table that may not grow moves to a temporary B-tree, keyed by the hash and a sequence number, which gives the same rows in the same order.
- The cache of a unique lookup stops growing instead. I first allowed it in writes too. But a trigger can change the cached row, and a node with a full cache would then have read the new one.

Five smaller changes of the planner came from the same reports:

| change | what it was for |
| --- | --- |
| Unique lookups are ordered by the conditions that they reach, and correlated subqueries follow them. | Their order changes no result, so it needs no estimate of sizes. |
| A `GROUP BY` that can be hashed costs no sort. | The planner read a whole table in the order of an index, from random pages. |
| Two searches for constants are not joined before the table that connects them. | Ten times ten rows looked cheap. |
| An equality in all operands of an `OR`, and that of a correlated `IN`, become join keys. | Both were quadratic. |
| Failed integer keys are bits, and a comparison recognizes a date without trying to read it as a number. | The profile. |

## Results

All times are from one node without link-time or profile-guided optimization, against PostgreSQL 18 after `ANALYZE`, without parallel workers. Quorate had no statistics. Builds shared the CPUs, so a single ratio varies by about a half.

All 52 statements of `tenants` now take 3 to 51 ms on 10,000 rows. On 200,000 rows their median is 0.4 s and the slowest, a `MERGE`, takes 2.8 s.
A node of 256 MiB, whose tables spill beyond 1 MiB, takes a median of 0.35 s on 60,000 rows, and peaks at 145 MiB.

The next table has the medians of three alternating runs at scale 50, in ms. Each run is the better of two executions.

| workload or query | before | after | PostgreSQL |
| --- | --- | --- | --- |
| `orders`: the sum of each run | 3,264; 2,688; 3,003 | 2,058; 2,233; 2,203 | 1,328; 1,559; 1,585 |
| `orders`: geometric mean of the ratios | 1.95 | 1.35 | |
| `orders`: ratios above 2, of 22 | 10 | 4 | |
| `billing`: ratios above 2, of 22 | 12 | 9 | |
| market share | 191 | 43 | 38 |
| waiting suppliers | 301 | 98 | 70 |
| receipts by amount | a timeout at 3,000 | 20 | 26 |
| trial balance | 421 | 140 | 162 |
| large orders | 84 | 193 | 126 |
| days to pay | 72 | 106 | 99 |

The changes were not timed one by one, apart from the cost of `GROUP BY`: "trial balance" took 418 ms and "large orders" 73 with all others. That is a trade-off. The second groups by a key in the table's own order, where the index is
better, and the planner cannot tell the two cases apart. The hash table's worst case is the milder one, most of all for data that is not in memory. "days to pay" looks up most keys once or twice, which probably makes its cache a loss.

`billing` was written after the hash tables were finished, and first run without any tuning. Then 6 of its 22 reports took over twice PostgreSQL's time at scale 10, and 4 at scale 100. The worst were 3.5 times at both sizes.
The worst at scale 100, "trial balance", led to the cost of `GROUP BY`. I had planned to give SQLite the page store's buffers without a copy instead. But the copy was only 23% of that query's profile, and finding the pages 25%, so it was not built.

## What remains

| queries | ratio | cause |
| --- | --- | --- |
| "invoices of a tier", "largest by country", "orders by customer" | 3 to 4 | An index leads to rows on random pages, each of which SQLite copies. Only the tables' sizes would tell that a scan is better. |
| "recurring revenue" | 4 | It joins by inequalities, and converts a date to a timestamp for each pair of rows. |
| "local suppliers", "trade between countries" | 3 | The largest table is scanned first, and each row needs two or three lookups before a condition applies. |
| windows, `DISTINCT ON`, JSON operators, long `IN` lists | 2 to 3.4 | SQLite's sorter and temporary B-trees, and values that are parsed for each row. |

These joins are still quadratic without an index on their key:

- The key is an array or a row, which have no hash function, and the planner expects few outer rows.
- The inner side of the key is a subquery.
- Indexes serve an `OR` beside the key, and the planner expects few outer rows.
