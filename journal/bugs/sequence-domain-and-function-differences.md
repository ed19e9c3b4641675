# Small differences in sequences, domains, functions and materialized views

About 1,100 handwritten statements were sent to PostgreSQL 18 and to a cluster. No release had these defects.

| Defect | Cause |
| --- | --- |
| An export kept `DEFAULT nextval('s')`, so SQLite could not insert into the table, and `quorate import` refused the file. | The list of a node's functions lacked those of sequences. |
| `pg_dump` wrote `DEFAULT currval('s')` without the schema, so the table could not be restored. | Only the argument of `nextval` was qualified. |
| A column with `ON DELETE SET DEFAULT` lost its domain's default. | The action's keyword counted as the column's own default. |
| A function with a `RETURN` body called one with a string body under the default path. | Only string bodies passed the path on. |
| `SELECT … ORDER BY no DESC` read an unpopulated materialized view. | The test for `WITH NO DATA` looked at one token. |
| `ADD COLUMN … UNIQUE` gave 42703 after another `ADD COLUMN` of its transaction. | The index was filled before the column had its catalog entry. |
| After a rename, a `RETURN` body read the new table or column of the old name. | The body is stored as text. The rename now gets 2BP01. |
| `DISCARD SEQUENCES` kept `lastval`. | Only `DISCARD ALL` cleared it. |

Seen and not changed:

- `COPY` into a table that refers to itself gives 42601 instead of 23502 if it omits a rowid key that has no default.
- `x::domain::int` is named after the domain.
- The differential tester reports two silent differences in 60,000 cases. Seed 310457 generates a trigger whose correlated subquery reads the updated table, which is a documented difference.
  With seed 822113, only PostgreSQL refuses `AT TIME ZONE` without parentheses in the lower bound of `BETWEEN`.
