#pragma once

#include <set>

#include "sql/long_changes/steps.h"
#include "sqlite/connection.h"

namespace quorate::sql {

// Has a row for each load that has begun and not ended. It changes only together with the schema.
inline constexpr const char* kLoadTable = "quorate_internal_loads";

bool has_internal_table(Connection& connection, const char* name);

// Stops the writes that the loads' locks exclude, by throwing NondeterministicError: 55P03, upon which the
// master runs the command again once a load has ended, or 40001 if its wait could be a deadlock. Not
// thread-safe.
class LoadLocks {
 public:
  struct Load {
    LoadId id = 0;
    LoadDefinition definition;
  };

  explicit LoadLocks(Connection& connection) : connection_(connection) {}

  // Valid until clear.
  const std::vector<Load>& list_loads();
  const Load* find_load(LoadId id);
  bool is_locked(const std::string& table);
  // Required after every schema change, and after its rollback.
  void clear() { loads_.reset(); }

  // A block on its client's node is not stopped, since its commit is.
  void begin_transaction(bool is_enforced) {
    is_enforced_ = is_enforced;
    statements_ = {};
    step_load_id_ = 0;
    earlier_published_ids_.clear();
    violated_ids_.clear();
    unchecked_table_oids_.clear();
  }
  // `statements` must outlast the transaction.
  void set_statements(std::span<const Statement> statements) { statements_ = statements; }
  // The transaction writes the forks of that load, so no lock concerns it.
  void enter_load(LoadId id) { step_load_id_ = id; }
  bool is_enforced() const { return is_enforced_; }

  // `mode` is the weakest that excludes the change.
  void check_change(const std::string& table, TableLockMode mode);
  // Call before a b-tree of `table` is created or filled. It may get the name, the definition and the root
  // page of one whose pages a fork shares.
  void check_rebuild(const std::string& table);
  // For a schema change that the lock of load `id` on `table` excludes. It throws only if `is_enforced`.
  void report_schema_conflict(LoadId id, const std::string& table);
  // Of a block on its client's node: the loads whose locks would stop one of its schema changes at its
  // commit, even if ROLLBACK TO has undone that.
  const std::vector<LoadId>& get_violated_ids() const { return violated_ids_; }
  // For a change that `table` of some load excludes.
  [[noreturn]] void throw_conflict(const std::string& table, bool holds_load = false) const;
  // For a write that the hidden unique `index` of a stepped change has refused. That may yet be undone, or
  // become the index to which an ON CONFLICT clause applies. Error::constraint is set.
  [[noreturn]] void throw_index_conflict(const std::string& index) const;
  // The loads that any statement of the transaction publishes.
  std::vector<LoadId> list_published_ids() const;
  // Those of the statements that have run so far, even if ROLLBACK TO has undone them.
  std::vector<LoadId>& get_earlier_published_ids() { return earlier_published_ids_; }
  // See deferred_keys.h. ROLLBACK TO keeps them.
  std::set<int64_t>& get_unchecked_table_oids() { return unchecked_table_oids_; }

 private:
  Connection& connection_;
  std::optional<std::vector<Load>> loads_;
  bool is_enforced_ = false;
  std::span<const Statement> statements_;
  LoadId step_load_id_ = 0;
  std::vector<LoadId> earlier_published_ids_;
  std::vector<LoadId> violated_ids_;
  std::set<int64_t> unchecked_table_oids_;
};

}  // namespace quorate::sql
