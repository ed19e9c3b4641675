#include "dialect/functions/aggregates.h"

#include <boost/container/deque.hpp>
#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <numeric>
#include <set>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/numeric_formula.h"
#include "dialect/functions/text.h"
#include "dialect/memory_size.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

enum class Statistic { kSum, kAverage };

// An optional second argument is the scale of a term that is in the stored form. With `takes_formula`, the
// arguments are those of evaluate_formula instead.
template <Statistic statistic, bool has_stored_result = false, bool takes_formula = false>
class NumericSum final : public Aggregate {
 public:
  void add_row(Arguments arguments) override { accumulate_term(arguments, 1); }
  void remove_row(Arguments arguments) override { accumulate_term(arguments, -1); }

  Value compute_result() override {
    if (positive_count_ != 0 || negative_count_ != 0)
      return format_non_finite(negative_count_ == 0 ? HUGE_VAL : positive_count_ == 0 ? -HUGE_VAL : NAN);
    if (row_count_ == 0) return {};
    Decimal result = total_.round_to_scale(row_counts_by_scale_.rbegin()->first);
    if (statistic == Statistic::kAverage) result = result / Decimal(row_count_);
    return has_stored_result ? result.convert_to_value() : result.format_text();
  }

 private:
  void accumulate_term(Arguments arguments, int direction) {
    if constexpr (takes_formula) {
      std::visit([&](const auto& term) { add_term(term, 0, direction); }, evaluate_formula(arguments));
    } else if (!is_null(arguments[0])) {
      add_term(arguments[0], arguments.size() > 1 ? static_cast<int>(get_integer_argument(arguments[1])) : 0,
               direction);
    }
  }

  void add_term(const Value& term, int min_scale, int direction) {
    if (is_null(term)) return;
    const std::optional<double> real = find_non_finite(term);
    if (!real) return add_term(Decimal::convert_from_value(term), min_scale, direction);
    if (*real != -HUGE_VAL) positive_count_ += direction;
    if (*real != HUGE_VAL) negative_count_ += direction;
  }

  void add_term(const Decimal& term, int min_scale, int direction) {
    const int scale = std::max(term.get_scale(), min_scale);
    if (direction > 0) {
      total_ += term;
    } else {
      total_ += -term;
    }
    row_count_ += direction;
    int64_t& scale_row_count = row_counts_by_scale_[scale];
    scale_row_count += direction;
    if (scale_row_count == 0) row_counts_by_scale_.erase(scale);
  }

  Decimal total_;
  // Of the infinite terms. NaN counts in both.
  int64_t positive_count_ = 0;
  int64_t negative_count_ = 0;
  int64_t row_count_ = 0;
  // The sum has the largest scale that is still in the frame.
  boost::container::small_flat_map<int, int64_t, 1> row_counts_by_scale_;
};

double add_float4s(double left, double right) {
  return round_to_float4(add_floats(left, right));
}

// A subtraction would not undo the rounding of an addition, so a frame is summed again after it has lost
// rows.
template <Statistic statistic, bool keeps_frame, double (*add_terms)(double, double) = add_floats>
class FloatSum final : public Aggregate {
 public:
  void add_row(Arguments arguments) override {
    if (std::holds_alternative<Null>(arguments[0])) return;
    const double term = get_float_or_nan_argument(arguments[0]);
    if (total_) total_ = add_terms(*total_, term);
    ++row_count_;
    if (keeps_frame) frame_.push_back(term);
  }

  void remove_row(Arguments arguments) override {
    if (std::holds_alternative<Null>(arguments[0]) || frame_.empty()) return;
    frame_.pop_front();
    --row_count_;
    total_.reset();
  }

  Value compute_result() override {
    if (row_count_ == 0) return {};
    if (!total_) total_ = std::accumulate(frame_.begin(), frame_.end(), kEmptyTotal, add_terms);
    return make_float_value(statistic == Statistic::kAverage ? *total_ / static_cast<double>(row_count_)
                                                             : *total_);
  }

  size_t get_held_bytes() const override { return frame_.size() * sizeof(double); }

 private:
  // The sum of -0 alone is -0, and its average is 0.
  static constexpr double kEmptyTotal = statistic == Statistic::kSum ? -0.0 : 0.0;

  std::optional<double> total_ = kEmptyTotal;
  int64_t row_count_ = 0;
  boost::container::deque<double> frame_;  // Unlike std::deque, it allocates nothing while it is empty.
};

// As a window function, SQLite's group_concat returns a NUL character in place of an empty text.
class WindowConcatenation final : public Aggregate {
 public:
  void add_row(Arguments arguments) override {
    if (std::holds_alternative<Null>(arguments[0])) return;
    if (arguments.size() == 1) text_ += ',';
    if (arguments.size() == 2 && !std::holds_alternative<Null>(arguments[1]))
      text_ += get_text_argument(arguments[1]);
    value_offsets_.push_back(removed_size_ + text_.size());
    text_ += get_text_argument(arguments[0]);
    remove_prefix();
    check_value_size(text_.size());
  }

  void remove_row(Arguments arguments) override {
    if (std::holds_alternative<Null>(arguments[0]) || value_offsets_.empty()) return;
    value_offsets_.pop_front();
    remove_prefix();
  }

