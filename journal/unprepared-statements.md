# Unprepared statements, and other shapes of work

## Problem

psycopg2, SQLAlchemy and psql send values as literals. Every node then translated and compiled every statement, which took two to four times as long as running it.

## Options

| option | consequence |
| --- | --- |
| replace literals at the client's node | done once, but it has no schema there, changes request fingerprints, and moves error positions; not built |
| keep the translation, cache only SQLite's program | saves half; not built |
| **a template in the executor's plan cache** | each node tokenizes; any doubt falls back to the literal text |

SQLite may plan a parameter differently from a literal, so the template is used always, not only on a cache hit, and only from revision 2 on.
Columns that a partial index tests keep their literals. A property test compares 6,000 random statements with their literal forms. It found that
`SET date_column = '7'::int` failed only if a row matched, so conversions of assigned parameters are now checked first.

## Gain

`executor_benchmark`, median µs a statement, three alternating runs on a machine with a load of over 100 on 32 cores:

| case | before | after | with parameters |
| --- | --- | --- | --- |
| point read | 9.6, 9.7, 6.2 | 3.1, 3.1, 2.3 | 2.1 |
| insert | 6.1, 8.9, 9.2 | 3.4, 3.6, 5.4 | |

## Shapes

`tools/timing shapes`, 4 s each, before the templates, on the shared machine. CPU is a process's whole time divided by the statements.

| shape | rate | origin, master, follower µs |
| --- | --- | --- |
| insert: prepared; literals | 10,000 | 167, 113, 75; 157, 109, 81 |
| update: prepared; literals | 10,000 | 174, 117, 82; 178, 127, 93 |
| UUID keys; trigger and foreign key | 10,000 | 169, 125, 83; 171, 120, 89 |
| transfers between 10 rows; one job each | 10,000 | 173, 120, 81; 193, 142, 91 |
| 4 KB rows; 200 KB rows | 4,000; 100 | 308, 275, 207; 4,156, 4,710, 3,023 |
| block: insert; read and update | 9,859; 8,074 | 295, 112, 73; 338, 123, 99 |

At these rates the shape hardly matters: wake-ups and system calls dominate. On the origin, system calls were 44% of the profile for blocks and 54% for reads, and
the executor under 4% for blocks. With 200 KB rows the kernel had 61% on the master, and no function of ours had 3%.

10,000 blocks a second were not shown: later runs, at a load of 100 to 300, gave 7,046 (insert), and 5,683 and 4,406 (read and update). The two `pgwire` threads
had 54% of the origin's CPU time, about 137 µs a block, which would cap one origin near 14,000 a second. More threads were not tried, because on a saturated machine they only win a larger share of it.

## Sequences in bulk

A block that inserts 1,000 `SERIAL` rows emptied reservations of 32, 64, … values, and waited a commit for each. Reservations now grow eightfold when one lasts under 125 ms,
which needs three instead of six. Sixteenfold was not taken: six nodes would exhaust a `SMALLSERIAL` after a few hundred rows each.
