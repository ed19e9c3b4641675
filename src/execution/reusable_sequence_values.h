#pragma once

#include <absl/container/inlined_vector.h>

#include "execution/record_state.h"
#include "sqlite/environment.h"

namespace quorate::execution {

// The values that the attempts of one command or job have drawn from columns' sequences. Each attempt gets
// them again, in the same order, before it draws new ones. Otherwise conflicts could exhaust a sequence.
// Not thread-safe.
class ReusableSequenceValues {
 public:
  void begin_attempt();
  // Throws AttemptStale if the attempt calls setval after it has reused a value.
  int64_t draw_value(RecordState& records, std::string_view name);

 private:
  struct Sequence {
    std::string name;
    absl::InlinedVector<sql::SequenceRange, 1> ranges;  // Ascending.
    int64_t last_value = 0;                             // Of the current attempt.
  };

  std::vector<Sequence> sequences_;
  bool has_reused_value_ = false;  // In the current attempt.
  bool is_enabled_ = true;
};

}  // namespace quorate::execution
