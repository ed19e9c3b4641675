# Definitions of earlier releases kept behavior that had been corrected

- Found by: the developers of those corrections (models), by reading.
- Symptom: After an upgrade, an `INTEGER PRIMARY KEY` ignored its `DEFAULT`. A foreign key from `NUMERIC` to `NUMERIC(12,2)` accepted an orphan of 21 digits, and a cascade stored trailing spaces in a `CHAR`.
- Cause: The corrections apply when a definition is translated, and the source of a stored one is gone.
- Fix: The upgrade gives such a table an internal trigger that refuses an omitted key. The check of written rows refuses a key's value if its cast would matter, also in an imported table.
- Rejected: Making the default apply. An imported `DEFAULT 0` has never applied, and `INSERT OR REPLACE` would start to overwrite one row.
- Failed attempt: The first checks also refused cascades between equal scales, and the key of a `WITHOUT ROWID` table, as a tester of the fix showed.
- Cost: An application that omits such a key fails until its table is created again. An explicit -1 is refused too. Each written value costs one more branch.
- Test: The last three tests in `tests/upgrade/test_previous_definitions.py`.

## Still open

`tests/known_bugs/test_earlier_definitions.py` shows both.

- Captured names. 2843095 erased `public.`, so `WITH t AS (…) SELECT … FROM public.t` has the stored text of the same view without it. No program can tell which was meant, and an error for both would break the correct one.
- `NUMERIC` columns that hold doubles, as 279b3df documented, and floating-point columns that drop -0. An error for `1.50` would refuse ordinary SQL. The views and triggers of 2843095 were translated for the column's stored form, and have no source to translate for another. A conversion in the upgrade from 279b3df is possible, but was not attempted: it rewrites every row, and an archive of 2843095 after a backup of 279b3df would no longer replay.
