#include "sql/writes/change_tracker.h"

#include <fmt/format.h>

#include <cmath>

#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_changed_row(std::string_view table, std::string_view cause, std::string hint) {
  throw SqlException(
      Error{.sqlstate = sqlstate::kFeatureNotSupported,
            .message = fmt::format("cannot update a row of table \"{}\" that {} has changed", table, cause),
            .hint = std::move(hint)});
}

}  // namespace

ChangeTracker::ChangeTracker(Connection& connection) {
  connection.register_function(kIsWrittenFunction, -1, 0, [this](std::span<Value> key) {
    return int64_t{written_target_rows_.contains(hash_key(target_, key))};
  });
  connection.register_function(kFailSecondUpdateFunction, 0, 0, [](auto) -> Value {
    throw SqlException(Error{.sqlstate = sqlstate::kCardinalityViolation,
                             .message = "ON CONFLICT DO UPDATE command cannot affect row a second time",
                             .hint = "Give each key only once in a statement."});
  });
}

void ChangeTracker::begin_statement(TrackingOptions options) {
  options_ = options;
  if (std::exchange(change_count_, 0) == 0) return;
  last_writes_.clear();
  written_target_rows_.clear();
  first_deletes_.clear();
}

void ChangeTracker::track_change(Change change) {
  ++change_count_;
  std::pair level(std::string(change.table), change.depth);
  if (change.operation == SQLITE_DELETE) {
    if (options_.guards_replace) first_deletes_.try_emplace(std::move(level), change_count_);
    return;
  }
  const auto first_delete = first_deletes_.extract(level);
  if (const auto last = last_writes_.find(hash_key(change.table, change.old_key));
      last != last_writes_.end() && last->second.depth > change.depth) {
    if (first_delete && last->second.change_number > first_delete.mapped()) {
      throw_changed_row(change.table, "the REPLACE of a conflicting row",
                        "Delete the conflicting row in an earlier statement.");
    }
    if (options_.guards_cascade && change.depth == 0) {
      throw_changed_row(
          change.table, "an ON UPDATE action of the same statement",
          "Change the keys in a statement that neither assigns nor returns the referring column.");
    }
  }
  const Digest key = hash_key(change.table, change.new_key);
  if (options_.guards_replace || options_.guards_cascade) last_writes_[key] = {change_count_, change.depth};
  if (options_.tracks_written_rows && change.depth == 0) {
    target_ = change.table;
    written_target_rows_.insert(key);
  }
}

Digest ChangeTracker::hash_key(std::string_view table, std::span<Value> key) {
  hasher_.add_values(table);
  for (Value& value : key) {
    // A record may hold an integral REAL as an integer.
    const auto* real = std::get_if<double>(&value);
    if (real != nullptr && std::abs(*real) < 0x1p63 && std::trunc(*real) == *real)
      value = static_cast<int64_t>(*real);
    hasher_.add_values(value);
  }
  return hasher_.take_digest();
}

}  // namespace quorate::sql
