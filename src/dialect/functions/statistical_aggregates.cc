// Variances, regressions, and the sums of intervals.
#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/accumulator.h"
#include "dialect/types/decimal.h"
#include "dialect/types/decimal_math.h"
#include "dialect/types/interval.h"

namespace quorate::sql {
namespace {

template <bool is_sample, bool takes_root>
class NumericVariance {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    ++count_;
    is_finite_ &= !find_non_finite(arguments[0]);
    if (!is_finite_) return;
    const Decimal term = Decimal::convert_from_value(arguments[0]);
    sum_ = sum_ + term;
    square_sum_ = square_sum_ + term * term;
  }

  Value compute_result() const {
    constexpr int kGuardDigits = 20;
    if (count_ < (is_sample ? 2 : 1)) return {};
    if (!is_finite_) return kNanText;
    const Decimal dividend = Decimal(count_) * square_sum_ - sum_ * sum_;
    if (dividend.is_zero()) return "0";
    const Decimal variance = dividend / (Decimal(count_) * Decimal(is_sample ? count_ - 1 : count_));
    const int scale = variance.get_scale();
    return (takes_root
                ? compute_square_root(variance.round_to_scale(scale + kGuardDigits)).round_to_scale(scale)
                : variance)
        .format_text();
  }

 private:
  int64_t count_ = 0;
  Decimal sum_;
  Decimal square_sum_;
  bool is_finite_ = true;
};

// The sums of Youngs and Cramer: `xx`, `yy` and `xy` are those of the products of deviations from the means.
struct Moments {
  double count = 0;
  double x = 0;
  double y = 0;
  double xx = 0;
  double yy = 0;
  double xy = 0;
};

using Statistic = std::optional<double> (*)(const Moments&);

// Takes x, or y and x.
template <Statistic statistic>
class FloatStatistic {
 public:
  void add_row(Arguments arguments) {
    if (std::ranges::any_of(arguments, is_null)) return;
    const double x = get_float_or_nan_argument(arguments.back());
    const double y = get_float_or_nan_argument(arguments.front());
    const double earlier_count = sums_.count++;
    sums_.x = add_floats(sums_.x, x);
    sums_.y = add_floats(sums_.y, y);
    const double x_deviation = x * sums_.count - sums_.x;
    const double y_deviation = y * sums_.count - sums_.y;
    if (earlier_count > 0) {
      // The order of the operations decides the last bit, and is PostgreSQL's.
      const double scale = 1 / (sums_.count * earlier_count);
      sums_.xx += arguments.size() == 1 ? x_deviation * x_deviation / (sums_.count * earlier_count)
                                        : x_deviation * x_deviation * scale;
      sums_.yy += y_deviation * y_deviation * scale;
      sums_.xy += x_deviation * y_deviation * scale;
    }
    if (std::isfinite(sums_.x) && std::isfinite(sums_.y) &&
        !std::isfinite(x_deviation + y_deviation + sums_.xx + sums_.yy))
      throw SqlException(sqlstate::kNumericValueOutOfRange, "value out of range: overflow");
    if (!std::isfinite(x)) sums_.xx = sums_.xy = NAN;
    if (!std::isfinite(y)) sums_.yy = sums_.xy = NAN;
  }

  Value compute_result() const {
    const std::optional<double> result = sums_.count == 0 ? std::nullopt : statistic(sums_);
    return result ? make_float_value(*result) : Value();
  }

 private:
  Moments sums_;
};

template <double Moments::* sum>
std::optional<double> get_sum(const Moments& sums) {
  return sums.*sum;
}

template <double Moments::* sum, bool is_sample, bool takes_root = false>
std::optional<double> compute_mean(const Moments& sums) {
  if (is_sample && sums.count < 2) return std::nullopt;
  const double mean = sums.*sum / (is_sample ? sums.count - 1 : sums.count);
  return takes_root ? std::sqrt(mean) : mean;
}

std::optional<double> compute_correlation(const Moments& sums) {
  return sums.xx == 0 || sums.yy == 0 ? std::nullopt : std::optional(sums.xy / std::sqrt(sums.xx * sums.yy));
}

std::optional<double> compute_determination(const Moments& sums) {
  return sums.xx == 0 ? std::nullopt
                      : std::optional(sums.yy == 0 ? 1 : sums.xy * sums.xy / (sums.xx * sums.yy));
}

std::optional<double> compute_slope(const Moments& sums) {
  return sums.xx == 0 ? std::nullopt : std::optional(sums.xy / sums.xx);
}

std::optional<double> compute_intercept(const Moments& sums) {
  return sums.xx == 0 ? std::nullopt : std::optional((sums.y - sums.x * sums.xy / sums.xx) / sums.count);
}

class PairCount {
 public:
  void add_row(Arguments arguments) { count_ += std::ranges::none_of(arguments, is_null) ? 1 : 0; }
  Value compute_result() const { return count_; }

 private:
  int64_t count_ = 0;
};

template <bool is_average>
class IntervalSum {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    sum_ = sum_ + parse_interval(get_text_argument(arguments[0]));
    ++count_;
  }

  Value compute_result() const {
    return count_ == 0 ? Value() : format_interval(is_average ? sum_ / static_cast<double>(count_) : sum_);
  }

 private:
  Interval sum_;
  int64_t count_ = 0;
};

template <bool is_sample, bool takes_root>
void add_variance(std::vector<AggregateFunction>& functions, const std::string& name) {
  add_aggregate<NumericVariance<is_sample, takes_root>>(functions, "quorate_numeric_" + name, 1);
  add_aggregate<FloatStatistic<compute_mean<&Moments::xx, is_sample, takes_root>>>(
      functions, "quorate_float_" + name, 1);
}

template <Statistic statistic>
void add_regression(std::vector<AggregateFunction>& functions, const std::string& name) {
  add_aggregate<FloatStatistic<statistic>>(functions, "quorate_" + name, 2);
}

}  // namespace

void add_statistical_aggregates(std::vector<AggregateFunction>& functions) {
  add_variance<true, false>(functions, "var_samp");
  add_variance<false, false>(functions, "var_pop");
  add_variance<true, true>(functions, "stddev_samp");
  add_variance<false, true>(functions, "stddev_pop");
  add_regression<compute_mean<&Moments::xy, true>>(functions, "covar_samp");
  add_regression<compute_mean<&Moments::xy, false>>(functions, "covar_pop");
  add_regression<compute_correlation>(functions, "corr");
  add_regression<compute_mean<&Moments::x, false>>(functions, "regr_avgx");
  add_regression<compute_mean<&Moments::y, false>>(functions, "regr_avgy");
  add_regression<get_sum<&Moments::xx>>(functions, "regr_sxx");
  add_regression<get_sum<&Moments::yy>>(functions, "regr_syy");
  add_regression<get_sum<&Moments::xy>>(functions, "regr_sxy");
  add_regression<compute_determination>(functions, "regr_r2");
  add_regression<compute_slope>(functions, "regr_slope");
  add_regression<compute_intercept>(functions, "regr_intercept");
  add_aggregate<PairCount>(functions, "quorate_regr_count", 2);
  add_aggregate<IntervalSum<false>>(functions, "quorate_interval_sum", 1);
  add_aggregate<IntervalSum<true>>(functions, "quorate_interval_avg", 1);
}

}  // namespace quorate::sql
