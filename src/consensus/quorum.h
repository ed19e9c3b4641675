// The quorum rule: a majority of the voters that spans two sites, if the voters do.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "consensus/membership.h"

namespace quorate::consensus {

// A set of nodes, as its membership test.
using NodePredicate = absl::FunctionRef<bool(NodeId)>;

// While a change of membership is uncommitted, a quorum is one of both the old and the new membership.
class Quorum {
 public:
  explicit Quorum(std::vector<Membership> memberships);

  bool is_reached(NodePredicate nodes) const;
  // Whether `nodes` intersect every quorum of each membership.
  bool is_blocked(NodePredicate nodes) const;
  // Returns the greatest index that a quorum has voted for.
  Index get_voted_index(absl::FunctionRef<Index(NodeId)> get_vote) const;

  const std::vector<Membership>& get_memberships() const { return memberships_; }
  // The nodes that vote in any of the memberships, sorted.
  const std::vector<NodeId>& get_voters() const { return voters_; }
  uint64_t hash_voters() const;  // Of get_voters.
  bool has_voter(NodeId id) const;
  // Looks in the newest membership first. Returns nullptr if none has `id`.
  const Member* find_member(NodeId id) const;

 private:
  struct Voter {
    NodeId id;
    size_t site_index;
  };
  struct VoterSet {
    std::vector<Voter> voters;
    bool spans_two_sites;

    Index get_voted_index(absl::FunctionRef<Index(NodeId)> get_vote) const;
    bool has_quorum(NodePredicate nodes) const;
  };

  std::vector<Membership> memberships_;
  std::vector<VoterSet> voter_sets_;
  std::vector<NodeId> voters_;
};

}  // namespace quorate::consensus
