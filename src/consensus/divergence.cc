#include "consensus/divergence.h"

#include <algorithm>

namespace quorate::consensus {
namespace {

struct RefusalReport {
  std::optional<Refusal> refusal;
  bool has_never_voted = false;
};

RefusalReport get_refusal_report(const Context& context, const Replicator& replicator, NodeId id) {
  if (id == context.self) {
    const std::optional<Refusal>& refusal = context.log.get_refusal();
    return {refusal, refusal && context.log.has_never_voted_for(refusal->command)};
  }
  const Progress* follower = replicator.find_follower(id);
  if (follower == nullptr) return {};
  return {follower->acknowledgement.refusal, follower->acknowledgement.has_never_voted_for_refused};
}

bool is_uncommitted(const Context& context, const std::optional<Refusal>& refusal) {
  return refusal && refusal->batch_first_index > context.log.get_commit_index();
}

}  // namespace

std::optional<Refusal> find_droppable_batch(const Context& context, const Replicator& replicator) {
  const Quorum& quorum = context.get_quorum();
  for (const NodeId voter : quorum.get_voters()) {
    const std::optional<Refusal> refusal = get_refusal_report(context, replicator, voter).refusal;
    if (!is_uncommitted(context, refusal)) continue;
    const bool is_inherited = refusal->command.term != context.durable.term;
    const auto testifies = [&](NodeId id) {
      const RefusalReport report = get_refusal_report(context, replicator, id);
      return report.refusal && report.refusal->batch_first_index == refusal->batch_first_index &&
             (!is_inherited || report.has_never_voted);
    };
    if (quorum.is_blocked(testifies)) return refusal;
  }
  return std::nullopt;
}

bool is_stalled_by_refusal(const Context& context, const Replicator& replicator) {
  const Quorum& quorum = context.get_quorum();
  const auto refuses_uncommitted = [&](NodeId id) {
    return is_uncommitted(context, get_refusal_report(context, replicator, id).refusal);
  };
  return std::ranges::any_of(quorum.get_voters(), refuses_uncommitted) && !quorum.is_reached([&](NodeId id) {
    const Progress* follower = replicator.find_follower(id);
    const bool can_vote =
        id == context.self || (follower->is_active(context.now) && follower->acknowledgement.is_recovered);
    return can_vote && !get_refusal_report(context, replicator, id).refusal;
  });
}

}  // namespace quorate::consensus
