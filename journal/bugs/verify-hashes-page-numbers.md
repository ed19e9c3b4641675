# `verify` named equal nodes as different during a large COPY

- Found by: an independent tester of the operator's tools (a model).
- Symptom: After an upgrade from 0.3.0, while the nodes had their own page layouts, `verify` reported "differs in table quorate_internal_load_…".
- Cause: It hashed the rows of the internal tables of loads and garbage, which hold page numbers.
- Fix: It leaves out those rows. Nodes with one layout still compare them, as pages.
- Test: `test_verify_ignores_the_page_numbers_of_a_pending_load`. Two of the three fixtures that were tried for it passed without the fix, because their nodes chose equal page numbers.
