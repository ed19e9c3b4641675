# Statements that break an index or a foreign key

## REPLACE

`UPDATE OR REPLACE` reads a row, deletes the conflicting one, and then writes what it read. If that deletion's actions changed the row in between, an index and a foreign key
end up wrong. Refusing by syntax misses relatives: a column's `ON CONFLICT REPLACE`, and a plain `UPDATE` in a trigger that inherits the outer statement's `OR REPLACE`.
It also refuses harmless uses. So the pre-update hook looks for the sequence itself: a delete, a deeper change of row R, then an update of R at the delete's depth.
It does so only in statements where `REPLACE` can apply.

## JSON subtypes

A value from `json_object` carries a mark while it is written, and `json_array(x)` embeds a marked text instead of quoting it. The index entry then differs from
the one computed at the delete. Stripping the mark from every written value would cost each write a call, and would put Quorate's functions into triggers
that `export` must keep plain. Instead, column references under those functions are wrapped in plain SQL, in indexes, generated columns and checks.
The price: such an index no longer matches the same expression in a query.

## ADD COLUMN with a CHECK

SQLite validates it with `PRAGMA quick_check`, which the authorizer refused. Allowing the pragma passed in the unit tests' environment, and gave 54000 for a table of two rows on a node
with 64 MiB of working memory: the check allocates a bit for each page that the header claims. The pragma is now ignored there, and one query checks the rows.

## The fuzzer

`tests/support/random_sql.py` gives every table the same columns and draws keys from 1 to 6, so that conflicts, cascades and triggers meet.

Its fifth script left a row without a parent, which `verify` does not look for. My first guess was SQLite's violation counter, in which one error can cancel another.
It was wrong: three shrunk scripts all had a `SET NULL` action, and in one that action never ran. `isSetNullAction` in `fkey.c` omits a row's check whenever the trigger program
compiled last is that key's `SET NULL` action. It needs no SQLite syntax:

```sql
CREATE TABLE c (id INTEGER PRIMARY KEY, parent INT REFERENCES c ON UPDATE SET NULL);
INSERT INTO c VALUES (5, 99) ON CONFLICT (id) DO UPDATE SET id = 6;
```

Statements that can compile a write after such an action now have their written rows looked up at the end, or at the commit for a deferred key.

After that fix, 800 scripts of at least 150 statements (seeds 0 to 799, on clusters of three nodes) found nothing.
