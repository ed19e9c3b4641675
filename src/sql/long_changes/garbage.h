// Pages that no table or index uses any more, and that FreeGarbage steps free. The table's rows hold page
// numbers, which differ between layouts, so no digest covers them. See journal/large-drops.md.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// A row has either a serialized PageSet in `pages`, or a partly freed b-tree in `tree`.
inline constexpr const char* kGarbageTable = "quorate_internal_garbage";

// Changes the schema, unless the table exists.
void create_garbage_table(TransactionContext& context);

// Whether the index `name`, or the table `name` with its indexes, has over `page_count` pages beside the
// roots. Reads at most that many. Starts SQLite's write transaction.
bool has_more_pages(TransactionContext& context, const std::string& name, int64_t page_count);

// Precedes a statement that drops or empties the index or table `name`. If that has too many pages for one
// command, this empties it in constant time, which counts as a change of the schema. Its root pages stay. No
// trigger, foreign key or RowObserver sees the rows go, but a load's lock on the table throws. The table's
// stepped changes are undone.
void detach_large_trees(TransactionContext& context, const std::string& name);

// Drops an index with an internal name, if it exists, whatever the locks of loads. None may have forked it.
void drop_hidden_index(TransactionContext& context, const std::string& name);

// Hands over a b-tree that no row of sqlite_schema names.
void discard_tree(TransactionContext& context, storage::PageNumber root);

bool has_garbage(TransactionContext& context);
// Takes about a millisecond, beside its reads from disk. The transaction must have no other changes. See
// storage::TreeWalk::take_pages for `unreadable_pages`.
void free_garbage(TransactionContext& context, std::span<const storage::PageNumber> unreadable_pages);

}  // namespace quorate::sql
