// Arithmetic on the positions of logs.
#pragma once

#include <optional>

#include "consensus/message.h"

namespace quorate::consensus {

// Raft's order of logs, by their last positions.
inline bool is_more_recent(LogPosition left, LogPosition right) {
  return left.term != right.term ? left.term > right.term : left.index > right.index;
}

inline LogPosition get_end(const Batch& batch) {
  return {batch.last_index, batch.term};
}

// `index` is from shape.start to shape.end.
LogPosition get_position(const LogShape& shape, Index index);
bool contains_position(const LogShape& shape, LogPosition position);

// Whether a log that is committed up to shape.start lacks `committed`, which another log has committed.
bool lacks_commit(const LogShape& shape, LogPosition committed);
// The order of logs in elections. Each shape starts at its commit index. A log that lacks a commit of the
// other loses whatever its last term, which may be that of an abandoned resumption.
bool is_more_recent(const LogShape& left, const LogShape& right);

// Returns the part of `shape` from `index` on.
LogShape get_suffix(const LogShape& shape, Index index);

// Returns the last index that `shape` shares with a log that ends at `position`, if they share a term
// there. It may precede shape.start.
std::optional<Index> find_shared_index(const LogShape& shape, LogPosition position);

// Returns the last index up to which the owner of `target`, whose start is committed, needs nothing
// from `source`. It precedes source.start if `source` no longer has what follows it. Returns nullopt if
// `source` ends before the start of `target`.
std::optional<Index> find_common_prefix(const LogShape& source, const LogShape& target);

}  // namespace quorate::consensus
