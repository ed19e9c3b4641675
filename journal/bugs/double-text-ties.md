# Some large doubles had another text than in PostgreSQL

- Found by: the differential tester, seed 6000.
- Symptom: `'9007199254740993'::float8 * 7` gave 6.305039478318694e+16, and PostgreSQL 6.3050394783186944e+16. Both parse to the same double, but casts to text differed.
- Cause: `std::to_chars` may choose a decimal that lies exactly halfway to the next double, since parsing rounds to even. PostgreSQL never does. That needs a magnitude of 2⁵³ or more.
- Fix: Such a text gets more digits.
- Cost: None below 1e15. An independent tester of the fixes (a model) showed that a crashed log of 2843095 with such a conversion is refused, so the upgrade needs a clean stop.
- Test: `test_large_doubles_have_the_same_text`; 384 of its 15,208 values differed.
