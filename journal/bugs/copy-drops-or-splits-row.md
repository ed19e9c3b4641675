# `COPY` dropped or split a row

- Found by: an independent tester of writes (a model).
- Symptom: In one-column CSV, a last value `\.` was dropped and a lone CR split a value. Text format stored `a\.b` as `a.b`.
- Cause: The reader took `\.` for the terminator everywhere, and each CR for the end of a line.
- Fix: In one-column CSV `\.` is a value, as in PostgreSQL 18; psql's own terminator is removed first. One-column data that mixes CR with LF, and `\.` inside a text line, give 22P04.
- Cost: None.
- Test: `NeitherDropsNorSplitsAValueOfOneColumn` in `src/dialect/types/copy_format_test.cc`.
