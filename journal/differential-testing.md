# Differential testing against PostgreSQL

## Problem

A statement must give PostgreSQL 18's answer or an error. Listing differences one by one had not converged: of about 500 report, ORM and mistaken
statements (model-written, now in `tests/drivers/agreement/`), release 279b3df answered 232 differently without an error.

## Design

`tools/differential` generates typed trees from a seed, sends them through libpq to both servers, and shrinks the failures.

- **Compare text, not decoded values.** The earlier agreement test compared Python values, which takes `1.5` for `1.50` and a `float8` for a `numeric`.
  PostgreSQL itself converts binary parameters and results, so the tool has no codec of its own.
- **Do not generate what SQL leaves open,** instead of tolerating it afterwards. To check that, PostgreSQL 18 ran against itself with other planner
  settings and another physical row order: 0 differences in 20,000 queries and writes.
- **Tolerances ask PostgreSQL for evidence:** it runs the statement again with 64-bit integers, or with a failing operand replaced.
- **13 faults injected into a second PostgreSQL** are each detected in CI.

A wrong turn: for a while a trigger made PostgreSQL drop the trailing zeros of an unscaled `NUMERIC` and the sign of -0, as Quorate did, because those two
filled every report. That hides a difference. The trigger was removed, and both were fixed in the product.

## Runs

Against PostgreSQL 18.6. A write counts once, with the statements that prepare and check it. Fixes were made between the runs.

| | 279b3df, seed 279 | seeds 101-103 | seeds 201-204 | seeds 301-305 | seed 401 |
| --- | ---: | ---: | ---: | ---: | ---: |
| statements | 20,000 | 600,000 | 800,000 | 1,000,000 | 200,000 |
| agree | 5,993 | 426,118 | 568,368 | 711,561 | 141,993 |
| both refuse | 909 | 65,089 | 86,855 | 110,115 | 22,050 |
| both refuse, with different SQLSTATEs | 1,474 | 22,426 | 29,679 | 35,474 | 7,178 |
| only Quorate refuses | 8,571 (42.9%) | 85,404 | 113,712 | 141,281 (14.1%) | 28,464 |
| `INTEGER` holds 64 bits | 6 | 216 | 288 | 326 | 56 |
| a function that only SQLite has | 14 | 406 | 610 | 722 | 162 |
| PostgreSQL finds no collation in a generated column | 3 | 157 | 238 | 306 | 42 |
| same answer, another inferred parameter type | 21 | 106 | 144 | 165 | 48 |
| PostgreSQL fails in an unneeded operand | 1 | 40 | 46 | 31 | 5 |
| a stored -0 becomes 0 | 0 | 21 | 37 | fixed | fixed |
| **other silent differences** | **3,008** | **17** | **23** | **19** | **2** |

Shorter runs while the resolver was being rewritten had these silent differences: 957 of 3,000 (writes and schema), 732 of 20,000 (expressions),
687 of 9,000 (queries), 1,374 of 30,000 and 80 of 60,000 (both with the trigger), and 1,740 of 50,000 (without it). 279b3df had 7,948 of 50,000.

Four more runs of a million statements followed, each on new seeds and after fixes for the one before:

| | seeds 501-505 | 601-605 | 701-705 | 801-805 |
| --- | ---: | ---: | ---: | ---: |
| agree | 710,574 | 711,857 | 711,006 | 710,720 |
| both refuse | 110,171 | 110,452 | 110,385 | 110,327 |
| both refuse, with different SQLSTATEs | 35,582 | 35,406 | 35,608 | 35,742 |
| only Quorate refuses | 142,101 | 140,709 | 141,378 | 141,600 (14.2%) |
| `INTEGER` holds 64 bits | 356 | 368 | 343 | 386 |
| a function that only SQLite has | 735 | 734 | 781 | 756 |
| PostgreSQL finds no collation in a generated column | 284 | 265 | 269 | 282 |
| same answer, another inferred parameter type | 171 | 180 | 191 | 167 |
| PostgreSQL fails in an unneeded operand | 24 | 28 | 36 | 20 |
| **silent differences** | **2** | **1** | **3** | **0** |

The series stopped at the first clean run, so other seeds may still find about one difference in a million.

Most of the late differences were statements that only PostgreSQL refused, because of the order in which it types untyped literals and parameters
in `IN`, `BETWEEN`, `CASE` and `ARRAY`. The wrong answers were:

