# Objects could be dropped under a function, and `ON` did not guard `WHERE`

| Defect | Cause | Fix |
| --- | --- | --- |
| A table, view, column, sequence, type or function could be dropped although a `RETURN` body or a signature named it. A new column could hide a parameter of such a body. | The body is stored as text, and only a rename looked at it. | `sql/schema/bound_functions` lists those functions for every drop, rename and change of type. SQLite's compilation of the body decides which columns it reads, since a search by name would drop unrelated functions under `CASCADE`. |
| `DROP SCHEMA … CASCADE` gave 0A000 for a table whose only column is an enum of that schema. | The enum went first, and took the column along. | Types go last. |
| `json_populate_record` skipped the checks of a domain. | It cast each member to the column's base type. | It casts to the domain. |
| `ON n <> 0 WHERE 10 / n > 0` gave 22012. | SQLite appends `ON` to `WHERE`, and tests the terms of one table in that order. | `join-condition-before-where.patch`, only if `WHERE` has a call or a subquery. |
| `MERGE` needed `SELECT` on all columns of its source. | Its lowering selected `source.*`. | It selects the columns that the statement names. |
| `pg_dump` could write a view before the sequence that it draws from. | `pg_depend` lacked that row. | Added. |

The tests are in `tests/drivers/agreement` (`sql_functions`, `domains`, `evaluation_order`) and `test_privileges.py`.

`MERGE` still needs `SELECT` on its target's key. The lowering is text, so a marker that exempts the key from the check could be written by a client too.
