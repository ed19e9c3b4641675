#include "consensus/divergence.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

std::optional<Refusal> get_refusal(const Context& context, const Replicator& replicator, NodeId id) {
  if (id == context.self) return context.log.get_refusal();
  const Progress* follower = replicator.find_follower(id);
  return follower == nullptr ? std::nullopt : follower->acknowledgement.refusal;
}

bool is_uncommitted(const Context& context, const std::optional<Refusal>& refusal) {
  return refusal && refusal->batch_first_index > context.log.get_commit_index();
}

}  // namespace

std::optional<Refusal> find_droppable_batch(const Context& context, const Replicator& replicator,
                                            Index forced_index) {
  const Quorum& quorum = context.get_quorum();
  for (const NodeId voter : quorum.get_voters()) {
    const std::optional<Refusal> refusal = get_refusal(context, replicator, voter);
    if (!is_uncommitted(context, refusal) || refusal->batch_first_index <= forced_index) continue;
    const auto blocks_commit = [&](NodeId id) {
      const std::optional<Refusal> own_refusal = get_refusal(context, replicator, id);
      return own_refusal && own_refusal->batch_first_index == refusal->batch_first_index &&
             replicator.has_never_voted_for(id, own_refusal->command);
    };
    if (quorum.is_blocked(blocks_commit)) return refusal;
  }
  return std::nullopt;
}

bool is_stalled_by_refusal(const Context& context, const Replicator& replicator) {
  const Quorum& quorum = context.get_quorum();
  const auto refuses_uncommitted = [&](NodeId id) {
    return is_uncommitted(context, get_refusal(context, replicator, id));
  };
  return std::ranges::any_of(quorum.get_voters(), refuses_uncommitted) && !quorum.is_reached([&](NodeId id) {
    const Progress* follower = replicator.find_follower(id);
    const bool can_vote =
        id == context.self || (follower->is_active(context.now) && follower->acknowledgement.is_recovered);
    return can_vote && !get_refusal(context, replicator, id);
  });
}

}  // namespace quorate::consensus
