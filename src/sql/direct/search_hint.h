#pragma once

#include "sql/direct/btree_page.h"

namespace quorate::sql::direct {

// The results of the binary searches of one descent, so that a cursor need not repeat them. A step is
// recorded only if no compared cell started with `fields`. On the same contents, a search for any key that
// starts with `fields` then makes the same comparisons, so a hint changes no result.
struct SearchHint {
  static constexpr size_t kMaxFieldCount = 4;
  static constexpr int kMaxStepCount = 8;

  struct Step {
    storage::ContentId content_id = 0;  // Of the page, or 0 if the step is not recorded.
    uint32_t index = 0;
  };

  // The hints for what the calling thread executes now.
  static std::span<const SearchHint>& get_local() {
    constinit thread_local std::span<const SearchHint> hints;
    return hints;
  }

  // Returns one of the thread's hints, or null.
  static const SearchHint* find_hint(PageNumber root, const KeyOrder& order, std::span<const Datum> key) {
    for (const SearchHint& hint : get_local()) {
      if (hint.root == root && hint.field_count <= key.size() && hint.has_plain_order(order) &&
          std::ranges::equal(hint.get_fields(), key.first(hint.field_count), is_same_field))
        return &hint;
    }
    return nullptr;
  }

  std::span<const Datum> get_fields() const { return std::span(fields).first(field_count); }
  // The order of a descent comes from an earlier plan, so a hint is recorded and used only under this one.
  bool has_plain_order(const KeyOrder& order) const {
    return order.is_table() || order.plain_field_count >= field_count;
  }
  // Returns SearchResult::index for the page at `depth`, in which the key is not found.
  std::optional<size_t> find_index(int depth, storage::ContentId content_id) const {
    if (depth >= kMaxStepCount || content_id == 0 || steps[depth].content_id != content_id)
      return std::nullopt;
    return steps[depth].index;
  }

  PageNumber root = 0;
  uint32_t field_count = 0;
  std::array<Datum, kMaxFieldCount> fields;
  std::array<Step, kMaxStepCount> steps;

 private:
  static bool is_same_field(const Datum& left, const Datum& right) {
    if (left.type != right.type) return false;
    return left.has_bytes() ? left.get_bytes() == right.get_bytes()
                            : left.is_integer() && left.integer == right.integer;
  }
};

}  // namespace quorate::sql::direct
