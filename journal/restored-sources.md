# Dumps of definitions whose source is not stored

Releases up to 0.3.0 stored only the translation of a view, an index, a check or a column's expression. `pg_dump` wrote that text, with calls such as
`quorate_numeric_sum(quorate_numeric(amount, 2))`. So an upgraded database with one `DEFAULT CURRENT_DATE + 30` could not be dumped and restored.

| option | verdict |
| --- | --- |
| Make `pg_dump` fail with a clear error | The rest of the dump is then lost too, and the restore already fails clearly. |
| Guess the source, and accept it only if it translates to the stored text | The upgrade program does so for 0.2.0. Today's translator writes other text for nearly every expression. |
| Invert the table of signatures | Chosen. A function's name and arguments are part of the format, so today's signatures describe the stored calls. |

`dialect/catalog/restored_source` replaces each call with its signature's name, and casts each argument to its parameter's type. The casts are needed because a translation drops those that change no
stored value: `n::numeric / 4` has lost its `::numeric`, and would be an integer division. A view's columns are cast to their recorded types, since a constant such as `DATE '2026-01-01'` is stored as a string.
Only the catalog's text changes, and no stored definition.

## Measurement

The differential tester's generator made 2,500 queries from the seed 1. Each without parameters became a view on 0.3.0, and 948 of those views can be read after the upgrade.
Each one's text from `pg_views` then ran on PostgreSQL 18, on a dump of the tables.

| text | equal rows and types | refused by PostgreSQL | other types | other rows |
| --- | --- | --- | --- | --- |
| the translation | 220 | 650 | 69 | 9 |
| restored | 729 | 219 | 0 | 0 |

The silent differences of the first row were a surprise: the known issue spoke only of errors. `x'61'` is a bit string in PostgreSQL, and `REAL` has 32 bits.

## What remains

Calls that no single signature describes stay, and fail the restore: `concat`, `format`, `greatest`, `= ANY`, padded `CHAR` values and assignment casts.
The generator uses these far more than a schema does. A constant of a `TIMESTAMPTZ` that is not an argument of such a call is stored without an offset, so restore the dump in a session with the zone UTC.
