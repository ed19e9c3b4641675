# Result columns kept the case of unquoted names

- **Found by:** an independent tester of drivers (a model).
- **Symptom:** after `CREATE TABLE Customers (CustomerID …)`, `SELECT customerid` returned a column `CustomerID`, which drivers that key rows by name missed.
- **Cause:** SQLite keeps a name as declared, and resolution kept an alias as written.
- **Fix:** resolution folds the unquoted names of columns, aliases and column lists. A quoted reference to such a column, which PostgreSQL would refuse,
  keeps its own spelling. An earlier release's log keeps the earlier names, which its digests cover, and its recorded results still match a new description.
- **Second fix:** an independent tester of the fixes (a model) found that the same word in quotes elsewhere in a table kept a column's case. Only its declaration counts now.
- **Cost:** 279b3df documented that names are reported as declared, so a program that relies on that must quote them. The changelog has the step.
- **Test:** `tests/drivers/test_result_columns.py`.
