# ORDER BY on several nullable columns

**Problem.** PostgreSQL sorts NULLs last. SQLite's indexes hold them first, and `wherePathSatisfiesOrderBy` accepts `NULLS LAST` only for the first column after
the equalities. So `ORDER BY status, due_on LIMIT 10` sorted every row of the first `status`, where 279b3df read ten.

| Option | Verdict |
| --- | --- |
| `NULLS LAST` in the index | SQLite refuses it (`sqlite3HasExplicitNulls`), and a collation never sees a NULL. |
| Index `(a, b IS NULL, b)` | `a = ? AND b = ?`, row comparisons, `ON CONFLICT` and foreign keys would stop matching. As a second index, it doubles the writes. |
| Merge `b IS NOT NULL` and `b IS NULL` with `UNION ALL` | The second operand scans the whole index if there is no NULL. |
| Join the first row of each `a` to its group | Streams without a sort, but costs a search for every row, and takes the plan away from SQLite. |
| Patch SQLite | The design keeps it unmodified. |
| **Probe the index once for each nullable column** | Chosen: see `ordered_scan.h`. It changes only the `WHERE` clause, and only if a matching index exists. |

It covers one table with a `LIMIT`. Without a limit all rows are read anyway, and the sort within each `a` costs a constant factor.
A join or a view with a `LIMIT` still reads the whole last group.

Local medians of 9, in ms through psycopg, on 600,000 rows with three values of `status`. Spelling out the order of NULLs gave the plan without probes.

| `LIMIT 10` with | partial sort | probes | SQLite's own order |
| --- | ---: | ---: | ---: |
| `ORDER BY status, due` | 328 | 1.5 | 0.4 |
| `ORDER BY status DESC, due DESC` | 364 | 1.8 | |
| `WHERE (status, due) > (1, 50000) ORDER BY status, due` | 173 | 0.9 | |

The machine was busy. My first guard against a needless probe was `LIMIT iif(EXISTS (…), n, 0)`, which failed in a correlated subquery: SQLite's `LIMIT` sees no outer column.
