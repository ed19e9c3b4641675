# `power`, `exp`, `ln`, `log` and `sqrt` of a `NUMERIC` lost digits after the 80th

Fixed. e1da65a has it.

- Symptom: `power(7::numeric, 100) % 1000` gave 0 instead of 1.
- Cause: The functions computed with a fixed 100 digits, although a result can have 3,000.
- Options: An exact integer power would have fixed only the reported case. Boost's decimal type with 3,200 digits computes logarithms by a plain series
  that cannot be interrupted. MPFR was already a dependency, takes its precision at run time, and rounds correctly, so every host gets the same digits.
- Fix: MPFR, with the result's digits plus 60. The result is printed with 30 digits beyond its scale and then rounded, so that a tie such as `0.5 ^ 17` rounds away from zero.
- Test: `tests/drivers/agreement/money.sql`.
