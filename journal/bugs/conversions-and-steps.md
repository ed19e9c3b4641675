# Conversions that lost data, and errors of changes in steps

An independent test compared schema changes in steps with PostgreSQL. Each row has a test in `test_large_alterations.py` or `test_index_builds.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `ALTER COLUMN … TYPE … USING unnest(a)` deleted each row whose array was empty, with or without steps. | The expression is an item of the copy's select list, where a set-returning function is valid. A window function there saw only one step's rows. | The expression is first translated as a condition, which refuses both. A query of the converted table is refused too, since that is still empty. |
| A `USING` that read another table stored NULLs if its transaction had just filled that table. | The steps read committed rows. | The statement copies the rows itself. |
| A check with `current_user` passed or failed wrongly. | The steps have no user. | The statement reads the rows itself. |
| A unique index failed with 23505 after its transaction had replaced the column or the table. | The build found the committed object of that name. | The request has the OIDs, like those of the other kinds. |
| `ADD COLUMN c DEFAULT now(); CREATE INDEX ON t (c)` in one query built indexes without end. | The request has the column's value, and each attempt had another `now()`. | After two variants of a request, the statement does the work itself, also for `statement_timestamp()` in a block. Keeping the first attempt's time would be better, but a command cannot carry one. |
| A block got the internal 55Q01. | It repeated an earlier statement whose change was gone: another session had undone it, or the block had, for a second equal statement. | The first case gives 40001. In the second, both statements do the work themselves. |
| A row that violated a domain was reported with the name of the hidden check, and NULL with 23514. | Only writes mapped that name. | The validation maps it too. |

One error remains. A transaction runs again once its change is ready, so its earlier writes meet the hidden index or triggers, and fail on a state that they later correct.
A further attempt without steps would fix that, but must first tell such an error from one of the write itself.
