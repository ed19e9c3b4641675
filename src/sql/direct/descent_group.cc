#include "sql/direct/descent_group.h"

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

// `page` is a cached version.
storage::ContentId get_content_id(const uint8_t* page) {
  const void* annotation = storage::get_page_annotation(reinterpret_cast<const storage::PageBytes*>(page));
  return static_cast<const storage::PageVersion*>(annotation)->content_id;
}

}  // namespace

void DescentGroup::add_seek(const SeekTemplate& seek, std::span<const Value> parameters, uint32_t tag) {
  if (descents_.size() == kMaxDescentCount) return;
  SearchHint hint{.root = seek.root};
  bool needs_conversion = false;
  for (const auto& [operand, type] : seek.key) {
    if (operand.parameter_number > parameters.size()) return;
    const Datum value = view_value(operand.parameter_number == 0 ? operand.literal
                                                                 : parameters[operand.parameter_number - 1]);
    if (value.size > kMaxFieldBytes) return;
    if (hint.field_count == SearchHint::kMaxFieldCount) continue;
    needs_conversion |= !try_convert_in_place(hint.fields[hint.field_count++] = value, type);
  }
  if (needs_conversion) {
    const std::vector<Value>& key = converted_keys_.emplace_back(bind_seek(seek, parameters));
    if (key.empty()) return;
    for (size_t index = 0; index < hint.field_count; ++index) hint.fields[index] = view_value(key[index]);
  }
  if (seek.order.is_table() && !hint.fields[0].is_integer()) return;
  hints_.push_back(hint);
  descents_.push_back({&seek, tag});
}

std::span<const DescentGroup::WholeLeaf> DescentGroup::descend_trees(
    storage::PageStore& store, absl::FunctionRef<void(std::span<const PageNumber>)> on_level) {
  if (descents_.empty()) return {};
  active_indexes_.clear();
  numbers_.clear();
  for (const Descent& descent : descents_) {
    active_indexes_.push_back(numbers_.size());
    numbers_.push_back(descent.seek->root);
  }
  const storage::PageCache::ReadGuard guard(store.get_reclaimer());
  try {
    for (int depth = 0; depth < BtreePath::kMaxDepth && !numbers_.empty(); ++depth) {
      pages_.resize(numbers_.size());
      store.find_newest_pages(numbers_, pages_);
      on_level(numbers_);
      search_level(store, depth);
    }
  } catch (const Fallback&) {  // NOLINT(bugprone-empty-catch): a root may have been freed since the plan.
  }
  std::ranges::sort(whole_leaves_, {}, &WholeLeaf::tag);
  return whole_leaves_;
}

void DescentGroup::select_hints(uint32_t tag) const {
  const auto selected = std::ranges::equal_range(descents_, tag, {}, &Descent::tag);
  SearchHint::get_local() = std::span(hints_).subspan(selected.begin() - descents_.begin(), selected.size());
}

void DescentGroup::clear() {
  SearchHint::get_local() = {};
  descents_.clear();
  hints_.clear();
  converted_keys_.clear();
  whole_leaves_.clear();
}

void DescentGroup::search_level(storage::PageStore& store, int depth) {
  searches_.clear();
  for (size_t index = 0; index < pages_.size(); ++index) {
    const auto* const page = reinterpret_cast<const uint8_t*>(pages_[index]);
    if (page == nullptr) continue;
    const uint32_t descent_index = active_indexes_[index];
    const Descent& descent = descents_[descent_index];
    const SeekTemplate& seek = *descent.seek;
    if ((seek.is_write || seek.is_range) && is_leaf(page)) {
      if (seek.is_write) store.prefetch_for_replacement(*pages_[index]);
      whole_leaves_.push_back({descent.tag, seek.is_write, page});
      continue;
    }
    active_indexes_[searches_.size()] = descent_index;
    // An insertion whose key lacks only the rowid goes behind the equal keys.
    searches_.push_back({page, hints_[descent_index].get_fields(), &seek.order,
                         /*tie_order=*/seek.is_write && !seek.is_range ? -1 : 1});
  }
  search_pages_together(searches_);
  numbers_.clear();
  for (size_t index = 0; index < searches_.size(); ++index) {
    const GroupedSearch& search = searches_[index];
    SearchHint& hint = hints_[active_indexes_[index]];
    if (depth < SearchHint::kMaxStepCount && !search.has_tie && hint.has_plain_order(*search.order))
      hint.steps[depth] = {get_content_id(search.page), search.begin};
    if (is_leaf(search.page)) continue;
    active_indexes_[numbers_.size()] = active_indexes_[index];
    numbers_.push_back(get_child(search.page, search.begin));
  }
}

}  // namespace quorate::sql::direct
