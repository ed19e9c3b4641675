#include "pgwire/session/portal_table.h"

#include "base/memory/memory_pool.h"
#include "base/memory/memory_shares.h"

namespace quorate::pgwire {
namespace {

using sql::get_portal_pool;

// Returns false if it has dropped the result for lack of memory.
bool retain_result(Portal& portal) {
  if (!portal.result || portal.has_stream()) return true;
  sql::StatementResult& result = *portal.result;
  std::shared_ptr<MemoryLease>& lease = result.lease.value;
  if (lease == nullptr) {
    portal.estimated_bytes = std::max(portal.estimated_bytes, result.values.capacity() * sizeof(sql::Value));
    return true;
  }
  if (portal.sent_row_count != 0 && portal.sent_row_count * result.columns.size() == result.values.size()) {
    result = {sql::format_command_tag(portal.statement->parsed.verb, 0), std::move(result.columns)};
    portal.sent_row_count = portal.estimated_bytes = 0;
    return true;
  }
  if (lease->is_from(get_portal_pool())) return true;
  const size_t byte_count = lease->get_bytes();
  lease = std::make_shared<MemoryLease>(get_portal_pool(), get_memory_shares().working_bytes);
  if (lease->lease_bytes(byte_count)) return true;
  portal.result.reset();
  portal.estimated_bytes = 0;
  return false;
}

}  // namespace

void PortalTable::check_cursor_name(const std::string& name) const {
  check_limit(cursors_.size() + 1, limits::kMaxPortalCount, "cursor count", "kMaxPortalCount");
  if (cursors_.contains(name) || named_portals_.contains(name))
    throw SqlException(sqlstate::kDuplicateCursor, fmt::format("cursor \"{}\" already exists", name));
}

void PortalTable::add_cursor(const std::string& name, const std::shared_ptr<Portal>& query,
                             const sql::CursorDetails& details) {
  if (!query->result || !retain_result(*query))
    throw SqlException(sqlstate::kBusy,
                       "cursors and suspended portals hold their whole share of memory_limit");
  query->bind_number = ++bind_count_;
  cursors_.emplace(name,
                   Cursor{query, std::make_shared<CursorRows>(query, details.scrolling), details.is_held});
}

Cursor& PortalTable::get_cursor(std::string_view name) {
  if (Cursor* cursor = find_cursor(name)) return *cursor;
  throw SqlException(sqlstate::kInvalidCursorName, fmt::format("cursor \"{}\" does not exist", name));
}

bool PortalTable::retain_results() {
  bool has_room = unnamed_portal_ == nullptr || retain_result(*unnamed_portal_);
  for (const auto& [name, portal] : named_portals_) has_room &= retain_result(*portal);
  return has_room;
}

bool PortalTable::has_lease_contended_since(TimePoint start) const {
  const auto is_contended = [&](const std::shared_ptr<Portal>& portal) {
    if (!portal || !portal->result) return false;
    const sql::StatementResult& result = *portal->result;
    return result.stream.value ? result.stream.value->has_lease_contended_since(start)
                               : result.lease.value && result.lease.value->is_contended_since(start);
  };
  return is_contended(unnamed_portal_) ||
         std::ranges::any_of(named_portals_, [&](const auto& entry) { return is_contended(entry.second); }) ||
         std::ranges::any_of(cursors_, [&](const auto& entry) { return is_contended(entry.second.portal); });
}

}  // namespace quorate::pgwire
