# Definitions of earlier releases kept behavior that had been corrected

- Found by: the developers of those corrections (models), by reading.
- Symptom: After an upgrade, an `INTEGER PRIMARY KEY` ignored its `DEFAULT`. A foreign key from `NUMERIC` to `NUMERIC(12,2)` accepted an orphan of 21 digits, and a cascade stored trailing spaces in a `CHAR`.
- Cause: The corrections apply when a definition is translated, and the source of a stored one is gone.
- Fix: The upgrade gives such a table an internal trigger that refuses an omitted key. The check of written rows refuses a key's value if its cast would matter, also in an imported table.
- Rejected: Making the default apply. An imported `DEFAULT 0` has never applied, and `INSERT OR REPLACE` would start to overwrite one row.
- Failed attempt: The first checks also refused cascades between equal scales, and the key of a `WITHOUT ROWID` table, as a tester of the fix showed.
- Cost: An application that omits such a key fails until its table is created again. An explicit -1 is refused too. Each written value costs one more branch.
- Test: The last three tests in `tests/upgrade/test_previous_definitions.py`.

## Columns and captured names

- Symptom: A floating-point column of 279b3df stored -0 as 0, and a `NUMERIC` 1.50 as 1.5. A `WITH` query replaced `public.t` in a stored view.
- Fix, -0: `patches/sqlite/real-keeps-negative-zero.patch`. No row is rewritten.
- Fix, `NUMERIC`: The upgrade converts the declaration, the default and the rows, before it translates the checks, views and triggers of 279b3df again. If one of those then has no translation, it starts over without conversions. A restore defers them until after an archive of 2843095.
- Fix, names: A view or trigger fails with P0001 if it uses the name of a table twice after a `WITH` query of that name, or with an erased `public.` before.
- Failed attempt: A converted column no longer compared with the text of an untyped one as a number, as a tester of the fix showed. Every `NUMERIC` column now does. The first check of names also disabled a view whose `WITH` query has the view's own name.
- Cost: Converting 3 million rows (600 MB, one index) took 90 s and 240 MB of memory, in one run on a busy host. A correct view that reads such a query twice must be created again too.
- Test: `tests/upgrade/test_earlier_columns.py`. Nothing tests the start without conversions, since no view was found that needs it.

## Dependents of 2843095, aliases and `round`

- Fix, `NUMERIC`: The upgrade guesses the source of each check, view and trigger of 2843095, and accepts it only if that release's translation of it is the stored text. It then converts the columns and translates those sources, in one transaction.
- Measured: It converted columns in 400 of 520 tables with random dependents. Their answers differed from a new schema's in three tables with a check, two of which visibly kept their other column.
- Fix, aliases: A view or trigger fails with P0001 if a subquery has a generated `"alias"."column"` that SQLite can bind both to its own table and to an outer one.
- Failed attempt: The first check also disabled `EXISTS (SELECT * FROM t p)`, since the expansion of `*` has that text.
- Fix, `round`: 279b3df stored `round(x)` and `round(x, 0)` as the same text. They have one translation again, which the upgrade also gives to the indexes of 2843095.
- Cost: More tables are rewritten. A correct view must be created again if both tables of such an alias have a column list, as two nested `(VALUES …) v (x)`.
- Tests: `test_views_of_2843095_follow_converted_columns` and the two after it.

## Regressions of those fixes

- Found by: An independent tester of the fixes (a model).
- Conflict targets: A trigger of 2843095 that upserted through an index on `round(x)`, or on a comparison of an integer with a double, got 42P10. The upgrade respelled only the index. It now respells the conflict targets of triggers too, and `round` in views and triggers.
- Other values: A trigger that was translated again for a converted column also got the new meanings of `json()` and of `enqueue`'s arguments. A column is now converted only if each dependent has the same keywords, operators, constants and calls in both releases.
- Cost: Fewer columns are converted. The log names the others.
- Tests: `test_views_and_triggers_of_2843095_find_their_indexes` and the one after it.

## Still open

`tests/known_bugs/test_earlier_definitions.py` shows each.

- Captured aliases in a subquery that quotes its alias, has a join, or only selects the column. That text is also the one of an ORM's query, of `USING` or of `*`. No program can tell which was meant, and an error for both would refuse ordinary SQL. The same holds for the only reference to a `WITH` query.
- `NUMERIC` columns with a dependent whose source is not recovered. The conversion does not cover foreign keys, generated columns or computed indexes either, which would have to change together with it.

Both were weighed again for 0.4.0, and left. Each of these definitions gives the answer that it gave in the release that created it. An error would have to refuse every view with a `WITH` query that is named like a table,
and every write of `1.50` to such a column, and so stop correct applications to protect rare ones.
