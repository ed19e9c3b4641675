# Hash aggregation, failed join keys and cheaper function calls

## Problem

A monthly grouped report took 2.5 times PostgreSQL's time. `timing.reports` had only queries that the code had been tuned to, so it got 74 of other shapes first.
Then 44 took over twice PostgreSQL's time. The profile had three causes: sorting in order to group, converting values in functions, and repeated searches in joins.

## Hash aggregation

| option | why not, or why |
| --- | --- |
| An aggregate function that holds all groups, chosen by the translator | It would repeat every aggregate's logic, and miss views. |
| A hash table that emits its groups in its own order | A write's result would depend on the hash function, and spilled groups would need a merge. |
| A hash table in front of the sorter | Chosen. The first row of each group still goes to the sorter, and loads the group's accumulators when it comes out. |

The sorter is stable, so each group gets its rows in the order of the scan, wherever the table fills up. The direct path therefore treats the table as always full.
The limit counts estimated bytes and not allocations, so all nodes evaluate the same rows. Aggregates with growing states are left out, since all groups' states would be live at once.

`max(text)` over 20,000 groups got 54000 on a small node. The first guess was that the estimate saw only each group's first row. That was true, and growth is now
counted, but the test still failed, also with a doubled estimate. The larger cause was the output phase: loading a group swapped the previous result's buffer into
the table, which kept it until the end.

## Joins

The planner has no statistics, and mostly scans the largest table and searches the others.

| option | why not, or why |
| --- | --- |
| Table sizes from the B-trees, when a statement is prepared | The plan would depend on when each node prepared it. Even a block's reads are compared between nodes. |
| `ANALYZE` in the background | It is a schema change, which discards every plan. Not built. It made four queries 3 to 9 times faster, and one time out: SQLite assumes 20 rows for each search of an automatic index, and chose a cross product. A patch now corrects that estimate. |
| Remember the keys for which the inner loops gave no row | Chosen. It changes no plan, begins after 64 rows, and stops when it does not pay. |

## Functions

Decimals of up to 18 digits are computed in 128 bits. Dates use `std::chrono`, since Abseil's normalization of days was 1.2% of all time. A thread keeps its last parsed interval and pattern.
JSONB that is normalized already is only scanned. A `DATE` column is compared with a timestamp without converting the column, which also keeps its index.
Fusing a tree of `NUMERIC` operations into one call was rejected in general: stored indexes on expressions match by their translation. No index serves the argument of
`sum` or `avg`, so that is now fused into a postfix formula, and no intermediate result is printed and parsed. At scale 50 the sum of products fell from 749 ms to 367,
against PostgreSQL's 253 and 212 in the same runs.

## Results

In ms, at scale 100, without link-time optimization, on a machine that was running other builds. The first two columns are single or best-of-two runs on shared CPUs, and vary by about a third.
The last two are the best of two on 12 CPUs that only low-priority builds shared. Hash aggregation and the functions were not measured separately, but the first row gains only from the former, and the third to the sixth only from the latter.

| query | before | hash table and functions | and failed keys | PostgreSQL |
| --- | --- | --- | --- | --- |
| integers by category | 281 | 91 | 98 | 157 |
| monthly report | 1,538 | 344 | 430 | 321 |
| sum of products | 1,691 | 735 | 741 | 233 |
| time range | 914 | 262 | 216 | 179 |
| json containment | 194 | 57 | 93 | 30 |
| array membership | 148 | 25 | 28 | 17 |
| many groups, which overflow the table | 516 | 736 | 773 | 733 |
| pricing summary | 2,093 | 730 | 724 | 430 |
| market share | 457 | 437 | 179 | 85 |
| profit | 970 | 1,143 | 563 | 388 |
| stock value | 106 | 75 | 14 | 8 |

A million distinct groups became slower, although PostgreSQL's time for it also varied from 460 to 733. The cause is not isolated.

## What remained

At scale 50, 12 of the 22 reports of `orders` took over twice PostgreSQL's time, up to 6.6 times, and 8 did after `ANALYZE`. [Hash joins](hash-joins.md) followed.
