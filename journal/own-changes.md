# A statement never sees its own changes

## Problem

SQLite changes a row, and runs its foreign key actions, before it evaluates the next row. PostgreSQL evaluates the whole statement on one snapshot.
`UPDATE t SET amount = 1000 * amount / (SELECT sum(amount) FROM t …)` gave shares that summed to 1,137.

Reading 3.53.4 showed what is left. `WHERE` is safe (`update.c` and `delete.c` use two passes when it has a subquery), and so is the source of an `INSERT`
that reads its target (`readsTable`). `SET`, `RETURNING` and `DO UPDATE` are evaluated late. A row that an earlier row's cascade deleted is neither counted nor returned.

## Options

None of the rejected options was built, so there are no timings.

| Option | Verdict |
| --- | --- |
| Refuse late subqueries of written tables | Many of them gave the right answer, such as the lookup of a parent row. |
| Run, roll back, evaluate, run again | Commands have no rollback journal, and volatile functions would run twice. |
| Rebuild the old table as unchanged rows `UNION ALL` old versions from the pre-update hook | A correlated subquery scans the old versions for each row. SQLite flattens the union only if the affinities agree. |
| Rewrite in the resolver | It does not know which tables cascades and triggers write. |
| **Rewrite the translated text after a first prepare** | The authorizer has then listed every written table. Other statements keep their program. |

## Design

- `SET`: add `FROM (SELECT 1)`, with which SQLite computes all new rows first. Indexes still serve the subqueries.
- `DELETE … RETURNING`, and a delete that cascades to its own table: a `SELECT` before the delete supplies the rows and the count.
- Plain `INSERT … RETURNING`: a common table with the target's name filters out the new rows. It is flattened, so indexes still serve.
- Otherwise: a materialized common table with the table's name, forced before the first change. Views become common tables too, so that they read it.
  This copies the table, even for one updated row. It is the known cost; the `UNION ALL` option is the one to try if that matters.
- 21000: the hook records the written keys, and the `WHERE` of `DO UPDATE` asks for them. A check in the hook alone would miss a second conflict whose `WHERE` is false,
  which PostgreSQL refuses too.

Trigger bodies keep SQLite's meaning.

`SKIP LOCKED` is refused only in an interactive block. As one command, `UPDATE … WHERE id = (SELECT … SKIP LOCKED)` already gave each row once. The error is marked
nondeterministic: otherwise the master would run the statement at `COMMIT` after a `ROLLBACK TO`, succeed, and give 40001 on every retry.
