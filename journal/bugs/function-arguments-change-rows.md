# Inlining changed the rows of a function's caller, and its scale

- Found by: independent testers of queries and of applications (a model).
- Symptom: `f(unnest(a))` gave a row for an empty array and 21000 for two elements. `f(sum(x))` did not group if `f` ignores its parameter. `SETOF table` lost `NUMERIC(10,2)`.
- Cause: The arguments moved into a subquery or vanished, and all type modifiers were dropped.
- Fix: A set-returning argument moves to `FROM` before the call is inlined. An unused aggregate stays in a condition that always holds. A table's row keeps the modifiers of its types other than text.
- Cost: None.
- Test: `tests/drivers/test_generated_functions.py`, which runs generated queries also as function bodies.
