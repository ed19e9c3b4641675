#pragma once

#include <set>

#include "node/upgrade/log_fold.h"

namespace quorate::node {

// Returns the indexes, in a log of 279b3df, of the commands of only definitions that may get a new
// translation: their text means the same today, and the log proves that they succeeded.
//
// That release's digests cover the translation or the error's wording, so they prove neither outcome. But a
// failed command writes no page, and a later entry's dependency is a command that wrote one.
std::set<Index> find_confirmed_definitions(const BatchReader& read_batches, Index first_index,
                                           Index last_index);

}  // namespace quorate::node
