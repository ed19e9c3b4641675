# An inlined function's parameters behaved like columns

- Found by: independent testers of queries and of applications (a model).
- Symptom: A function that is named like a table of its body returned all customers' rows. `sum(parameter)` read one row, `LIMIT parameter` failed at each call, an unused parameter lost the body's order, a parameter named `zone` replaced that keyword, and `RETURN $1` gave 42P02.
- Cause: The arguments were an ordinary subquery under the function's name. In a single expression, parameters were found by their tokens.
- Fix: The subquery has a reserved alias, by which the resolver and `aggregate-of-argument.patch` treat its columns as constants that tables and columns hide. `limit-reads-outer-row.patch` lets `LIMIT` read them. The parser finds the references in an expression. A frame offset gives 0A000 at creation. The upgrade translates the stored views and triggers again that have such a function, grouping sets or `DISTINCT ON` (`tests/upgrade/test_lowered_definitions.py`).
- Cost: None.
- Test: `tests/drivers/test_generated_functions.py`, which runs generated queries also as function bodies.
