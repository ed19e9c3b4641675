#include "consensus/cluster_identity.h"

#include <utility>

namespace quorate::consensus {

bool ClusterIdentity::admit_message(NodeId from, const Message& message) {
  ClusterId& own_id = context_.durable.cluster_id;
  const ClusterId id = message.cluster_id;
  std::map<NodeId, ClusterId>& other_ids = context_.other_cluster_ids;
  if (id == own_id) {
    other_ids.erase(from);
    return true;
  }
  const bool is_first_refusal = std::exchange(other_ids[from], id) != id;
  if (can_become(id, own_id)) return true;
  const bool is_from_master = std::holds_alternative<Heartbeat>(message.body);
  if (!is_provisional(id)) {
    context_.other_cluster_contact_time = context_.now;
    context_.has_heard_other_master |= is_from_master;
  }

  if (can_become(own_id, id) && can_become(get_formation_id(), id)) {
    // A node with an intact disk and no final ID took part in the formation, and only missed the first
    // commit.
    const bool is_founder =
        !context_.durable.is_disk_suspect && context_.get_quorum().find_member(from) != nullptr;
    const bool is_in_own_log = context_.log.get_memberships().get_latest().cluster_id == id;
    if (is_prevailing(id) || is_founder || is_in_own_log ||
        is_vouched_for(id, is_from_master || context_.is_trusted_by_operator() ||
                               is_prevailing_in_sender_membership(message)) ||
        (is_from_master && is_only_known_cluster(id)))
      own_id = id;
    return own_id == id;
  }
  if (!is_first_refusal) return false;
  const Member* member = context_.get_quorum().find_member(from);
  const std::string name = member != nullptr ? member->config.name : fmt::format("{:016x}", from);
  context_.output.actions.emplace_back(
      is_prevailing(id)
          ? Alarm{fmt::format("the data directory belongs to another cluster: its cluster ID is "
                              "{:016x}, but the peers have {:016x}",
                              own_id, id),
                  /*is_fatal=*/true}
          : Alarm{fmt::format(R"(node "{}" belongs to another cluster: its cluster ID is {:016x}, )"
                              "but this node has {:016x}",
                              name, id, own_id)});
  return false;
}

ClusterId ClusterIdentity::get_formation_id() const {
  const ClusterId logged_id = context_.log.get_memberships().get_latest().cluster_id;
  if (logged_id != ClusterId()) return {logged_id.value & kRestoreHashMask};
  return context_.durable.is_disk_suspect ? ClusterId() : context_.durable.formation_id;
}

// One peer may have been started on the wrong directory. A set that intersects every quorum is the cluster.
bool ClusterIdentity::is_prevailing_in(const Quorum& quorum, ClusterId id) const {
  return quorum.is_blocked([&](NodeId voter) {
    const auto entry = context_.other_cluster_ids.find(voter);
    return entry != context_.other_cluster_ids.end() && entry->second == id;
  });
}

bool ClusterIdentity::is_prevailing(ClusterId id) const {
  const Quorum& quorum = context_.get_quorum();
  // A directory from other hosts knows none of this node's peers.
  return quorum.find_member(context_.self) != nullptr
             ? is_prevailing_in(quorum, id)
             : is_prevailing_in(Quorum({make_membership(context_.options.nodes)}), id);
}

// The cluster file may list voters that the cluster lacks, such as a learner, and so overstate the quorums.
bool ClusterIdentity::is_prevailing_in_sender_membership(const Message& message) const {
  const auto* reply = std::get_if<RecoveryReply>(&message.body);
  if (reply == nullptr) return false;
  const Quorum quorum(reply->memberships);
  return quorum.find_member(context_.self) != nullptr && is_prevailing_in(quorum, message.cluster_id);
}

// Another listed node could found or belong to a second cluster that has this node as a member too.
bool ClusterIdentity::is_only_known_cluster(ClusterId id) const {
  const auto is_compatible = [&](const auto& entry) {
    return entry.second == id || can_become(entry.second, id);
  };
  return context_.options.nodes.size() == 1 && !context_.has_member_marker &&
         context_.durable.cluster_id == ClusterId() && context_.now - start_time_ >= kDiscoveryPeriod &&
         std::ranges::all_of(context_.other_cluster_ids, is_compatible);
}

// An earlier cluster may list this node too. So the marker or a node of this node's own list must have `id`,
// and no such node another.
bool ClusterIdentity::is_vouched_for(ClusterId id, bool is_authoritative) const {
  bool has_witness = id == context_.marker_cluster_id;
  for (const auto& [peer, peer_id] : context_.other_cluster_ids) {
    if (context_.get_quorum().find_member(peer) == nullptr) continue;
    if (peer_id != id && !can_become(peer_id, id)) return false;
    has_witness |= is_authoritative && peer_id == id;
  }
  return has_witness;
}

}  // namespace quorate::consensus
