# Three statements that PostgreSQL refuses succeed

**Found by** an independent tester of SQL and drivers (a model). All three were examined and left as they are. Both releases accept them, so a refusal would break programs and the replay of their logs.

| statement | why it stays |
| --- | --- |
| An `UPDATE` skips a `CHECK` whose columns it leaves alone, so `CHECK (d >= CURRENT_DATE)` does not refuse it later. | PostgreSQL assumes that a check is immutable, and then the results are equal. |
| `INSERT` without a column list skips generated columns. | That is SQLite's form, which imported triggers use. It stores no value that PostgreSQL would store differently. |
| `true` reaches a procedure's numeric parameter as 1. | An argument is converted to its parameter's type. Every numeric type takes it alike, as a cast to `INTEGER` does. |

[sql.md](../../docs/sql.md) now states each.
