# Results depended on the host's libm, ICU and RE2

- Found by: an independent tester of the log's re-execution (a model).
- Symptom: glibc selects `exp` and its relatives by CPU, and the variants differ in the last bit. A rolling move to other hosts cut
  writes to one a second, and ended with a log entry that no node could execute.
- Cause: SQL functions called the host's shared libraries.
- Fix: MPFR rounds `exp`, the logarithms, `pow` and the trigonometric functions correctly, which defines their results. SQLite's own
  functions are redirected to the same code. ICU and RE2 are linked statically.
- Rejected: correct rounding for `log10` and the hyperbolic functions. It differed from PostgreSQL on Debian 12 for 2% to 26% of
  50,000 random arguments, so these follow glibc's formulas. Logging libm's results would not cover indexes or virtual columns.
- Cost: most calls take 1 to 3 µs. The last bit differs from that of glibc 2.36 with FMA for 0.002% to 0.23% of the arguments, depending on
  the function, so such a command in an earlier release's log does not replay. ICU's data adds 31 MB to the program.
- Test: `tests/cluster/test_host_libraries.py`, `src/base/math/portable_math_test.cc`.
