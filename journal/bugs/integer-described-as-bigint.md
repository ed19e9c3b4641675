# `INTEGER` was described as `int8`

## Problem

`INTEGER`, `SERIAL` and integer literals held 64 bits and were described as `int8`. node-postgres returns an `int8` as a string, so an application that wrote back
`row.cents + 100` stored 1250100 for 1250, with no error. `REAL` was a double, so a stored 0.1 equalled `0.1`, unlike in PostgreSQL. Type names fell back on SQLite's
substring rule: `charge_state` was text, `int4range` an integer, and `NATIONAL CHAR(3)` a `VARCHAR`. Unquoted names kept their case in results.

## What earlier releases stored

| option | verdict |
| --- | --- |
| Rewrite each stored `INTEGER` to `BIGINT` in an upgrade. | `sum` would turn from `bigint` into `numeric`, so `sum(cents) / 3` would change. Procedures are stored as source, where `100000 * 100000` would need casts. An `INTEGER PRIMARY KEY` cannot be respelled at all. |
| Keep the meaning of every stored spelling, and store other spellings from now on. | Chosen. No row or definition changes. |

So there are two readers of type names. `parse_declared_type` reads `sqlite_schema` as before, and `parse_written_type` reads statements by an exact list. A new `INTEGER` is stored as `INT4`,
and a new `REAL` as `quorate_float4 blob`. Views, triggers and defaults are stored as translations, which keep their width. A procedure is translated at each use, so
a new one is stored with a prefix, and one without it gets `TypeNames::kSqlite` for its parameters, casts and literals. Pending jobs call those procedures. A recorded request result
is converted to the described type if its values fit.

An expression index of an earlier release that has `::int`, or arithmetic on `length(x)`, is spelled with 64 bits. A new query matches it with `::bigint`.

## Keys

SQLite makes a key the rowid only under the declared type `INTEGER`, and there are now three such keys: the earlier one, `int4` and `int8`.

| option | verdict |
| --- | --- |
| Patch SQLite to accept other names. | Plain SQLite would look for the key's index, and call the database file malformed. |
| Mark the key with a collation or a default. | Plain SQLite lacks the collation, and the default would show in `PRAGMA table_info` and in exports. |
| `INTEGER /*quorate_key int4*/` | Chosen. SQLite keeps the comment in `RENAME`, `ADD COLUMN` and `DROP COLUMN`, and translation drops a client's comments. |

SQLite assigns an omitted rowid, but an omitted `BIGINT` key must give 23502. The translation of such an `INSERT` fails at its first row, so one that selects no row succeeds.
The row observer checks that an assigned `int4` key has 32 bits. Its guard against random rowids after 2⁶³ − 1 is off for keys that are never assigned: it refused `VALUES (9223372036854775807), (70000)`.

A serial key is still not the rowid, because the rowid ignores its default.

## `REAL`

The stored form is the double that equals the float. Rounding the double result of `+`, `-`, `*` or `/` gives the float result, because 53 ≥ 2 × 24 + 2. `sum` rounds after each term.
PostgreSQL compares a `REAL` with any other number as a double, but the items of `IN (0.1, 0.2)` become `REAL`s first; so `r = 0.1` is false where that list matches. A cast to `NUMERIC` keeps six digits.

The differential tester excused 64-bit answers, sent `DOUBLE PRECISION` for `REAL`, and ignored the case of column names. All three excuses are gone.
