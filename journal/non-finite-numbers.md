# NaN is the text 'NaN'

## Problem

SQLite turns a NaN into NULL. Data frames write NaN for missing values, and about 160 regression statements were refused for NaN or an infinite `NUMERIC`.

## Options

| option | why not, or why |
| --- | --- |
| Teach SQLite's comparisons and records a real NaN | It touches every comparison, the sorter and the direct path. |
| A reserved double | Arithmetic in SQLite would turn it into an ordinary number. |
| The text `NaN` | Chosen. SQLite sorts text after all numbers and finds it equal to itself, which is PostgreSQL's order. Indexes, `min` and `GROUP BY` need no change. |

SQLite's own `abs`, `ceil` and `* -1.0` would read that text as 0 or NULL. Stored views contain those calls, so a patch passes NaN through them, instead of a new translation.

`Decimal` stays finite, and `get_float_argument` refuses NaN. So a function that nobody adapted gives 0A000, and not a wrong number.
A `NUMERIC` operation with a non-finite operand runs in doubles on representatives, since only the sign, the side of 1 and the parity of the other operand matter.

## Not covered

Beside an untyped value SQLite's rules apply, and can read `Infinity` or `NaN` as 0.
