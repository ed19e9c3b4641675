# An exact NUMERIC equalled the text of another number

- Found by: an independent tester of the fixes (a model).
- Symptom: `DELETE FROM cards WHERE number IN (SELECT value FROM json_each('["89014103211118510729"]'))` deleted the `NUMERIC(20)` keys that end in 720, 721 and 722. No release did that. On 2843095 too, one untyped item made a whole `IN` list inexact.
- Cause: A comparison with an untyped value converted the `NUMERIC` to a double. The [fix for converted columns](earlier-definitions.md) gave it SQLite's numeric affinity, which rounds the text to a double too.
- Fix: `quorate_untyped_key` converts each operand of such a comparison to the exact form, and the `NUMERIC` collation compares them. Other text and blobs still sort after all numbers.
- Relative: The affinity also applied to the replay of an earlier release's log, where a `DELETE` could then remove rows that it had kept. A replay now compares as 2843095 did.
- Cost: An untyped double counts as its shortest text, as in a foreign key, so it no longer equals a `NUMERIC` that merely rounds to it. SQLite reads an unquoted JSON number beyond 64 bits as a double. Text such as `'1e5000'` gives 22003. Each row parses a decimal; not measured.
- Later: [the remaining forms, and a regression of this fix](untyped-operand-rounds-numeric.md).
- Test: `ColumnComparesExactlyWithUntypedValues` and `ColumnOrdersAgainstEachStorageClass` in `src/sql/numeric_test.cc`; `EarlierEntryComparesNoExactNumericWithText` in `src/sql/executor_test.cc`.
