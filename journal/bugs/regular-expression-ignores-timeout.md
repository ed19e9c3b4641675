# One match of a regular expression ignored `statement_timeout`

- Found by: an independent tester of limits (a model).
- Symptom: A match kept its thread for a time proportional to the text's size times the pattern's.
- Cause: RE2 cannot be interrupted.
- Fix: The first attempt refused a product above 250,000,000. An independent tester of the fixes (a model) showed that this refused ordinary matches, such as 200 alternatives on 100 KB. Such a match now uses an `RE2::Set`, which never leaves the automaton, and checks for interrupts whenever its state cache is reset. Five patterns that defeat RE2's automaton took 1.5 to 4.1 s near the limit, on a loaded machine, and the tester's 7.7 s. RE2's hook for a failed automaton was rejected: it depends on a shared cache, so nodes would differ.
- Third fix: Smaller matches still ran to their end. Above 25,000,000 bytes times instructions, a match now starts on the cached program, with the same checks, and RE2's hook for a failed automaton moves it to a set that is sized to fit. Both give the same answer, so the shared cache does not matter. With a timeout of 100 ms, `a.{250}z` on 900 KB ended after 0.12 s instead of 1.1 s.
  The measurements also showed that RE2's compiler is quadratic in the optional operands with one successor: 46 s for `a{0,255}|b{0,255}|` 300 times. Their number now has a limit.
- Fourth fix: A developer (a model) timed 95 large patterns. Compilation took 3.5 s for `ab|a|ba|b|` 25,000 times, and 4.8 s for 60,000 nested groups. The translation now encloses every 500 operators in a capturing group, which gives them a successor of their own and keeps RE2 from merging them. No pattern then took over 0.5 s, except 1.2 s to translate 25,000 case-insensitive ranges, and the translation now checks for interrupts. RE2's compiler itself still has no hook. No test asserts these times.
- Fifth fix: An independent tester of limits (a model) showed that a bracket expression counted as one step, however long. Each of its items now counts.
- Sixth fix: With 35,000 alternatives, states are small but slow to compute, so the first reset of the cache came after 5.8 s. RE2 has no other hook. A first attempt only refused long texts above 5,000 alternatives, and accepted matches still took 3.3 s to stop.
  Above 2,500 alternatives and 50,000,000 bytes times alternatives, the largest group is now matched in parts of 1,250. A group under a quantifier cannot be split, so that match gets 54000, except in the log of an earlier release.
  With a timeout of 100 ms on a loaded machine, eight matches with 2,500 to 35,000 alternatives ended within 0.6 s instead of 3.8 s. Parts that do not all fit the cache are compiled again for each long text.
- Cost: A match that defeats the automaton is slower (6.0 s instead of 1.2 s in that example), compiles its pattern again, and needs 24 MiB of working memory, or 192 bytes for each instruction.
- Test: `tests/cluster/test_interrupts.py` and `src/dialect/functions/regular_expression_test.cc`.
- Regression of the sixth fix: An independent tester of the fixes (a model) got 54000 for a group with `?` or `{1}`. Those do not repeat it, so it is split too (`test_many_optional_alternatives_match_a_long_text`).
