# Testing the direct path

Every node runs the same direct path, so votes cannot find its defects. Only SQLite can. The prototype's test had a fixed schema, and caught two of six planted bugs.

## The layers

| layer | what it compares |
| --- | --- |
| `Mode::kCompare`, for each statement | SQLite repeats it on a private copy of the pages. Rows, counters, function calls and observed changes must be equal, and so must the entries of each tree. The direct path's pages must be well formed, and none may be lost. |
| `DirectDifferentialTest`, on generated schemas | Two databases get the same commands and blocks, one without the direct path. It compares results, digests, inputs and tables, runs `integrity_check`, and empties the tables to count the pages. |
| the same test's counts | A fallback for an error must come with an error, and no unexpected reason may occur. Otherwise a defect hides behind SQLite's right answer. |
| `DirectDifferentialFormatTest` | every payload size up to 5,200 bytes, and every affinity with every storage class |
| `BtreeCursorTest`, `btree_fuzzer.cc` | damaged pages cause no crash. 40,000 random inputs passed with the b-tree code under AddressSanitizer and UBSan; libFuzzer itself has not run it yet. |

Comparing whole trees for each statement would be quadratic. So the comparison walks only the pages that either path has read, and any other subtree stands for itself.

## Planted bugs

Each was switched on alone, with the default eight schemas. These were caught:

| part | bugs |
| --- | --- |
| cursors | other cursors are not saved before a write; an insert reuses the position of an erased entry; a split keeps an old saved key; an exclusive backward seek includes its key; a value on a written page is not copied |
| order | `DESC` is ignored in the fast comparison; so is a collation; an integer is compared as a double; `NULLS FIRST` is ignored; the sorter is unstable |
| pages | a replaced row keeps its overflow pages; a merged page is not freed; a divider is the next page's first rowid; a divider moves down with the wrong child; a record's header is a byte short at 58 bytes; the largest local payload is one byte too large |
| values | an integral float stays a float under a numeric affinity; a text of digits stays a text |
| statements | NULLs conflict in a unique index; a deferred foreign key is not checked; an added column has no default; `int4` is not checked; a trigger's change count, its last rowid and its registers outlive it (three bugs) |
| fallbacks and pauses | earlier pages are not restored; the digest is not rolled back; functions are called again; SQLite's cache is not revalidated; a pause loses the registers' bytes |

That is all 30. The first run caught only 23, and the misses taught this:

- With the types drawn at random, some were never indexed. Now four consecutive seeds index every type.
- Nearly every statement is direct, so SQLite seldom read a page between two direct writes. The test now adds such a query.
- No trigger had an uncorrelated subquery.
- Two bugs were in the handling of REAL affinity, which no new column has. That code is deleted, and SQLite does the work.
- Random statements reach no conversion that the translator has not already made. `DirectDifferentialFormatTest` enumerates those, and the payload sizes.
- One planted bug changed nothing: at exactly the largest local size, both formulas agree. It was turned the other way.
- After a change of the generator, unsaved cursors went unnoticed again. A scan usually stays on a page's old version, which does not change. That case has its own test now.

## What the tests missed

All planted bugs were in statements that the generator writes. These real ones were not, and other testers (models) or reading found them. Each now has a test.

| fault | cause | fix |
| --- | --- | --- |
| A window with `PARTITION BY` looped for ever, past its timeout. | Return addresses were one above SQLite's, but its code generator also loads them with `Integer`. So does a `LEFT JOIN` on an `OR`. | They are SQLite's now, and `Goto` and `Return` count towards the interrupt check. |
| A fallback after an `IN` list aborted the process. | `IfNoHope` was skipped as a mere optimization, which changed the calls of `now()`. | It is implemented. Calls that differ give XX000. |
| After one timeout, cached statements failed with XX000. | Only `sqlite3_step` cleared SQLite's interrupt flag. | `sqlite3_run_instruction` does too. |
| A statement that fell back locked no row. | The observer's restart dropped the lock probe. | It keeps it. |

The lesson of the first two: copy an opcode's meaning exactly, even where another form seems equal.

## All suites on both paths

At 7f4f34cf, the 2,351 end-to-end tests and the 51 unit test programs passed with `QUORATE_COMPARE_PATHS=1`, and no comparison aborted a process.

## All suites on both paths

At 7f4f34cf, all 51 unit test programs and 2,351 end-to-end tests passed with `QUORATE_COMPARE_PATHS=1` and four times the timeouts. No node aborted on a difference. The tests of known bugs and the one exclusive test did not run.
