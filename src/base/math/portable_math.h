// The elementary functions of SQL. Unlike libm's, which vary in the last bit with its version and the CPU,
// their results are equal on every host. Special values follow C, but errno is not set.
#pragma once

// SQLite calls these in place of libm's: see cmake/sqlite.cmake.
extern "C" {

// Correctly rounded.
double quorate_cbrt(double x);
double quorate_exp(double x);
double quorate_log(double x);
double quorate_log2(double x);
double quorate_pow(double base, double exponent);
double quorate_sin(double x);
double quorate_cos(double x);
double quorate_tan(double x);
double quorate_asin(double x);
double quorate_acos(double x);
double quorate_atan(double x);
double quorate_atan2(double y, double x);

// Computed by fdlibm's formulas, as in glibc 2.36, and so in PostgreSQL on Debian 12. The correctly rounded
// result differs from that for up to a quarter of the arguments.
double quorate_log10(double x);
double quorate_sinh(double x);
double quorate_cosh(double x);
double quorate_tanh(double x);
double quorate_asinh(double x);
double quorate_acosh(double x);
double quorate_atanh(double x);
}
