# Names that changed their meaning in writes to views, in definitions and in functions

A comparison of about 150 handwritten cases and of 17 keywords in 73 statements with PostgreSQL 18 found these.

| Defect | Cause | Fix |
| --- | --- | --- |
| `DELETE FROM view USING …` could test and return columns that the view omits, or on which the user had a grant only in the table. | It was rewritten to the table before its condition and `RETURNING` had been resolved against the view. | They are resolved first. |
| `f(1, view.*)` and `(SELECT view.*)` in a write had the table's columns. | Only `(view.*` counted as a whole row. | Every `view.*` but an item of `RETURNING` is refused, if the columns differ. |
| An omitted column captured a whole-row reference to another table of its name. | A column's name goes before a table's. | Refused. |
| With the alias `quorate_view`, a write changed rows outside the view. | The test of the view's condition had that alias too. | It takes another. |
| A view with an aggregate only in `ORDER BY` took writes. | Only its items were searched. | That clause is searched too. |
| An index, a check or a generated column on an unquoted column such as `set` did not follow `RENAME`, `TYPE` or `DROP`. Its dump named a missing column, and an index kept the former type's arithmetic. | `reads_column` had its own, shorter list of the keywords that can be names. | It shares the parser's list. |
| After `ADD COLUMN`, a `RETURN` body read the new column in place of an outer query's, or in a natural join or a `*`. | The body is text, and only parameters were protected. | 2BP01 if the body has the name without a qualifier, a natural join, or a `*` whose columns can matter. |

The tests are in `tests/drivers/agreement` (`view_writes`, `keyword_names`, `sql_functions`) and `test_privileges.py`.
