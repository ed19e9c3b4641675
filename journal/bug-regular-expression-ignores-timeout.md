# One match of a regular expression ignored `statement_timeout`

- Found by: an independent tester of limits (a model).
- Symptom: A match kept its thread for a time proportional to the text's size times the pattern's.
- Cause: RE2 cannot be interrupted.
- Fix: The first attempt refused a product above 250,000,000. An independent tester of the fixes (a model) showed that this refused ordinary matches, such as 200 alternatives on 100 KB. Such a match now uses an `RE2::Set`, which never leaves the automaton, and checks for interrupts whenever its state cache is reset. Five patterns that defeat RE2's automaton took 1.5 to 4.1 s near the limit, on a loaded machine, and the tester's 7.7 s. RE2's hook for a failed automaton was rejected: it depends on a shared cache, so nodes would differ.
- Cost: Past that product, the pattern is compiled for each match, and refused if the automaton does not fit. A smaller match still runs to its end.
- Test: `tests/cluster/test_interrupts.py`.
