# The example's upload misread or refused ordinary CSV files

- Found by: a developer (a model), who loaded 62 variants of an upload, and 73 of a typed table with `COPY`.
- Symptom: With a space after each comma, the upload stored merchants with a leading space. An empty file succeeded. Semicolons, tabs and empty rows at the end were refused, the first two without naming the cause.
- Cause: The service passed the file to `COPY` with fixed options.
- Fix: It takes the delimiter from the header, drops empty rows at the end, and refuses the spaces and the empty file by name.
  `COPY` is unchanged. Its only silent differences follow PostgreSQL's rules: spaces belong to a value, and a line of delimiters is a row of NULLs.
- Cost: None.
- Test: `test_upload_accepts_what_spreadsheets_save` and `test_invalid_requests_store_nothing` in `tests/examples/test_ledger.py`.
