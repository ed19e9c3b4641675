#pragma once

#include <algorithm>

#include "consensus/message.h"

namespace quorate::consensus {

// The shared votes of one term that a follower may count together: those of the latest list version.
class VoteTally {
 public:
  void add_votes(const SharedVotes& shared) {
    if (shared.list_version < latest_.list_version) return;
    if (shared.list_version > latest_.list_version) latest_ = {shared.list_version};
    raise_votes(shared.votes);
  }

  // Adds `votes` whatever their list version.
  void raise_votes(const std::vector<Vote>& votes) {
    for (const Vote& vote : votes) {
      const auto known = std::ranges::find(latest_.votes, vote.voter, &Vote::voter);
      if (known == latest_.votes.end()) {
        latest_.votes.push_back(vote);
      } else {
        known->index = std::max(known->index, vote.index);
      }
    }
  }

  Index get_vote(NodeId voter) const {
    const auto vote = std::ranges::find(latest_.votes, voter, &Vote::voter);
    return vote == latest_.votes.end() ? Index() : vote->index;
  }

 private:
  SharedVotes latest_;
};

}  // namespace quorate::consensus
