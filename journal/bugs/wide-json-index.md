# A JSON index beyond 32 bits gave NULL

- Found by: the differential tester, in seeds 4004 and 5001.
- Symptom: `j -> '-9223372036854775808' + 0` gave NULL, where PostgreSQL gives 22003.
- Cause: An `INTEGER` holds 64 bits, and the operators took any such index. PostgreSQL has them only for 32 bits.
- Fix: The translation checks the range of an index that is not a small constant.
- Relative: In seed 5025, `substring(s, $1::integer, NULL)` took such a parameter. Parameters and constants are now checked for every function that takes a 32-bit position or count (`text.sql`).
- Cost: An index of 2843095 on such an expression no longer matches it.
- Test: `tests/drivers/agreement/json.sql`.
