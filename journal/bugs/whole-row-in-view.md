# A whole row in a view kept its fields

`CREATE VIEW v AS SELECT to_jsonb(t) FROM t` went on returning the old fields after `ADD COLUMN`, and the old names after `RENAME COLUMN`. So did a trigger's `to_jsonb(NEW)`.
In PostgreSQL a `*` is fixed at creation, but a row value is not. The translation lists the fields of both.

Such views and triggers are now translated again from their source. A view that also has a `*` of the table, or names a renamed column, needs the table fixed and current at once. That change gives 2BP01.
