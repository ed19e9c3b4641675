# No quadratic equality joins, and faster sums

## Problem

Six ordinary reconciliation queries on two tables of 20,000 rows took 18 s or more, against PostgreSQL's 5 to 35 ms. SQLite has no hash join.
Its substitute, the automatic index, was missing in four cases:

| case | why SQLite had none |
| --- | --- |
| a key that is an expression, or a column compared with another affinity or collation | an automatic index stores only columns |
| a correlated subquery | the planner assumes at most 28 runs, which never pays for the index |
| the right table of `RIGHT` or `FULL JOIN` | the pass over unmatched rows shares code that reads the table's own cursor |
| `(a, b) NOT IN (SELECT …)` | each miss scans the subquery for a row with a NULL |

## Options

| option | why not, or why |
| --- | --- |
| Rewrite in the translator, with a materialized table of keys and rowids | It does not know whether a stored index exists, and views and subqueries have no rowid. |
| Index incrementally while scanning, so that `EXISTS` keeps its early exit | It needs new code at both ends of SQLite's loops. Not built. |
| Four patches of the planner | Chosen. They also cover views, triggers and stored definitions. |

The outer row count of a subquery is the planner's estimate. It had to outlast the outer loop: SQLite codes the result columns of a grouped
query, and the `SET` list of a two-pass `UPDATE`, after that loop has ended.

A computed key is evaluated for each row that passes the table's own conditions, as in PostgreSQL's hash join. So a failing cast in a join key
can now fail on a row that another join condition would have excluded.

I first positioned the right table with `OP_DeferredSeek`, as for a stored index. My own tests passed, and the differential tester crashed the
server within minutes: that opcode overwrites a union member of an ephemeral cursor. A build with `SQLITE_DEBUG`, whose assertions logged
instead of aborting, named the cause at once. Run the differential tester on such a build after every planner patch.

## Sums of NUMERIC

`sum(amount)` printed each stored double with 15 digits, parsed that, printed it with its scale and parsed it again.
A double is now converted by multiplying and checking one division, and the sum takes the stored value with its scale.

## Results

`python3 -m timing.reports`, best of three, in ms, on one node of a busy machine without link-time optimization. PostgreSQL 18 has no parallel workers.
The joins' earlier times are those reported for e1da65a, and were not measured again.

| statement | before | short decimals | and no text in the sum | PostgreSQL |
| --- | --- | --- | --- | --- |
| `sum(amount)` of a million rows | 1,155 | 379 | 107 | 124 |
| by 12 categories | 1,819 | 792 | 418 | 303 |
| by 10,007 users | 1,820 | 987 | 404 | 274 |
| by month and category | 2,073 | 2,385 (noise) | 1,274 | 511 |

| join | before | after | PostgreSQL |
| --- | --- | --- | --- |
| `RIGHT JOIN` | 30,000 | 15 | 5 |
| `NOT EXISTS` | 18,000 | 11 | 5 |
| `DELETE … WHERE EXISTS` | 21,000 | 13 | 6 |
| `lower(a) = lower(b)` | timeout | 14 | 31 |
| `a = -b AND c = d` | timeout | 34 | 6 |
| row `NOT IN` | 20,000 | 12 | 7 |
| a correlated `count(*)` | | 14 | 15,868 |

Grouping still sorts all rows, so its temporary space grows with the table and not with the groups. The monthly report misses twice
PostgreSQL's time: it parses and prints each timestamp, and sorts text keys. [Hash aggregation](report-speed.md) has since removed that.
