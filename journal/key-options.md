# Deferrable unique keys and NULLS NOT DISTINCT

SQLite checks a unique key for each row, and takes NULLs for distinct.

| Option | Result |
| --- | --- |
| Accept `DEFERRABLE`, and check at once | Rejected. Swapping two positions, which is why applications declare it, would get 23505. |
| An index on `ifnull(a, …)` for `NULLS NOT DISTINCT` | Rejected. `ON CONFLICT (a)` would not find it. |
| Triggers that record duplicates | Rejected. A trigger changes the order of foreign keys, and every `ALTER TABLE` would have to keep it. |
| [A patch](../patches/sqlite/unique-key-options.patch) that gives `NULLS FIRST` and `NULLS LAST` in a key these meanings | Chosen. The key stays a constraint in the table's text, so renames, rebuilds and the catalog work unchanged. |

A deferrable key's index is not unique, so the planner assumes nothing while duplicates exist. A write that finds its key there reports it, and only reported keys are looked up later.
A report is only a reason to look, so `ROLLBACK TO` need not undo it. But it can bring back a duplicate that a check has seen corrected, so the reports of a deferred key stay until the commit.
