#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/types.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// The described statements of one thread. Most drivers send Parse with every execution, and a hit saves
// them the round trip to a reader thread. Not thread-safe.
class StatementCache {
 public:
  struct Entry {
    std::shared_ptr<const PreparedStatement> statement;
    Index snapshot_index;  // Of the snapshot that described it.
  };

  // Drops all entries if `schema_version` differs from that of the last call.
  const Entry* find(uint64_t schema_version, const std::string& user, std::string_view text,
                    std::span<const sql::Type> declared_types);

  // `schema_version` was read before the snapshot was opened. Does nothing if it is outdated.
  void insert(uint64_t schema_version, const std::string& user, Entry entry);

 private:
  const std::string& make_key(const std::string& user, std::string_view text,
                              std::span<const sql::Type> declared_types);
  void clear();

  absl::flat_hash_map<std::string, Entry> entries_;
  uint64_t schema_version_ = 0;
  size_t total_bytes_ = 0;
  std::string key_;
};

}  // namespace quorate::pgwire
