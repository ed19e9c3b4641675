// The correctly rounded functions of portable_math.h. Their results do not depend on MPFR's version.
#include <mpfr.h>

#include <limits>

#include "base/math/portable_math.h"

namespace {

using Limits = std::numeric_limits<double>;

// Gives MPFR the exponent range of a double on this thread, and frees its cached constants at the end.
struct ThreadState {
  ThreadState() {
    mpfr_set_emin(Limits::min_exponent - Limits::digits + 1);
    mpfr_set_emax(Limits::max_exponent);
  }
  ThreadState(const ThreadState&) = delete;
  ~ThreadState() { mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE); }
};

class Number {
 public:
  explicit Number(double value) {
    thread_local const ThreadState state;
    mpfr_init2(value_, Limits::digits);
    mpfr_set_d(value_, value, MPFR_RNDN);
  }
  Number(const Number&) = delete;
  ~Number() { mpfr_clear(value_); }

  mpfr_ptr get() { return value_; }

 private:
  mpfr_t value_;
};

template <typename Function, typename... Doubles>
double evaluate_function(Function function, Doubles... arguments) {
  Number result(0);
  const int rounding_direction = function(result.get(), Number(arguments).get()..., MPFR_RNDN);
  mpfr_subnormalize(result.get(), rounding_direction, MPFR_RNDN);
  return mpfr_get_d(result.get(), MPFR_RNDN);
}

}  // namespace

double quorate_cbrt(double x) {
  return evaluate_function(mpfr_cbrt, x);
}

double quorate_exp(double x) {
  return evaluate_function(mpfr_exp, x);
}

double quorate_log(double x) {
  return evaluate_function(mpfr_log, x);
}

double quorate_log2(double x) {
  return evaluate_function(mpfr_log2, x);
}

double quorate_sin(double x) {
  return evaluate_function(mpfr_sin, x);
}

double quorate_cos(double x) {
  return evaluate_function(mpfr_cos, x);
}

double quorate_tan(double x) {
  return evaluate_function(mpfr_tan, x);
}

double quorate_asin(double x) {
  return evaluate_function(mpfr_asin, x);
}

double quorate_acos(double x) {
  return evaluate_function(mpfr_acos, x);
}

double quorate_atan(double x) {
  return evaluate_function(mpfr_atan, x);
}

double quorate_atan2(double y, double x) {
  return evaluate_function(mpfr_atan2, y, x);
}

double quorate_pow(double base, double exponent) {
  return evaluate_function(mpfr_pow, base, exponent);
}
