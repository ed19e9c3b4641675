# `export` succeeded after a read error

- Found by: an independent tester of the operator's tools (a model).
- Symptom: After one EIO, 16 of 48 exports exited with 0 but lacked a view's rows, a generated column, keys or an index.
- Cause: SQLite reports EIO as corruption, which took the fallback for definitions that SQLite cannot evaluate.
- Fix: Corruption also marks the object as damaged, so `export` names it and exits with 1.
- Second fix: The tester's script still failed at one position. The reverse scan of a `WITHOUT ROWID` table repeated rows, and the insert threw before the table was marked. The scan now reports damage at once.
- Test: `test_read_error_gives_the_complete_file_or_a_failure`.
