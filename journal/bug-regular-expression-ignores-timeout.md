# One match of a regular expression ignored `statement_timeout`

- Found by: an independent tester of limits (a model).
- Symptom: A match kept its thread for a time proportional to the text's size times the pattern's.
- Cause: RE2 cannot be interrupted.
- Fix: That product is limited to 250,000,000, and a long match is followed by a check for interrupts. Five patterns that defeat RE2's automaton took 1.5 to 4.1 s near the limit, on a loaded machine. RE2's hook for a failed automaton was rejected: it depends on a shared cache, so nodes would differ.
- Cost: A match that would have been fast is refused too, such as one of 10 MB with a pattern of 26 characters.
- Test: `tests/cluster/test_interrupts.py`.
