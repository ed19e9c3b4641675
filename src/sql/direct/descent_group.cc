#include "sql/direct/descent_group.h"

#include <absl/cleanup/cleanup.h>

#include "sql/direct/btree_path.h"
#include "sql/plain_arguments.h"

namespace quorate::sql::direct {
namespace {

constexpr size_t kMaxDescentCount = 256;
// Converting a larger value would take longer than the misses.
constexpr size_t kMaxFieldBytes = 256;

// Returns false if `value` needs bind_seek to get its stored form.
bool try_convert_in_place(Datum& value, Type type) {
  if (type != Type::kInt8 && type != Type::kInt4 && type != Type::kInt2)
    return type == Type::kUnknown || (value.is_text() && (type == Type::kText || type == Type::kVarchar));
  if (const auto integer = value.is_text() ? parse_shortest_integer(value.get_bytes()) : std::nullopt)
    value = make_integer_datum(*integer);
  return value.is_integer();
}

}  // namespace

void DescentGroup::add_seek(const SeekTemplate& seek, std::span<const Value> parameters, uint32_t tag) {
  if (descents_.size() == kMaxDescentCount) return;
  Descent descent{&seek, tag};
  bool needs_conversion = false;
  for (const auto& [operand, type] : seek.key) {
    if (operand.parameter_number > parameters.size()) return;
    const Datum value = view_value(operand.parameter_number == 0 ? operand.literal
                                                                 : parameters[operand.parameter_number - 1]);
    if (value.size > kMaxFieldBytes) return;
    if (descent.field_count == kMaxFieldCount) continue;
    needs_conversion |= !try_convert_in_place(descent.fields[descent.field_count++] = value, type);
  }
  if (needs_conversion) {
    const std::vector<Value>& key = converted_keys_.emplace_back(bind_seek(seek, parameters));
    if (key.empty()) return;
    for (size_t index = 0; index < descent.field_count; ++index)
      descent.fields[index] = view_value(key[index]);
  }
  if (!seek.order.is_table() || descent.fields[0].is_integer()) descents_.push_back(descent);
}

std::span<const DescentGroup::WholeLeaf> DescentGroup::descend_trees(
    storage::PageStore& store, absl::FunctionRef<void(std::span<const PageNumber>)> on_level) {
  whole_leaves_.clear();
  if (descents_.empty()) return {};
  const absl::Cleanup forget_descents = [&] {
    descents_.clear();
    converted_keys_.clear();
  };
  active_.clear();
  numbers_.clear();
  for (const Descent& descent : descents_) {
    active_.push_back(&descent);
    numbers_.push_back(descent.seek->root);
  }
  const storage::PageCache::ReadGuard guard(store.get_reclaimer());
  try {
    for (int depth = 0; depth < BtreePath::kMaxDepth && !numbers_.empty(); ++depth) {
      pages_.resize(numbers_.size());
      store.find_newest_pages(numbers_, pages_);
      on_level(numbers_);
      search_level(store);
    }
  } catch (const Fallback&) {  // NOLINT(bugprone-empty-catch): a root may have been freed since the plan.
  }
  std::ranges::sort(whole_leaves_, {}, &WholeLeaf::tag);
  return whole_leaves_;
}

void DescentGroup::search_level(storage::PageStore& store) {
  searches_.clear();
  for (size_t index = 0; index < pages_.size(); ++index) {
    const auto* const page = reinterpret_cast<const uint8_t*>(pages_[index]);
    if (page == nullptr) continue;
    const Descent& descent = *active_[index];
    const SeekTemplate& seek = *descent.seek;
    if ((seek.is_write || seek.is_range) && is_leaf(page)) {
      if (seek.is_write) store.prefetch_for_replacement(*pages_[index]);
      whole_leaves_.push_back({descent.tag, seek.is_write, page});
      continue;
    }
    active_[searches_.size()] = &descent;
    // An insertion whose key lacks only the rowid goes behind the equal keys.
    searches_.push_back({page, std::span(descent.fields).first(descent.field_count), &seek.order,
                         /*tie_order=*/seek.is_write && !seek.is_range ? -1 : 1});
  }
  search_pages_together(searches_);
  numbers_.clear();
  for (size_t index = 0; index < searches_.size(); ++index) {
    const GroupedSearch& search = searches_[index];
    if (is_leaf(search.page)) continue;
    active_[numbers_.size()] = active_[index];
    numbers_.push_back(get_child(search.page, search.begin));
  }
}

}  // namespace quorate::sql::direct
