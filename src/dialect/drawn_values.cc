#include "dialect/drawn_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

// A session that creates sequences without end, as with temporary tables, forgets the oldest.
constexpr size_t kMaxEntryCount = 1024;

int64_t parse_counter_number(std::string_view counter) {
  int64_t number = 0;
  parse_number(split_once(counter, '_').second, number);
  return number;
}

}  // namespace

void DrawnValues::add_entry(Entry entry) {
  auto* const earlier = std::ranges::find(entries_, entry.counter_number, &Entry::counter_number);
  if (earlier != entries_.end() && !entry.is_drawn) {
    earlier->value = entry.value;
    return;
  }
  if (earlier != entries_.end()) entries_.erase(earlier);
  if (entries_.size() == kMaxEntryCount) entries_.erase(entries_.begin());
  entries_.push_back(entry);
}

void DrawnValues::record_value(std::string_view counter, int64_t value, bool is_drawn) {
  add_entry({parse_counter_number(counter), value, is_drawn});
}

void DrawnValues::merge_values(const DrawnValues& later) {
  for (const Entry& entry : later.entries_) add_entry(entry);
}

std::optional<int64_t> DrawnValues::find_value(std::string_view counter) const {
  const auto* entry = std::ranges::find(entries_, parse_counter_number(counter), &Entry::counter_number);
  return entry != entries_.end() ? std::optional(entry->value) : std::nullopt;
}

std::optional<std::string> DrawnValues::find_last_counter() const {
  const auto entry = std::ranges::find_if(entries_.rbegin(), entries_.rend(), &Entry::is_drawn);
  return entry != entries_.rend() ? std::optional(fmt::format("serial_{}", entry->counter_number))
                                  : std::nullopt;
}

std::string DrawnValues::format_text() const {
  std::string text;
  for (const Entry& entry : entries_)
    text += fmt::format("{} {} {:d} ", entry.counter_number, entry.value, entry.is_drawn);
  return text;
}

DrawnValues DrawnValues::parse_text(std::string_view text) {
  DrawnValues values;
  std::istringstream input{std::string(text)};
  for (Entry entry; input >> entry.counter_number >> entry.value >> entry.is_drawn;) values.add_entry(entry);
  return values;
}

}  // namespace quorate::sql
