# Syntax that SQLite lacks is lowered from source to source

## Problem

Frameworks and reports need `DISTINCT ON`, `ROLLUP`, `LATERAL`, parenthesized set operands, `EXCEPT ALL`, `DELETE … USING`, set-returning functions and writes in `WITH`.
The resolver edits tokens while it binds names. Each new construct in it would have to cooperate with its casts, collations, null ordering and volatility checks.

## Options

| Option | Result |
| --- | --- |
| More token edits in `Resolver` | Rejected. `DISTINCT ON` alone needs the select list twice, with different conversions. |
| A complete tree, tree rewrites and two printers | The cleanest form, but every existing rewrite would have to move before the first feature works. Not built. |
| Rewrite the PostgreSQL source, and translate again | Chosen. |

A lowering throws the edited statement as a `LoweringRequest`, and `translate_lowered` starts again. The result passes all checks of ordinary SQL, and lowerings compose
without knowing of each other. The parser collects those that need no names, innermost first, so one pass serves each nesting level. Those in `dialect/lower` run after
the block has been resolved, and so know its columns and which expressions are equal.

It costs one more translation for each pass, which the plan cache pays once, and errors in a lowered statement have no position. Passes and bytes are limited,
because `BETWEEN SYMMETRIC` copies its operands.

## Functions in `FROM`, and `LATERAL`

One virtual table serves all set-returning functions. SQLite evaluates its argument for each row of the tables that it refers to, which is exactly `LATERAL`.
So a lateral subquery becomes a correlated scalar subquery that packs its rows into that argument.

- All arguments are packed into one value. SQLite lets a virtual table omit the check of only its first 16 constraints, and Django's `bulk_create` passes one array for each column.
- A call that refers to no earlier table is wrapped in a subquery. SQLite builds no automatic index on a virtual table, and would call the function again for each outer row.
- A set-returning call in a select list moves to `FROM`. If the query is grouped, the grouping first moves into a subquery, by the lowering of a single grouping set.

That made an equality join through `LATERAL` quadratic, because the subquery's tables were scanned for each outer row: a timeout at 3 s for 20,000 rows.
A subquery that only joins, filters and computes is now inlined, and takes 11 ms against PostgreSQL's 6. Its condition moves into the `ON` clause, and its
select list replaces the references. Under an outer join, a computed value is guarded by a test that the inner row is present. SQLite's own flattener could not
be used, since it resolves a `FROM` subquery without its siblings' names. A subquery with grouping, a limit or a volatile call still runs for each outer row,
but finds its rows in a [hash table](hash-joins.md). SQLite also resolves a join in parentheses without the tables before it. If one of its lateral items reads such a table, the whole join is packed like a subquery.

## Writes in `WITH`

Each common table up to the last write is a statement of its own, whose rows are a packed parameter of the later ones. In PostgreSQL no part sees another's changes.
Copying each changed table first would give that, but costs time in the table's size. At first a part that used a table after a write to it was refused.
That refused the get-or-create idiom and a transfer between two rows. Now a write whose table is named again also returns its new keys and its old rows, and a later
part reads the table without those keys and with those rows. Still refused: views, triggers and cascades, whose changes the step does not return, and `DO UPDATE`.

The steps hand their count of violated foreign keys on. `PRAGMA defer_foreign_keys` was rejected, because it also turns `RESTRICT` off.

## `MERGE`

One `WITH` query for each kind of match chooses the clause, and one write for each clause follows. The clause's own text is evaluated in its write, so literals,
parameters and `DEFAULT` get their columns' types. Computing all values in the first query would have typed them as text.

`RETURNING` needed a patch for the old row and for the tables of `UPDATE … FROM`. Evaluating the join again in a subquery was rejected: a queue's
`FROM (SELECT … LIMIT 1 FOR UPDATE SKIP LOCKED)` gives another row the second time.

## What was wrong at first

- Grouping sets matched keys only by equality, and skipped literals. `SELECT 1 AS one GROUP BY ROLLUP (one)` kept its 1, and two equal result columns became one key. PostgreSQL's regression files showed both.
- The added item of `FROM` had hidden columns, but SQLite's `*` still listed them.
- A test sent `generate_series(1, 1000000000000) LIMIT 2` to both servers. Quorate streams it, whereas PostgreSQL writes all rows to temporary files first. The test server now has `temp_file_limit`.
