// The latest value that a session or a transaction has got from each sequence, for currval and lastval.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

namespace quorate::sql {

// A `counter` is the name of a sequence's first counter. Recording one sequence allocates nothing.
class DrawnValues {
 public:
  // `is_drawn` is false for setval, which lastval does not report.
  void record_value(std::string_view counter, int64_t value, bool is_drawn);
  // Adds the values of `later`, which replace those of the same sequences.
  void merge_values(const DrawnValues& later);

  bool is_empty() const { return entries_.empty(); }
  std::optional<int64_t> find_value(std::string_view counter) const;
  // That of the latest draw.
  std::optional<std::string> find_last_counter() const;

  std::string format_text() const;
  // The inverse of format_text.
  static DrawnValues parse_text(std::string_view text);

 private:
  struct Entry {
    int64_t counter_number = 0;
    int64_t value = 0;
    bool is_drawn = false;
  };

  void add_entry(Entry entry);

  absl::InlinedVector<Entry, 1> entries_;  // In the order of their latest draws.
};

}  // namespace quorate::sql
