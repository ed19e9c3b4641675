#include "execution/reusable_sequence_values.h"

#include "execution/attempt.h"
#include "sql/schema/schema_cache.h"

namespace quorate::execution {
namespace {

// Enough for every value of a SMALLINT sequence. Further values are not reused.
constexpr size_t kMaxRangeCount = 16'384;

}  // namespace

void ReusableSequenceValues::begin_attempt() {
  has_reused_value_ = false;
  for (Sequence& sequence : sequences_) sequence.last_value = 0;
}

int64_t ReusableSequenceValues::draw_value(RecordState& records, std::string_view name) {
  // setval draws a name. A reused value may be below keys that have committed since it was drawn, so
  // setval(s, nextval(s) + 49) would make the sequence issue those again.
  if (name == sql::kSequenceNameCounter) {
    is_enabled_ = false;
    if (has_reused_value_) throw AttemptStale();
  }
  if (!is_enabled_ || !sql::is_sequence_name(name)) return records.draw_sequence_values(name, 1);

  const auto found = std::ranges::find(sequences_, name, &Sequence::name);
  Sequence& sequence = found != sequences_.end() ? *found : sequences_.emplace_back(std::string(name));
  auto& ranges = sequence.ranges;
  if (auto* range = std::ranges::upper_bound(ranges, sequence.last_value, {}, &sql::SequenceRange::last);
      range != ranges.end()) {
    has_reused_value_ = true;
    return sequence.last_value = std::max(range->first, sequence.last_value + 1);
  }
  const int64_t value = sequence.last_value = records.draw_sequence_values(name, 1);
  if (!ranges.empty() && ranges.back().last + 1 == value) {
    ranges.back().last = value;
  } else if (ranges.size() < kMaxRangeCount) {
    ranges.push_back({value, value});
  }
  return value;
}

}  // namespace quorate::execution
