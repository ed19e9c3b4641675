# PostgreSQL's answer or an error

## Problem

The first translator passed SQL through to SQLite and patched the differences that somebody had noticed. Of 156 report queries, 47 still differed
from PostgreSQL without an error: `round(170 * 0.35)` was 59, and `DELETE … WHERE amount < '0,10'` removed every row. Two revisions of the dialect had
not shortened the list of known differences, because the default for anything unknown was to run it.

## Decision

The default is now to refuse. Every expression has a type, and every operator, function and cast must match a row of a table in `src/dialect/signatures/`,
chosen by PostgreSQL's rules for overloads. The token rewriter stayed: generating all SQL from a tree would have meant parsing and printing all of SQLite's own syntax.
It gained fragments, so that a column of `*`, of `USING` or of a subquery goes through the same conversions as a written expression.

### NUMERIC

Stored forms could not change: an integer, or a double of 15 digits. PostgreSQL's scale belongs to each value (`coalesce(sum(amount), 0)` is `0` or `0.30`),
and a quotient has 16 digits or more.

| Option | Outcome |
| --- | --- |
| Narrow every result to the stored form, with a static scale, as before | Wrong scales, and 22003 for `amount * rate` in a subquery. |
| An order-preserving blob | The scale would have to be in the blob, and then 1.0 and 1.00 fall into two groups. |
| Text, with a collation | Chosen. SQLite then sorts, groups and indexes it. |

A column is never converted for a comparison, which would hide its indexes. The other side becomes a key instead: a double that lies on the same side of every
stored form as the exact value does. 38 digits in an `__int128` did not hold the product of two averages, so the coefficient is Boost's `cpp_int`.

SQLite passes an explicit `COLLATE` up through every enclosing expression, so `CASE WHEN a * 2 > b THEN '10' ELSE '9' END` would sort as a number.
Each expression that consumes a collation is therefore closed with `COLLATE BINARY`.

That left a column without a scale showing 1.50 as 1.5. New columns of that kind, and those of more than 15 digits, therefore store the text under the same collation.
Existing columns keep their form.

### INTEGER

Treating `INTEGER` as `bigint` throughout would make `sum(CASE … THEN 1 ELSE 0 END) / 2` a fraction, where PostgreSQL divides integers. So it holds 64 bits and is
described as `int8`, but resolves overloads as `integer`.

Each integer operation is followed by a range check. Checking only the outermost one misses an overflow that then meets a NULL. The check is left out of
`SET x = x + 1`, where the check of the written row finds the double that an overflow leaves.

### Views

Types used to be recovered by resolving the stored translation again, which needed a rule for every internal function and forbade folding constants.
The stored text now records the columns' types in a comment, together with the size and depth of its expansion.

### SQLite's own SQL

A value from one of SQLite's functions is typed loosely: it has a nominal type, but where no signature takes that, SQLite's rules apply. Imported definitions,
and stored ones that the new rules refuse, are typed that way throughout, because `BOOLEAN DEFAULT 0` and `CHECK (flag IN (0, 1))` are usual in SQLite.

### Depth

A limit on the nesting of the text does not protect the stack: 30,000 common tables are flat text, and SQLite also copies a subquery's expression into each reference.
The resolver adds up the size and depth of those copies as it goes. SQLite's own depth limit had to be raised, because it counts nested subqueries quadratically.

## Wrong guesses

- The first check of grouping refused the ledger's own rebuild, which selects `user_id` under `WHERE user_id = :user_id GROUP BY category`. PostgreSQL refuses that too.
  It is now allowed in procedures only.
- SQLite 3.53.4 was expected to need no workarounds. It needs three. It ignores `DISTINCT` before an `OFFSET` in `EXISTS`. Its `group_concat` returns a NUL character
  for an empty text in a window. With a `COLLATE` in the `ORDER BY` of a compound query, it applies the last block's `DISTINCT` to all rows.
- Leaving out what Quorate lacks changes how other calls resolve: `- $1` is ambiguous in PostgreSQL only because intervals have a negation. The tables list such signatures as unsupported.
