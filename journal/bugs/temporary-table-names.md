# Names that the search path missed

`list_object_positions` finds a statement's relations by tokens. Both the search path and the permission to change a temporary table rest on that list.

| Statement | What happened | Fix |
| --- | --- | --- |
| `DROP TABLE staged, 'accounts'` | SQLite's string form of a name was not listed, so any user who may create a temporary table could drop, create or refer to a permanent one. | A string is listed wherever a relation is expected. |
| `DO $$ BEGIN DELETE FROM t; END $$` with a temporary `t` | The body is a string, so it emptied the permanent `t`. | 0A000 if a name in the body needs a schema. |
| `CREATE TABLE t (… REFERENCES t)` outside `public` | The table did not exist yet, so the key led to `public.t` or gave 42P01. | It gets the schema of the new table. |
| `DELETE … USING (a JOIN b …)` | The parentheses passed for a list of columns, so `a` was that of `public`. | Only `USING` behind a `JOIN` takes columns. |
| `search_path = public, pg_temp` | The temporary table still came first. | `pg_temp` keeps its position. |
| `nextval('s' \|\| '1')` | The first string passed for the whole name, and the sequence of `public` was used. | 0A000, like any computed name. |

Two more came from reading the code. The name of the next session's temporary schema could be predicted, and created first by another user, so it is now random.
A user with a role and a revocation could read another user's temporary copy of the revoked table, so for such a user only grants count on temporary objects.
