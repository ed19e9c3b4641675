#include "consensus/quorum.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>

namespace quorate::consensus {

Quorum::Quorum(std::vector<Membership> memberships) : memberships_(std::move(memberships)) {
  for (const Membership& membership : memberships_) {
    VoterSet& set = voter_sets_.emplace_back();
    std::map<std::string_view, size_t> site_indexes;
    for (const Member& member : membership.members) {
      if (!member.is_voter()) continue;
      const size_t site_index = site_indexes.emplace(member.config.site, site_indexes.size()).first->second;
      set.voters.push_back({member.id, site_index});
      voters_.push_back(member.id);
    }
    set.spans_two_sites = site_indexes.size() > 1;
  }
  std::ranges::sort(voters_);
  voters_.erase(std::unique(voters_.begin(), voters_.end()), voters_.end());
}

Index Quorum::VoterSet::get_voted_index(absl::FunctionRef<Index(NodeId)> get_vote) const {
  absl::InlinedVector<std::pair<Index, size_t>, 8> votes;  // With the voter's site, highest first.
  for (const Voter& voter : voters) votes.emplace_back(get_vote(voter.id), voter.site_index);
  std::ranges::sort(votes, std::greater());
  bool has_enough_sites = !spans_two_sites;
  for (size_t rank = 0; rank < votes.size(); ++rank) {
    has_enough_sites |= votes[rank].second != votes.front().second;
    if (rank >= votes.size() / 2 && has_enough_sites) return votes[rank].first;
  }
  return {};
}

bool Quorum::VoterSet::has_quorum(NodePredicate nodes) const {
  return get_voted_index([&](NodeId id) { return Index{nodes(id) ? 1U : 0U}; }) > Index();
}

bool Quorum::is_reached(NodePredicate nodes) const {
  return std::ranges::all_of(voter_sets_, [&](const VoterSet& set) { return set.has_quorum(nodes); });
}

bool Quorum::is_blocked(NodePredicate nodes) const {
  return std::ranges::none_of(voter_sets_, [&](const VoterSet& set) {
    return set.has_quorum([&](NodeId id) { return !nodes(id); });
  });
}

Index Quorum::get_voted_index(absl::FunctionRef<Index(NodeId)> get_vote) const {
  Index result{UINT64_MAX};
  for (const VoterSet& set : voter_sets_) result = std::min(result, set.get_voted_index(get_vote));
  return result;
}

uint64_t Quorum::hash_voters() const {
  uint64_t hash = 0;
  for (const NodeId id : voters_) hash += id.value;  // Each is a hash already.
  return hash;
}

bool Quorum::has_voter(NodeId id) const {
  return std::ranges::binary_search(voters_, id);
}

const Member* Quorum::find_member(NodeId id) const {
  const Member* member = memberships_.back().find_member(id);
  return member != nullptr ? member : memberships_.front().find_member(id);
}

}  // namespace quorate::consensus
