// The internal tables of long changes. Their rows hold page numbers, which differ between layouts, so no
// digest covers them and no result depends on them.
#pragma once

#include "sql/long_changes/garbage.h"
#include "storage/pages/page_set.h"
#include "storage/pages/tree_fork.h"

namespace quorate::sql {

struct LoadState {
  std::vector<LoadId> earlier_ids;  // See BeginLoad.
  std::vector<std::string> tree_names;
  std::vector<storage::ForkedTree> trees;
  storage::PageNumber sequence_root = 0;  // Of sqlite_sequence, or 0.
  uint64_t step_count = 0;
  uint64_t renewal_count = 0;
  LoadProgress progress;
  Row checked_key;  // CheckLoadKeys goes on after it, unless it is empty.
};

// One load's table, which no other writes. It caches the sets of pages until write_state.
class LoadStore final : public storage::ForkPages {
 public:
  LoadStore(TransactionContext& context, LoadId id);

  // These two change the schema. The second hands the pages that only the originals use to the garbage, if
  // `is_published`, and otherwise those that only the forks use.
  void create_load(const LoadDefinition& definition, const LoadState& state);
  void remove_load(bool is_published);

  LoadState read_state();
  void write_state(const LoadState& state);

  // Whether a step has left a deferred foreign key violated. See deferred_keys.h.
  bool has_violations() { return !read_row(kViolations << 32).empty(); }
  void record_violations();

  bool is_owned(storage::PageNumber number) override {
    return get_chunk(kOwned, number).pages.contains(number);
  }
  void set_owned(storage::PageNumber number, bool is_owned) override;
  void add_replaced(storage::PageNumber number) override;

 private:
  // The upper half of a row's key. The lower half numbers the chunks of a set.
  enum RowKind : int64_t { kState, kOwned, kReplaced, kViolations };
  struct Chunk {
    storage::PageSet pages;
    bool is_changed = false;
  };

  Chunk& get_chunk(RowKind kind, storage::PageNumber number);
  std::string read_row(int64_t key);

  TransactionContext& context_;
  const LoadId id_;
  const std::string table_;
  StatementHandle row_query_;
  std::map<int64_t, Chunk> chunks_;  // By key.
};

// The names and root pages of a table's b-trees.
std::vector<std::pair<std::string, storage::PageNumber>> list_trees(TransactionContext& context,
                                                                    const std::string& table);

// Follows ROLLBACK TO. Aborts the loads whose publication it has undone, since their locks would stop the
// rest of their own transaction. Returns whether there were any.
bool abort_undone_loads(TransactionContext& context);

}  // namespace quorate::sql
