# `import` accepted a node's file, failing defaults, and reordered triggers

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the import of `database.sqlite`, `SERIAL` values repeated. A `TIMESTAMP DEFAULT (strftime('%s', 'now'))` failed every insert. A
generated integer could change by 1, and a trigger over a re-created view fired last.

**Cause.** The counters are not in that file. Defaults were never evaluated, integers were compared with a double's tolerance, and a trigger was
retried until its views existed.

**Fix.** Translated definitions are refused, each default is evaluated in the file and assigned to its type, integers must be equal, and triggers are
created after all views.

**Test.** tests/backup/test_imported_keys.py.
