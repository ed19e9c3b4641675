#pragma once

#pragma once

// The setting IntervalStyle. It applies only to rows that are rendered for a client, so stored values and
// casts to text do not depend on it.
#include <string>

namespace quorate::sql {

enum class IntervalStyle { kPostgres, kIso8601 };

// Sets this thread's style during its lifetime. Must not span a coroutine's suspension.
class IntervalStyleScope {
 public:
  explicit IntervalStyleScope(IntervalStyle style);
  IntervalStyleScope(const IntervalStyleScope&) = delete;
  IntervalStyleScope& operator=(const IntervalStyleScope&) = delete;
  ~IntervalStyleScope();

 private:
  IntervalStyle previous_style_;
};

// Appends the stored interval `text` in this thread's style.
void append_styled_interval(std::string& output, std::string_view text);

}  // namespace quorate::sql
