# An old row without its parent hid a new violation of any foreign key

- Found by: independent testers of writes, of long operations and of applications (models).
- Symptom: A key was added `NOT VALID`, and one old row lacked its parent. A statement or block that deleted or repaired that row could commit one new violation, even of another, valid key.
  Conversely, saving that row with its unchanged key, as an ORM does, gave 23503.
- Cause: SQLite only counts violations, and lowers the count for each row that stops lacking its parent, since it assumes that it has counted that row.
- Options:

  | option | why not, or why |
  | --- | --- |
  | a count for each key | Two rows of one key still cancel each other. |
  | a count for each key value | An old and a new row with the same missing parent still do. |
  | a sum of row hashes | It shows that something is left, but not whether that is an old row or a new one. |
  | read the whole table after such a write | It is what keys between `TIMESTAMP` and `TIMESTAMPTZ` did. It is linear in the table, and cannot tell old rows from new ones. |
  | a set of rows, only for `NOT VALID` keys | It needs a mark in each stored definition, and so a migration. It also misses the rows that this bug has already left under valid keys. |
  | **a set of rows for every key** | Chosen. Only a row that lacks its parent for a moment enters it. |

- Fix: `zero-count-for-old-orphans.patch` reports each change of the count with the row's identity, and `CountedViolations` lets the count fall only for a row that has raised it.
  The report is an ordinary function call, so the direct path needs no code of its own, and its call journal covers a fallback. `ROLLBACK TO` undoes the set's changes.
  An `UPDATE` skips an unchanged key unless its row is counted, as PostgreSQL does. `SET CONSTRAINTS … IMMEDIATE` reads only the tables of keys that have counted rows.
  The scan for keys between time types, and its 0A000, are deleted.
- Cost: Two calls and about 40 bytes for each row of a cascade. An update of a primary key now visits its row's foreign keys. An update that assigns a key its old value saves a lookup.
- Test: `tests/drivers/test_old_orphans.py` compares random statements and blocks with PostgreSQL. All three of its table forms failed before the fix.
