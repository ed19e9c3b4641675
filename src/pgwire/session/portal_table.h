#pragma once

#include <map>

#include "base/limits.h"
#include "pgwire/errors.h"
#include "pgwire/session/cursor.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// A transaction's portals. The empty name is the unnamed portal. Errors are SqlException.
class PortalTable {
 public:
  void add(std::string_view name, std::shared_ptr<Portal> portal) {
    portal->bind_number = ++bind_count_;
    if (name.empty()) {
      unnamed_portal_ = std::move(portal);
      return;
    }
    check_limit(named_portals_.size() + 1, limits::kMaxPortalCount, "portal count", "kMaxPortalCount");
    if (!named_portals_.emplace(name, std::move(portal)).second) {
      throw SqlException(sqlstate::kDuplicateCursor, fmt::format("portal \"{}\" already exists", name));
    }
  }

  const std::shared_ptr<Portal>& get(std::string_view name) const {
    if (name.empty() && unnamed_portal_) return unnamed_portal_;
    if (const auto entry = named_portals_.find(name); entry != named_portals_.end()) return entry->second;
    throw SqlException(sqlstate::kInvalidCursorName, fmt::format("portal \"{}\" does not exist", name));
  }

  // Throws unless a cursor of that name can be added.
  void check_cursor_name(const std::string& name) const;
  // Moves the cursor's rows to the pool of portals.
  void add_cursor(const std::string& name, const std::shared_ptr<Portal>& query,
                  const sql::CursorDetails& details);
  Cursor* find_cursor(std::string_view name) {
    const auto entry = cursors_.find(name);
    return entry != cursors_.end() ? &entry->second : nullptr;
  }
  Cursor& get_cursor(std::string_view name);

  void remove(std::string_view name) {
    if (!cursors_.empty()) cursors_.erase(std::string(name));
    if (name.empty()) unnamed_portal_.reset();
    named_portals_.erase(std::string(name));
  }

  uint64_t get_bind_count() const { return bind_count_; }
  // Removes the named portals that were added after get_bind_count returned `bind_count`.
  void remove_newer(uint64_t bind_count) {
    std::erase_if(named_portals_, [&](const auto& entry) { return entry.second->bind_number > bind_count; });
    std::erase_if(cursors_, [&](const auto& entry) { return entry.second.portal->bind_number > bind_count; });
  }

  // The queries of named portals that have been bound and not executed.
  std::vector<std::shared_ptr<Portal>> list_unstarted_queries() const {
    std::vector<std::shared_ptr<Portal>> portals;
    for (const auto& [name, portal] : named_portals_) {
      if (!portal->has_started && portal->statement->parsed.kind == sql::StatementKind::kRead)
        portals.push_back(portal);
    }
    return portals;
  }

  // Whether the transaction has declared a cursor WITH HOLD.
  bool has_new_held_cursor() const {
    return std::ranges::any_of(cursors_, [&](const auto& entry) {
      return entry.second.is_held && entry.second.portal->bind_number > earlier_bind_count_;
    });
  }

  // Call at the end of a transaction. Only cursors WITH HOLD outlast it.
  void end_transaction() {
    unnamed_portal_.reset();
    named_portals_.clear();
    std::erase_if(cursors_, [](const auto& entry) { return !entry.second.is_held; });
    earlier_bind_count_ = bind_count_;
  }

  // Call before end_transaction, if the transaction is rolled back.
  void remove_uncommitted() { remove_newer(earlier_bind_count_); }

  void clear() {
    end_transaction();
    cursors_.clear();
  }

  // Call when the transaction stays open after its statements have run. Moves large results from the working
  // memory, which other clients need, to the pool of portals, and frees those that have been sent. Returns
  // false if it has dropped a result for which that pool has no room.
  bool retain_results();
  bool has_lease_contended_since(TimePoint start) const;

  size_t estimate_bytes() const {
    size_t bytes = unnamed_portal_ ? unnamed_portal_->estimated_bytes : 0;
    for (const auto& [name, portal] : named_portals_) {
      bytes += name.size() + portal->estimated_bytes + portal->statement->text.size();
    }
    for (const auto& [name, cursor] : cursors_)
      bytes += name.size() + cursor.portal->estimated_bytes + cursor.portal->statement->text.size();
    return bytes;
  }

 private:
  std::shared_ptr<Portal> unnamed_portal_;
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> named_portals_;
  std::map<std::string, Cursor, std::less<>> cursors_;
  uint64_t bind_count_ = 0;
  uint64_t earlier_bind_count_ = 0;  // At the end of the last transaction.
};

}  // namespace quorate::pgwire
