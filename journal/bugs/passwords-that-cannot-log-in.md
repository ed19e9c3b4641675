# Some passwords could never log in

- Found by: an independent review of assumptions about libraries (a model).
- Symptom: `a` followed by U+0341, or a Hebrew password with `™`, gave 28P01 through libpq.
- Cause: ICU's SASLprep follows the RFC, and tests the normalized password for prohibited and bidirectional characters. PostgreSQL tests it before the normalization.
- Fix: `sasl_prep.cc` takes PostgreSQL's steps, with ICU's character sets. A one-off comparison with `pg_saslprep` of PostgreSQL 18, for every code point in five contexts, showed 13 ranges whose direction has changed since Unicode 3.2. With those listed, it shows no difference.
- Cost: Such a password that an earlier release stored must be set again.
- Test: `test_password_is_normalized_as_in_libpq`.
