#pragma once

#include <thread>

#include "node/database.h"
#include "pgwire/session/temporary_schemas.h"

namespace quorate::pgwire {

// A thread that drops the temporary schemas of this node's ended sessions, also those of its earlier
// processes. It submits one short command at a time, and repeats what fails. No other node may drop them: a
// removed node can return with its sessions, whose names would then lead to permanent tables. See
// journal/temporary-tables.md.
class TemporarySchemaCleaner {
 public:
  // Its commands use `connection_id`, which nothing else may use.
  TemporarySchemaCleaner(node::Database& database, node::ConnectionId connection_id,
                         std::shared_ptr<TemporarySchemas> schemas);
  TemporarySchemaCleaner(const TemporarySchemaCleaner&) = delete;
  ~TemporarySchemaCleaner() { stop_source_.request_stop(); }

 private:
  struct StoredSchemas;

  void run_passes();
  void drop_abandoned_schemas(const StoredSchemas& stored);
  std::optional<StoredSchemas> read_schemas();
  std::optional<Error> submit_command(std::span<const sql::Statement> statements);

  node::Database& database_;
  const node::ConnectionId connection_id_;
  const std::shared_ptr<TemporarySchemas> schemas_;
  std::string last_warning_;
  std::stop_source stop_source_;
  std::jthread thread_;
};

}  // namespace quorate::pgwire
