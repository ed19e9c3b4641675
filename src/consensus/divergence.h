// What a master does about uncommitted batches that voters have refused.
#pragma once

#include <optional>

#include "consensus/replicator.h"

namespace quorate::consensus {

// Returns a refused batch that no node has committed or can commit, provided that the master resigns now.
//
// Every quorum must have a node that refuses it and has never voted for it. Such a node votes for it only if
// it is forced to, or after a restart. Followers count the votes of a new incarnation only once the master
// has listed it, and from then on the master disregards what the old one said.
std::optional<Refusal> find_droppable_batch(const Context& context, const Replicator& replicator,
                                            Index forced_index);

// Whether an uncommitted batch is refused, and the active voters that refuse nothing are no quorum.
bool is_stalled_by_refusal(const Context& context, const Replicator& replicator);

}  // namespace quorate::consensus
