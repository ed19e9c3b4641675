// Builds an index in steps, while others write its table. See journal/schema-changes-in-steps.md.
//
// Two hidden indexes start empty (patches/sqlite/write-during-index-build.patch). Writers keep their own rows
// in the first, and add each entry that they delete to the second, the tombstones. The master scans the
// table, sorts the entries and logs them, and each step inserts those that have no tombstone: such an entry
// has never been deleted, so it is still right.
#pragma once

#include "sql/long_changes/change_handler.h"

namespace quorate::sql {

const ChangeHandler& get_index_build_handler();

// `body` is the part of CREATE INDEX from the key on, in SQLite's dialect.
ChangeRequest make_index_request(TransactionContext& context, const std::string& table,
                                 const std::string& name, bool is_unique, std::string_view body);

// The index that holds the entries of a ready change. ChangeHandler::undo_change drops it.
std::string get_built_index_name(const SteppedChange& change);

}  // namespace quorate::sql
