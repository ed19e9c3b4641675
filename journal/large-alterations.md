# Columns and constraints of large tables

`ADD COLUMN … DEFAULT now()` stopped writes for 26 s on 3 million rows. `DROP COLUMN` and a change of type gave 54000 past an eighth of memory, and a new constraint scanned the table in one command.

## In constant time

- **A stable default** is evaluated once and stored as the value of the rows that lack the field, which [a patch](../patches/sqlite/missing-value.patch) already kept apart from the default.
- **A dropped column** keeps its field under a hidden name ([patch](../patches/sqlite/dropped-column.patch)). SQLite's option for hidden columns was not enough: it would hide a user's column named `__hidden__…`, and it takes the wrong
  value for a rowid that follows a hidden column. The column is hidden whenever the table has a row. A threshold of size was rejected, because sizes differ between layouts, and because the path would then hardly be tested.
- **A constraint on a new column** reads one row, since all rows have the same value until the transaction writes one. Migration tools add a column and its foreign key in one block, where no change in steps can see the column.

## Tracking instead of enforcing

The plan was to enforce a constraint as `NOT VALID` during its scan. That fails in three ways.

- A hidden foreign key with `ON DELETE CASCADE` would delete rows for a statement that may be cancelled. Without the action, it would refuse deletions that PostgreSQL allows.
- SQLite checks a constraint only if an update names its columns, so a new key could move a violating row behind the scan.
- The constraint would have to be hidden from the catalog, from dumps and from every other `ALTER TABLE`.

So hidden triggers record the key of each row that violates the rule after a write, which is normally none, and the master and then the statement check those rows again. No write is refused, and the result is that of running the statement at its commit.

| how to see the writes | verdict |
| --- | --- |
| `RowObserver`, with a query after each statement | It sees every row, but the query takes each write of the table off the direct path, and old values of a parent do too. |
| **triggers** | Chosen. The direct path runs them. [A patch](../patches/sqlite/tracking-trigger.patch) closes two gaps: rows that `REPLACE` deletes, and another trigger's `RAISE(IGNORE)`. |

The authorizer and `TableTraits` ignore these triggers, so no statement is planned differently. A write that disables triggers undoes the table's changes, and a large `COPY` and a change exclude each other, also on the parent.

## Rewriting

| option | verdict |
| --- | --- |
| A hidden column that is filled in steps | It cannot take the old column's position, and each index on it needs a build of its own. |
| A shadow table, which triggers write in full | The writer's conflict clause overrides the trigger's, so `INSERT OR IGNORE` would lose rows. Values would be converted in the writer's time zone, and the writer would get the errors. |
| **A shadow table, where triggers only delete the copy and record the key** | Chosen. The shadow holds only current rows, so its unique indexes give no false violation. |

The statement renames the table aside and runs its actions on an empty one, which yields the final definition and indexes with the ordinary code. Only then does it copy the rows, or take the shadow's b-trees. So small and large tables
share everything but the last step. The master copies recorded rows until at most 16,384 remain and their number no longer halves. The statement copies the rest.

The request carries the copy's translation. At first each step translated it, and so called the committed body of a function that the statement's own transaction had replaced: a wrong result, found by reading.

A wrong guess: that the translation of the copy ends with its `FROM` clause, so that a range could be appended. A conversion wraps the query. The source's token is now replaced with a subquery.

## Measurements

Three nodes on loopback with 2 GiB each, on 12 CPUs of a busy machine, without link-time optimization; one run. The table has 3 million rows and one secondary index. Four clients insert and update its rows in a closed loop.

| `ALTER TABLE` | duration | writes a second | their p99 | their maximum |
| --- | --- | --- | --- | --- |
| none | | 2,461 | 5.5 ms | 26 ms |
| `ADD … NOT NULL DEFAULT now()` | 16 ms | 2,540 | 4.4 ms | 9 ms |
| `DROP` a column | 17 ms | 2,537 | 4.3 ms | 7 ms |
| `INTEGER` to `BIGINT` | 17 ms | 2,478 | 5.3 ms | 10 ms |
| `SET NOT NULL` | 0.37 s | 2,398 | 4.8 ms | 7 ms |
| `ADD CHECK` | 0.47 s | 2,509 | 5.5 ms | 8 ms |
| `ADD FOREIGN KEY` | 0.96 s | 2,444 | 5.3 ms | 9 ms |
| `INTEGER` to `NUMERIC` | 30 s | 1,788 | 6.1 ms | 49 ms |
| `ADD … DEFAULT gen_random_uuid()` | 44 s | 1,739 | 6.8 ms | 56 ms |

The steps of a copy take a third of one thread's time while others commit. No copy has run beside the burst, or on a table larger than the cache.

## Tests

`tracked_changes_test.cc` gives the same random writes to two databases. One runs the statement in steps with changes of master, and the other at once. Every write, the statement and the final rows must agree.
The random schema changes against PostgreSQL also run with each statement committed and a threshold of 0.

## What remains

- A row must keep its key in the shadow, so new values of a rowid key are copied inline. So does a `SERIAL` column, whose sequence does not exist until the commit.
- The foreign keys of a converted column are checked inline. A validation on the shadow would need triggers that read it.
- The shadow's secondary indexes get random inserts. Far beyond the cache, each costs a read, where the sorted build of an index needs none.
- No bug has been planted to show that these tests find it.
- An inline copy that cannot fit its memory limit gets 54000 only when it reaches that limit.
