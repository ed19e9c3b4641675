# Renaming a table called json_tree crashed the master

**Found by** an independent tester of writes (a model).

**Symptom.** `ALTER TABLE json_tree RENAME TO documents` gave a segmentation fault. `RENAME TO quorate_jobs` hid the job list, a table
`pragma_foreign_key_list` broke `DROP TABLE`, and a table `json_each` broke `= ANY`.

**Cause.** `ADD COLUMN` was recognized by the table having more columns afterwards. After the rename, the old name found SQLite's built-in table, which has more
columns and no row in `sqlite_schema`. SQLite's authorizer, which reserved `quorate_jobs`, is not told the new name of a rename.

**Fix.** The checks of an added column run only if the table is still in the schema under its name. The resolver refuses, in `CREATE` and `RENAME TO`, the names
of built-in tables that Quorate depends on. `json_tree` is not one of them. A table that already has such a name can be renamed.

**Cost.** Ten reserved names, and one more scan of the schema for each `ALTER TABLE`.

**Tests.** `InternalNamesTest.RenamesATableThatHidesABuiltInOne` and `RefusesToHideBuiltInTables`.
