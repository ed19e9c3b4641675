// Aggregates that keep their input, or one value of it.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/accumulator.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/types/conversion.h"
#include "dialect/types/interval.h"

namespace quorate::sql {
namespace {

class ValueList {
 public:
  size_t get_held_bytes() const { return values_.capacity() * sizeof(Value) + content_bytes_; }

 protected:
  void add_value(const Value& value) {
    values_.push_back(value);
    content_bytes_ += count_content_bytes({&value, 1});
  }

  const std::vector<Value>& get_values() const { return values_; }

 private:
  std::vector<Value> values_;
  size_t content_bytes_ = 0;
};

class ArrayElements : public ValueList {
 public:
  void add_row(Arguments arguments) {
    add_value(arguments[0]);
    check_array_size(get_values().size());
  }

  Value compute_result() const {
    return get_values().empty() ? Value() : format_array(get_values(), Type::kUnknown);
  }
};

// The rows of a LATERAL subquery.
class PackedRows {
 public:
  void add_row(Arguments arguments) { append_packed_values(bytes_, arguments); }
  Value compute_result() const { return Blob{bytes_}; }
  size_t get_held_bytes() const { return bytes_.capacity(); }

 private:
  std::string bytes_;
};

// string_agg of BYTEA, or with `is_distinct` of texts that arrive in their order.
template <bool is_distinct>
class Concatenation {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    if (is_distinct) {
      std::string key;
      append_packed_values(key, arguments);
      const size_t key_bytes = sizeof(std::string) + key.size();
      if (!rows_.insert(std::move(key)).second) return;
      key_bytes_ += key_bytes;
    }
    if (std::exchange(has_value_, true) && !is_null(arguments[1])) bytes_ += get_bytes_argument(arguments[1]);
    check_value_size(bytes_.append(get_bytes_argument(arguments[0])).size());
  }

  Value compute_result() const { return !has_value_ ? Value() : is_distinct ? Value(bytes_) : Blob{bytes_}; }
  size_t get_held_bytes() const { return bytes_.capacity() + key_bytes_; }

 private:
  std::string bytes_;
  bool has_value_ = false;
  absl::flat_hash_set<std::string> rows_;
  size_t key_bytes_ = 0;
};

class FirstValue {
 public:
  void add_row(Arguments arguments) {
    if (is_null(value_)) value_ = arguments[0];
  }
  Value compute_result() const { return value_; }

 private:
  Value value_;
};

template <typename Operation>
class BitCombination {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    const int64_t bits = get_integer_argument(arguments[0]);
    bits_ = bits_ ? Operation()(*bits_, bits) : bits;
  }

  Value compute_result() const { return bits_ ? *bits_ : Value(); }

 private:
  std::optional<int64_t> bits_;
};

// Takes sorted values, a fraction or an array of them, and the OID of the array type of the values.
template <bool is_continuous>
class Percentile : public ValueList {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    if (get_values().empty()) fractions_ = arguments[1];
    if (fractions_ != arguments[1])
      throw SqlException(sqlstate::kGroupingError,
                         "the fraction of a percentile must be the same for all rows of a group");
    add_value(arguments[0]);
  }

  Value compute_result() {
    if (get_values().empty()) return {};
    if (!std::holds_alternative<std::string>(fractions_)) return find_percentile(fractions_);
    std::vector<Value> results = get_array_argument(fractions_, Type::kFloat8);
    for (Value& result : results) result = find_percentile(result);
    return format_array(results, Type::kUnknown);
  }

 private:
  Value find_percentile(Value fraction_argument) const {
    if (is_null(fraction_argument)) return {};
    const double fraction = get_float_argument(fraction_argument);
    if (fraction < 0 || fraction > 1)
      throw SqlException(sqlstate::kNumericValueOutOfRange,
                         fmt::format("percentile value {} is not between 0 and 1", fraction));
    const std::vector<Value>& values = get_values();
    const auto count = static_cast<double>(values.size());
    if (!is_continuous) return values[static_cast<size_t>(std::max(std::ceil(fraction * count), 1.0)) - 1];
    const double position = fraction * (count - 1);
    Value lower = values[static_cast<size_t>(position)];
    Value upper = values[static_cast<size_t>(std::ceil(position))];
    const double weight = position - std::floor(position);
    if (weight == 0) return lower;
    if (!std::holds_alternative<std::string>(lower)) {
      const double first = get_float_argument(lower);
      return make_float_value(add_floats(first, weight * (get_float_argument(upper) - first)));
    }
    const Interval first = parse_interval(get_text_argument(lower));
    return format_interval((parse_interval(get_text_argument(upper)) - first) * weight + first);
  }

  Value fractions_;
};

// Takes sorted values, and the OID of their array type.
class MostFrequentValue {
 public:
  void add_row(Arguments arguments) {
    if (is_null(arguments[0])) return;
    if (compare_values(current_, arguments[0],
                       get_element_type(static_cast<Type>(get_integer_argument(arguments[1])))) != 0) {
      current_ = arguments[0];
      current_count_ = 0;
    }
    if (++current_count_ <= best_count_) return;
    best_count_ = current_count_;
    best_ = current_;
  }

  Value compute_result() const { return best_; }

 private:
  Value current_;
  Value best_;
  int64_t current_count_ = 0;
  int64_t best_count_ = 0;
};

}  // namespace

void add_collecting_aggregates(std::vector<AggregateFunction>& functions) {
  add_aggregate<ArrayElements>(functions, "quorate_array_agg", 1);
  add_aggregate<PackedRows>(functions, "quorate_pack_rows", -1);
  add_aggregate<Concatenation<false>>(functions, "quorate_bytea_agg", 2);
  add_aggregate<Concatenation<true>>(functions, "quorate_ordered_distinct_string_agg", 2);
  add_aggregate<FirstValue>(functions, "quorate_any_value", 1);
  add_aggregate<BitCombination<std::bit_and<>>>(functions, "quorate_bit_and", 1);
  add_aggregate<BitCombination<std::bit_or<>>>(functions, "quorate_bit_or", 1);
  add_aggregate<BitCombination<std::bit_xor<>>>(functions, "quorate_bit_xor", 1);
  add_aggregate<Percentile<true>>(functions, "quorate_percentile_cont", 2);
  add_aggregate<Percentile<false>>(functions, "quorate_percentile_disc", 2);
  add_aggregate<MostFrequentValue>(functions, "quorate_mode", 2);
}

}  // namespace quorate::sql
