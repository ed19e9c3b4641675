# Changing the dialect under a log of statements

## Problem

Fixing a wrong value changes what a statement does, and the log holds statements. A data directory whose log has
`CREATE TABLE t (at TIME)` must replay to its old digest. Errors are logged too, so even accepting a statement that used to fail is a change.

## Options

None but the last was built.

| option | consequence |
| --- | --- |
| require a checkpoint before an upgrade | a node that crashed cannot be upgraded; stored procedures change their meaning silently |
| a version in the batch or the command | old nodes cannot decode new entries, so no rolling upgrade; jobs have no command |
| a version in the database | a new cluster and an old log that starts from nothing look the same |
| **a comment at the end of each statement** | old nodes ignore it; the plan cache is keyed by text already; 7 bytes a statement before compression |

The mark follows the text because a request's fingerprint and error positions end before it. `CREATE PROCEDURE` has it in front, where both versions store it.
In a mixed cluster, the statements that the revision changed still make old and new nodes disagree. A switch that waits for all nodes would close that; it was not built.
A mixed cluster could not be tried, because the peer protocol's version changed too. A log of the first version with 188 of the statements below, its nodes killed, replayed to the same rows.

A new `TIME` column is stored as `TIME TEXT`. That gives it text affinity, and tells it from an old one, which may hold 930.

## Comparison with PostgreSQL 15

About 230 statements through psycopg2, and about 100 statements with parameters through psycopg2 and psycopg 3, went to both servers. Where SQLite defines the
behaviour, such as `random()`, `substr` and the precedence of `INTERSECT`, it stayed and is now in docs/sql.md. The rest is in CHANGELOG.md. What agrees became
`test_postgres_agreement.py`.

- Wrong guess: "the bare literal 1.50 is stored as 1.5". That case was right. The zeros were lost for a parameter declared `numeric`, and for a literal in parentheses or in a `SELECT`.
- Keeping decimals as text everywhere in a text context would have made `greatest(9.5, 10.5)` compare strings, so functions are left out.
- `column < $1`, both untyped: refusing with 42P18 would break text columns without a type. Choosing by the row's storage class is right for both, and loses the index.
- Of 75 variants of a CSV file, one was misread: a line of delimiters became a row with a generated `INTEGER PRIMARY KEY`. Spaces after a delimiter stay in text, as in PostgreSQL.

## The ID of `enqueue_unique` in a block

The client has the ID before the commit. By then an equal job may be pending, or the job may have run.

| option | consequence |
| --- | --- |
| 40001, as before | psycopg's default `BEGIN; CALL; COMMIT` fails now and then for a busy user |
| always a new ID, stored as an alias of the pending job | one more record a call, for good; equal calls get unequal IDs |
| return the old ID, queue another job | `job_state` says `committed` before the block's work is done |
| make the job pending under the returned ID (built first) | `job_state` can go from `committed` back to `pending`, one ID commits twice, and a failed job's record is lost |
| **join only a job younger than half its delay; 40001 if it starts all the same** | only blocks longer than 0.5 s can conflict; two equal jobs can be pending |

Only IDs that appear in the result are fixed, so a trigger's jobs still coalesce on the master. With the fourth option, twelve connections on six nodes ran 1,919 such blocks on three keys
with no error, and all 51 IDs ended as `committed`.
