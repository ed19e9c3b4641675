# `export` omitted an intact page between damaged ones

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With leaf pages 30, 31 and 33 damaged, the 34 rows of page 32 were missing.

**Cause.** An exponential search for the next readable rowid stepped over the page.

**Fix.** The scan reads the keys of the table's interior pages, and continues right after the damaged page's range.

**Test.** `test_export_has_every_intact_page_between_damaged_ones` in tests/backup/test_tool_faults.py.