  Value compute_result() override { return value_offsets_.empty() ? Value() : text_; }
  size_t get_held_bytes() const override { return text_.capacity() + value_offsets_.size() * sizeof(size_t); }

 private:
  // Removes what precedes the frame's first value.
  void remove_prefix() {
    if (value_offsets_.empty()) return;
    text_.erase(0, value_offsets_.front() - removed_size_);
    removed_size_ = value_offsets_.front();
  }

  std::string text_;
  size_t removed_size_ = 0;
  std::deque<size_t> value_offsets_;  // They count the removed bytes too.
};

// string_agg(DISTINCT value, separator). As in PostgreSQL, the distinct pairs are sorted.
class DistinctConcatenation final : public Aggregate {
 public:
  void add_row(Arguments arguments) override {
    if (std::holds_alternative<Null>(arguments[0])) return;
    const bool has_null_separator = std::holds_alternative<Null>(arguments[1]);
    Row row{get_text_argument(arguments[0]), has_null_separator,
            has_null_separator ? "" : get_text_argument(arguments[1])};
    if (rows_.insert(std::move(row)).second) held_bytes_ += kNodeBytes + count_content_bytes(arguments);
  }

  void remove_row(Arguments /*arguments*/) override {
    throw SqlException(sqlstate::kFeatureNotSupported, "DISTINCT in a window function is not supported");
  }

  Value compute_result() override {
    if (rows_.empty()) return {};
    std::string text = rows_.begin()->value;
    for (auto row = std::next(rows_.begin()); row != rows_.end(); ++row)
      check_value_size(text.append(row->separator).append(row->value).size());
    return text;
  }

  size_t get_held_bytes() const override { return held_bytes_; }

 private:
  struct Row {
    std::string value;
    bool has_null_separator;
    std::string separator;

    auto operator<=>(const Row&) const = default;
  };

  static constexpr size_t kNodeBytes = sizeof(Row) + 4 * sizeof(void*);

  std::set<Row> rows_;
  size_t held_bytes_ = 0;
};

// The value of a scalar subquery.
class SingleValue final : public Aggregate {
 public:
  void add_row(Arguments arguments) override {
    if (value_)
      throw SqlException(sqlstate::kCardinalityViolation,
                         "more than one row returned by a subquery used as an expression");
    value_ = std::move(arguments[0]);
  }
  void remove_row(Arguments /*arguments*/) override { value_.reset(); }
  Value compute_result() override { return value_.value_or(Null()); }
  size_t get_held_bytes() const override { return value_ ? count_content_bytes({&*value_, 1}) : 0; }

 private:
  std::optional<Value> value_;
};

constexpr bool kIsBounded = true;

const auto kFunctions = std::to_array<AggregateFunction>({
    {"quorate_numeric_sum", 1, create_state<NumericSum<Statistic::kSum>>, kIsBounded},
    {"quorate_numeric_sum", 2, create_state<NumericSum<Statistic::kSum>>, kIsBounded},
    {"quorate_numeric_avg", 2, create_state<NumericSum<Statistic::kAverage>>, kIsBounded},
    {"quorate_numeric_avg", 1, create_state<NumericSum<Statistic::kAverage>>, kIsBounded},
    {"quorate_numeric_sum_of_formula", -1, create_state<NumericSum<Statistic::kSum, false, true>>,
     kIsBounded},
    {"quorate_numeric_avg_of_formula", -1, create_state<NumericSum<Statistic::kAverage, false, true>>,
     kIsBounded},
    {"quorate_float_sum", 1, create_state<FloatSum<Statistic::kSum, false>>, kIsBounded},
    {"quorate_float_avg", 1, create_state<FloatSum<Statistic::kAverage, false>>, kIsBounded},
    {"quorate_float_sum_window", 1, create_state<FloatSum<Statistic::kSum, true>>},
    {"quorate_float_avg_window", 1, create_state<FloatSum<Statistic::kAverage, true>>},
    {"quorate_float4_sum", 1, create_state<FloatSum<Statistic::kSum, false, add_float4s>>, kIsBounded},
    {"quorate_float4_sum_window", 1, create_state<FloatSum<Statistic::kSum, true, add_float4s>>},
    {"group_concat_window", 1, create_state<WindowConcatenation>},
    {"group_concat_window", 2, create_state<WindowConcatenation>},
    {"quorate_distinct_string_agg", 2, create_state<DistinctConcatenation>},
    {"quorate_single", 1, create_state<SingleValue>},
    // Definitions that earlier releases stored call these.
    {"quorate_sum", 1, create_state<NumericSum<Statistic::kSum, true>>},
    {"quorate_avg", 1, create_state<NumericSum<Statistic::kAverage, true>>},
});

}  // namespace

std::span<const AggregateFunction> get_aggregate_functions() {
  static const auto kAllFunctions = [] {
    std::vector<AggregateFunction> functions(kFunctions.begin(), kFunctions.end());
    add_collecting_aggregates(functions);
    add_json_aggregates(functions);
    add_statistical_aggregates(functions);
    return functions;
  }();
  return kAllFunctions;
}

}  // namespace quorate::sql
