# The differential tester missed the bugs of 2843095

- Found by: a review of weakened checks (a model). A million generated statements had shown no difference, while independent testers found dozens by reading.
- Cause: The tables had at most 12 rows, fixed indexes and no statistics, and all aliases were unique. Several excuses covered more than their reason.
- Fix: Eight subjects with several statements in each case, the types `REAL`, `NUMERIC(22,6)` and `CHAR(8)`, and narrower excuses: see
  [differential-tests.md](../../docs/differential-tests.md). A quotient or an average of `NUMERIC` needed no tolerance at all.
- Test: `test_excuse_covers_only_its_reason` and `test_finds_the_bugs_of_release_2843095` in `tests/differential`.

## Runs on 2843095

The generator holds no known case, but it was tuned between these runs with the known bugs in mind.

| Seed, and the change before it | Cases | Statements | Silent differences | False errors | First found |
| --- | ---: | ---: | ---: | ---: | --- |
| 1, `plans` | 1,500 | | | | nothing: reducing the failures passed a timeout of 200 s |
| 1, reduce only the failing statement | 1,000 | 13,171 | 4 | 773 | `DISTINCT` after `ANALYZE`; column names of `VALUES` |
| 2, each case favors a few features | 2,400 | 46,533 | 27 | 1,653 | `DISTINCT` with `FILTER`; row `IN` in a `RIGHT JOIN` |
| 3, conditions that follow an index | 3,000 | 55,151 | 30 | 1,184 | NULL keys in a `LEFT JOIN`; an `UPDATE` that sees its changes |
| 4, skewed values, varied table sizes | 6,000 | 110,699 | 76 | 2,008 | `UNION ALL` before a `FULL JOIN`; row `IN` with `LIMIT`, and on a `DESC` index |
| 6, the other new subjects but `edges` | 1,200 | 16,962 | 61 | 194 | aliases in `RETURNING`; captured tables and outer references; changed views and triggers; arguments of calls and jobs; prepared writes; foreign keys |

Two of the differences of seed 1, and one of seed 4, were PostgreSQL's failure to plan a `FULL JOIN`. No reduced case was identified as the row `IN`
on an inner join's column, or as one of the bugs that SQLite's trunk had fixed. The tester has one node, so it cannot see a description from a stale schema.

## Runs on later commits

The known bugs were being fixed meanwhile.

| Commit, seed | Subjects | Cases | Failures | Causes |
| --- | --- | ---: | ---: | --- |
| b3be0c0, 1 | new, in five short runs | 440 | 23 | known bugs; `JSON UNIQUE`; an unused `WITH` query |
| b3be0c0, 1 | earlier | 16,000 | 7 | array casts; [casts of `CHAR(n)`](char-cast-drops-padding.md); one overflow that the tester misjudged |
| 4e36547, 2 | `plans`, `edges`, `names` | 1,500 | 3 | `DISTINCT` in a recursive term; [an aggregate of the written table](aggregate-of-written-table.md) |
| 2db5262, 5 | the other new ones | 3,000 | 96 | arguments of calls and jobs; the open bugs |
| f364ca2, 11 | all | 24,000 | 92 | casts of `CHAR(n)`; the open bugs |
| with both fixes, 12 | `plans`, `edges`, `names`, `calls`, `casts`, `text` | 4,000 | 0 | |
| 116b21c, 13 | the same but `text`, and the earlier queries, writes and definitions | 14,000 | 0 | |

Those open bugs have since been fixed, and the test has no exceptions left.

## Runs of all subjects

Each seed ran `python3 -m differential --seed N --statements 20000 --processes 3`, in 106 to 188 s on a shared machine.

| Commit | Seeds | Statements | Failures of each seed | Causes |
| --- | --- | ---: | --- | --- |
| 226bfdb | 3001 to 3004 | 492,292 | 76, 80, 84, 77 | the bugs that were then open; two unqualified `new` columns from the generator |
| 6bf1793 | 3005 to 3014 | 1,225,489 | 1, 3, 0, 2, 3, 2, 2, 2, 3, 3 | [foreign keys without a cast](foreign-key-types.md), once a missed cascade; a prepared `CHAR` parameter; [`least` and `IN` with a `CHAR`](padded-extreme.md); one misjudged wide integer |
| just before fb9c5ed | 3015 | 123,650 | 2 | `IN` with a `CHAR`; a subquery in a trigger that sees its statement's changes, as documented |
| fb9c5ed | 3016 to 3018 | 365,799 | 1, 0, 1 | a misjudged wide integer; `least` |
| just before bd5a7e9 | 3019 | 123,982 | 0 |  |
| bd5a7e9 | 3020 to 3026 | 733,231 | 0, 0, aborted, 0, 1, 1, 1 | two misjudged wide integers; [an added default that does not fit](accepted-definitions.md) |
| 9854afd | 3027 | 122,126 | 0 | |
| 3c47f33 | 4001, of 600,000 cases | | aborted | a query over nested views met the memory limit, which ends the savepoints |
| b8793d2 | 4002 to 4006 | 612,836 | 1, 0, 1, 0, 0 | PostgreSQL's 22003 for a cascade that has no row to update; a misjudged wide integer |
| 13aa19d | 4007 to 4015 | 1,103,944 | 0, 0, 3, 1, 1, 1, 1, 2, 0 | [booleans in `VALUES`](boolean-in-values.md), eight times; the cascade without a row again |
| 9ef8507 | 4007 to 4014 again | 983,148 | 0, 0, 1, 0, 0, 0, 0, 0 | the cascade without a row |
| 9ef8507 | 5001 to 5005 | 611,239 | 1, 0, 0, 1, 0 | [a wide JSON index](wide-json-index.md); the cascade without a row |
| d73504f before its rebase | 5006 to 5008 | 368,630 | 0, 1, 0 | [the cascade without a row](reference-depends-on-plan-cache.md) |
| 7d5d52d before its rebase | 5009 to 5017 | 1,104,700 | 0, 0, 0, 0, 0, 1, 0, 0, 0 | a wrong answer of PostgreSQL |
| 68fc65f | 5018 to 5026 | 1,101,618 | 0, 0, 0, 0, 0, 0, 0, 1, 0 | [a wide parameter of `substring`](wide-json-index.md) |
| 0378748 | 5027 to 5035 | 1,104,939 | 1, 0, 0, 0, 0, 1, 0, 0, 0 | a false 23503 for a cascade of 9007199254740993 from `NUMERIC(22,6)` to `BIGINT`; [a filtered `WITH` query](filtered-common-table.md) |
| d59b9ed | 5027 and 5032 again | 245,365 | 0, 0 | |
| 5e2692d, with SQLite's assertions | 6000 | 121,492 | 1 | [a double's text](double-text-ties.md) |
| 9e45f3a | 6001 to 6009 | 1,099,480 | 0, 0, 0, 0, 0, 0, 0, 0, 0 | |

Seed 3022 aborted, and is not counted: an `UPDATE` whose `RETURNING` reads a recursive view for each row met the limit of 30 s, which also ends the
savepoints that the tester needs. Since seed 4001, that only ends the case. The misjudged cases are answers with 64-bit integers that no excuse covers, such as `j -> CAST(k AS INTEGER)`. The excuses were not widened.

In seed 5014, PostgreSQL 18.6 contradicts itself. A subquery with nested `FULL JOIN`s of `VALUES` gives one row whose `u` is NULL. Under `WHERE u <> …` it gives that row with a
constant as `u`. With `OFFSET 0` in the subquery it gives no row, as Quorate does. No excuse was added.
