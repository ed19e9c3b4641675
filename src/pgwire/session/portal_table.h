#pragma once

#include <map>

#include "base/limits.h"
#include "pgwire/errors.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// A transaction's portals. The empty name is the unnamed portal. Errors are SqlException.
class PortalTable {
 public:
  void add(std::string_view name, std::shared_ptr<Portal> portal) {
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

  void remove(std::string_view name) {
    if (name.empty()) unnamed_portal_.reset();
    named_portals_.erase(std::string(name));
  }

  void clear() {
    unnamed_portal_.reset();
    named_portals_.clear();
  }

  size_t estimate_bytes() const {
    size_t bytes = unnamed_portal_ ? unnamed_portal_->estimated_bytes : 0;
    for (const auto& [name, portal] : named_portals_) {
      bytes += name.size() + portal->estimated_bytes + portal->statement->text.size();
    }
    return bytes;
  }

 private:
  std::shared_ptr<Portal> unnamed_portal_;
  std::map<std::string, std::shared_ptr<Portal>, std::less<>> named_portals_;
};

}  // namespace quorate::pgwire
