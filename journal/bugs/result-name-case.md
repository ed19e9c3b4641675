# Result columns keep the case of unquoted names

- **Found by:** an independent tester of drivers (a model).
- **Symptom:** after `CREATE TABLE Customers (CustomerID …)`, `SELECT customerid` returns a column `CustomerID`, where PostgreSQL returns `customerid`.
- **Cause:** identifiers ignore case, which is one of the six deliberate differences. 279b3df documented that they are "reported as declared", and 2843095's manual had lost those words.
- **Fix that was undone:** fa81c1b folded unquoted names. A program that followed 279b3df's manual, and read `row.CustomerID`, would then have got nothing, without an error.
  A tester of the fix (a model) also found it incomplete: an earlier view folded its aliases, but not its columns. The manual has the words again.
- **Relative:** the catalog does fold such names, so a crashed log of 2843095 did not replay if a block had read them there. It now keeps their case during that replay.
- **Tests:** `test_names_are_reported_as_declared`, `test_block_that_read_names_from_the_catalog_replays`.
