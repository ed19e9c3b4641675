#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "sql/hasher.h"
#include "sqlite/connection.h"

namespace quorate::sql {

// Takes a row's key, and returns whether the running statement has inserted or updated that row of its
// target.
inline constexpr const char* kIsWrittenFunction = "quorate_is_written";
// Throws 21000.
inline constexpr const char* kFailSecondUpdateFunction = "quorate_fail_second_update";

// What a statement needs to know about its own changes. Most need nothing.
struct TrackingOptions {
  bool tracks_written_rows = false;  // For kIsWrittenFunction.
  // Refuses to update a row that changed while a REPLACE conflict of that update was resolved. SQLite would
  // write the values that it read before, and leave indexes and foreign keys inconsistent.
  bool guards_replace = false;
  // Refuses to update a row of the target that a foreign key action of the statement has already changed.
  bool guards_cascade = false;

  bool operator==(const TrackingOptions&) const = default;
};

// Remembers the keys of the rows that one statement changes. A key is the rowid, or else the primary key.
class ChangeTracker {
 public:
  struct Change {
    int operation = 0;  // SQLITE_INSERT, SQLITE_UPDATE or SQLITE_DELETE.
    int depth = 0;      // The number of enclosing triggers and foreign key actions.
    std::string_view table;
    Row old_key;  // Only of an update.
    Row new_key;  // Empty for a delete.
  };

  explicit ChangeTracker(Connection& connection);
  ChangeTracker(const ChangeTracker&) = delete;
  ChangeTracker& operator=(const ChangeTracker&) = delete;

  void begin_statement(TrackingOptions options);
  TrackingOptions get_options() const { return options_; }
  bool is_tracking() const { return options_ != TrackingOptions(); }

  // Throws 0A000 if a guard refuses the change.
  void track_change(Change change);

 private:
  struct LastWrite {
    uint64_t change_number = 0;
    int depth = 0;
  };

  Digest hash_key(std::string_view table, std::span<Value> key);

  TrackingOptions options_;
  Hasher hasher_;
  std::string target_;
  uint64_t change_count_ = 0;
  absl::flat_hash_map<Digest, LastWrite> last_writes_;
  absl::flat_hash_set<Digest> written_target_rows_;
  // By table and depth: the number of the first of the deletes since the last other change there.
  std::map<std::pair<std::string, int>, uint64_t> first_deletes_;
};

}  // namespace quorate::sql