- `id NOT IN (SELECT k FROM t)` was true instead of NULL if `k` had a descending index. SQLite 3.53.4 misses that index's NULLs.
- `t LEFT JOIN (SELECT 5 AS k FROM (VALUES (1), (2), (3)) v) s ON t.id = s.k` lost its matches, unless SQLite is kept from flattening `VALUES`.
- `+ n NOT BETWEEN 0.00 AND 0.00` was true for a `NUMERIC(5)` of 0, because the result was taken to be in the text form.
- `ADD COLUMN r FLOAT NOT NULL DEFAULT (+ NULL::float8)` succeeded on a table with rows.
- `'10' NOT BETWEEN 0 AND '7'` compared the two strings as numbers, and `-(9223372036854775808)` was a `numeric`.

Some reports were false alarms, and the tool changed instead of the product: 9 of the 19 in seeds 301-305, 1 of the 2 in seed 401, and 2 of the 3 in
seeds 701-705. Most were 64-bit `INTEGER` results that it had failed to confirm. It now accepts a case as soon as one integer operand is confirmed
to differ by its width, so it does not check the rest of such a case.

## What only Quorate refuses

The generator deliberately includes much that Quorate never had, so 14.1% says little about applications.

| Cause | Of 141,281 (seeds 301-305) |
| --- | ---: |
| a missing function, such as `json_build_object`, `to_char` or `lpad` | 59,060 |
| a missing operator, such as `@>`, `^` or the difference of two timestamps | 43,152 |
| a key such as `'$.a'` after `->` or `->>` | 7,787 |
| `position(… IN …)`, `trim(BOTH …)`, `substring(… FROM …)` | 7,133 |
| `AT TIME ZONE` | 7,112 |
| the rest: rare date and interval spellings, `CREATE TABLE … AS` of most types, `ADD COLUMN` with a computed default, and others | 17,037 |

Of 20,000 statements (seed 9), 15 got PostgreSQL's answer from 279b3df and are refused now. 14 have a JSON key that looks like a path, and agreed
by accident; the refusal is intended, because the old manual taught paths. One was an index on a NULL cast to a date, which is now accepted.

## After type modifiers, index probes and the kept page cache

One million statements on a6e036f against PostgreSQL 18, seed 20270108, in one run: no silent difference. 715,874 agreed, both refused 146,323, and only Quorate refused 136,326 (13.6%).
The other 1,477 fall into the five accepted classes of the first table.

## At 521a80c

Seeds 8001 to 8009, 1,103,125 statements against PostgreSQL 18: no silent difference. A developer also ran 10,000 cases of seed 7311 on the typing fixes, with the same counts as before them.

## Regression files after MERGE, temporary tables and jsonpath

The 46 files are `FILE_NAMES` in `tools/differential/regression.py`. Of 9,923 statements that PostgreSQL accepts,
7,012 agree, 1,096 are refused, 1,775 need a refused statement and 40 differ; 20 invalid ones are accepted. The earlier
5,626 of 7,194 used another denominator, so the two figures are not comparable.

Of the 40, 21 read the catalog, 15 are window queries whose ORDER BY has ties, 2 are the last digit of `cbrt`, and 2 followed a rolled-back statement
that consumed a sequence value in PostgreSQL.

## No unexplained difference in the regression files

A list of accepted statements would hide a later wrong answer in one of them. So `tools/differential/unspecified.py` has checks that ask PostgreSQL to confirm
Quorate's rows, and `tests/differential/test_unspecified.py` shows that they reject wrong rows.

| explanation | check |
| --- | --- |
| ties in a window's order | PostgreSQL gives each of Quorate's rows for some shuffle of the input. Each `row_number` also gets its own random last sort key, since PostgreSQL's sort for one window otherwise decides the ties of the next. |
| another text of a view | PostgreSQL creates the view from Quorate's text, and prints it exactly as the original. This found a temporary schema's internal name, a lost column list and `TABLE x`. |
| the last digit of `cbrt` | The relative difference is below 1e-15. PostgreSQL takes it from the C library. |
| a constant that only the planner evaluates, or a TOAST table | PostgreSQL agrees once that term is replaced. |
| the reported version | PostgreSQL 15, which Quorate reports, gives Quorate's answer. |
| a documented extension | The error is one of four that docs/sql.md lists as accepted. They are kept for programs of earlier releases, and are the only invalid statements that run. |

The other differences were fixed: `enumsortorder`, `relpersistence`, the system tables in `pg_class`, the internal triggers of foreign keys, and `regclass` inside a record.

Now 7,133 of 9,928 statements agree, 1,062 are refused, 1,695 need a refused statement, and a check explains the other 38: 15 by ties, 11 by a view's text, 4 by an extension, and 8 by the rest.

The generator (seed 9101) found one more statement that only PostgreSQL refuses: a lower bound of `BETWEEN` with `AT TIME ZONE` and no parentheses. Quorate reads it as if it had them.
