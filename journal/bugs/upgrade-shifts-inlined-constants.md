# The upgrade changed a time constant that a view had inlined

- Found by: an independent tester of the upgrade (a model).
- Symptom: A view with `DISTINCT ON`, created in New York's zone, called a function that compares with `'2026-01-01'`. After the upgrade it had the rows of five more hours, without a warning.
- Cause: The upgrade translates such views again. Release 0.4.0 recorded no zone for a function, and one for a view only if the view's own text has a string. So the constant was read in UTC.
- Fix: If the new translation of a view without a zone has a new string, the view is also translated in another zone. If that changes the string, the view keeps its stored translation, and a warning names it.
- Cost: Two more translations of such a view, once.
- Test: `test_time_constant_of_an_inlined_function_keeps_its_value`.
