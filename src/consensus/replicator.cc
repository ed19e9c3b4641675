#include "consensus/replicator.h"

#include <algorithm>
#include <utility>

namespace quorate::consensus {

Replicator::Replicator(Context& context, const PeerMonitor& peers) : context_(context), peers_(peers) {
  update_followers();
}

const Progress* Replicator::find_follower(NodeId id) const {
  const auto follower = std::ranges::find(followers_, id, &Progress::id);
  return follower == followers_.end() ? nullptr : &*follower;
}

Index Replicator::get_vote(NodeId id) const {
  return id == context_.self ? context_.log.get_voted_index() : find_follower(id)->get_vote();
}

Index Replicator::get_unforced_vote(NodeId id) const {
  return id == context_.self ? context_.log.get_voted_index() : find_follower(id)->get_unforced_vote();
}

bool Replicator::has_never_voted_for(NodeId id, LogPosition position) const {
  if (id == context_.self) return is_more_recent(position, context_.log.get_vote_bound());
  const Progress* follower = find_follower(id);
  return follower != nullptr && follower->has_never_voted_for(position);
}

// A follower counts the votes of its own site, and those that this master has sent.
Index Replicator::get_commit_bound() const {
  const Quorum& quorum = context_.get_quorum();
  const Index end_index = context_.log.get_end().index;
  const LogPosition committed = context_.log.get_committed();
  // An earlier master may have committed the inherited batches, and followers may disagree on the sites.
  if (committed.term != context_.durable.term || quorum.get_memberships().size() != 1 ||
      context_.options.shares_votes_between_sites)
    return end_index;
  Index bound = committed.index;
  for (const Progress& follower : followers_) {
    bound = std::max(bound, quorum.get_voted_index([&](NodeId id) {
      const Progress* other = find_follower(id);
      return other != nullptr && other->site == follower.site ? end_index : sent_votes_.get_vote(id);
    }));
  }
  return bound;
}

Progress* Replicator::find_mutable_follower(NodeId id) {
  update_followers();
  return const_cast<Progress*>(find_follower(id));
}

Progress Replicator::make_progress(const Member& member) {
  Progress follower{.id = member.id,
                    .site = member.config.site,
                    .is_in_own_site = member.config.site == peers_.get_own_site(),
                    .incarnation = context_.get_incarnation(member.id),
                    .delivery_time = context_.now};
  start_probe(follower);
  return follower;
}

void Replicator::update_followers() {
  const Quorum& quorum = context_.get_quorum();
  if (const uint64_t version = context_.log.get_memberships().get_version(); version != membership_version_) {
    membership_version_ = version;
    // A follower with another site is added again.
    std::erase_if(followers_, [&](const Progress& follower) {
      const Member* member = quorum.find_member(follower.id);
      return member == nullptr || (!member->config.is_voter && !quorum.has_voter(follower.id)) ||
             member->config.site != follower.site;
    });
    for (const Membership& membership : quorum.get_memberships()) {
      for (const Member& member : membership.members) {
        if (member.id == context_.self || !member.config.is_voter || find_follower(member.id)) continue;
        followers_.push_back(make_progress(*quorum.find_member(member.id)));
      }
    }
  }
  if (std::exchange(incarnation_list_version_, context_.incarnation_list_version) ==
      context_.incarnation_list_version)
    return;
  for (Progress& follower : followers_) {
    if (follower.incarnation == context_.get_incarnation(follower.id)) continue;
    follower = make_progress(*quorum.find_member(follower.id));
  }
}

void Replicator::on_acknowledgement(NodeId from, Acknowledgement acknowledgement) {
  const TimePoint now = context_.now;
  const Index end_index = context_.log.get_end().index;
  context_.merge_incarnations(acknowledgement.incarnations);
  Progress* follower = find_mutable_follower(from);
  if (follower == nullptr ||
      std::max(acknowledgement.received_index, acknowledgement.voted_index) > end_index)
    return;

  follower->acknowledgement_time = now;
  if (acknowledgement.received_index > follower->acknowledgement.received_index ||
      acknowledgement.received_index > acknowledgement.voted_index ||
      acknowledgement.received_index == end_index)
    follower->delivery_time = now;
  if (acknowledgement.is_recovered) {
    follower->confirmed_round = std::max(follower->confirmed_round, acknowledgement.round);
    follower->confirmed_index = std::max(follower->confirmed_index, acknowledgement.received_index);
  }
  if (acknowledgement.received_index > follower->received_index) {
    follower->received_index = acknowledgement.received_index;
    follower->receipt_time = now;
    if (const ByteWindow::Range* oldest = follower->unreceived.find_oldest_range()) {
      follower->queue_delay = std::max(now - oldest->time - get_round_trip(*follower), Duration());
    }
    if (follower->relayed && follower->relayed->last_index <= follower->received_index)
      follower->relayed.reset();
    follower->next_index = std::max(follower->next_index, follower->received_index + 1);
  }
  follower->unreceived.release_through(follower->received_index);
  // A follower that has refused a batch queues nothing for execution.
  const Index released_index =
      acknowledgement.refusal ? acknowledgement.flushed_index : acknowledgement.voted_index;
  follower->unvoted.release_through(released_index);
  if (released_index >= follower->marker_index) {
    // Without any lag, this marker's vote takes one round trip, and the next marker's another.
    follower->caught_up_time = released_index == end_index ? now : follower->marker_time;
    follower->caught_up_time += 2 * get_round_trip(*follower);
    follower->marker_index = end_index;
    follower->marker_time = now;
  }
  follower->acknowledgement = std::move(acknowledgement);
}

void Replicator::on_probe_reply(NodeId from, const ProbeReply& reply) {
  Progress* follower = find_mutable_follower(from);
  if (follower == nullptr || follower->probe_id != reply.id) return;
  const auto common_index = find_common_prefix(context_.log.get_shape(), reply.log);
  if (!common_index) return;
  follower->probe_id.reset();
  follower->received_index = *common_index;
  rewind_follower(*follower);
}

void Replicator::on_peer_connected(NodeId peer) {
  if (Progress* follower = find_mutable_follower(peer)) start_probe(*follower);
}

// Otherwise a batch on a slow link would look lost, and its further copies would delay all later batches.
void Replicator::on_transfer_progress(NodeId peer) {
  if (Progress* follower = find_mutable_follower(peer))
    follower->receipt_time = follower->delivery_time = context_.now;
}

void Replicator::start_probe(Progress& follower) {
  follower.probe_id = ++probe_count_;
  follower.probe_time = {};
}

// Sends again all that `follower` has not received.
void Replicator::rewind_follower(Progress& follower) {
  follower.next_index = follower.received_index + 1;
  follower.announced_commit_index = {};
  follower.announced_site_index = {};
  follower.relayed.reset();
  follower.unreceived = {};
  follower.unvoted.truncate_after(follower.received_index);
}

void Replicator::run_timers() {
  for (Progress& follower : followers_) {
    if (!follower.probe_id) detect_loss(follower);
    if (follower.probe_id && context_.now - follower.probe_time >= kRequestInterval) {
      follower.probe_time = context_.now;
      context_.send_message(follower.id, Probe{*follower.probe_id});
    }
  }
  const bool has_new_batch = std::exchange(end_index_, context_.log.get_end().index) != end_index_;
  if (has_new_batch) batch_timer_.record_send(context_.now, peers_.get_piggyback_delay());
  if (expects_batch()) context_.request_wakeup(batch_timer_.get_deadline());
  for (Progress& follower : followers_) send_batches(follower);
  for (Progress& follower : followers_) send_announcement(follower, has_new_batch);
}

void Replicator::send_read_reply(NodeId requester, const ReadIndexReply& reply) {
  Progress* follower = expects_batch() ? find_mutable_follower(requester) : nullptr;
  if (follower == nullptr) return context_.send_message(requester, reply);
  if (!follower->read_reply || follower->read_reply->id < reply.id) follower->read_reply = reply;
}

// Returns how far overdue the report is that `follower` has received more. A link with a queue gets
// more time, since a second copy would only lengthen that queue.
Duration Replicator::get_receipt_delay(const Progress& follower) const {
  const ByteWindow::Range* oldest = follower.unreceived.find_oldest_range();
  if (oldest == nullptr) return {};
  return context_.now - std::max(oldest->time + get_round_trip(follower), follower.receipt_time) -
         get_transfer_allowance(oldest->byte_count) - follower.queue_delay;
}

Duration Replicator::get_round_trip(const Progress& follower) const {
  return peers_.get_round_trip(follower.id).value_or(Duration());
}

void Replicator::detect_loss(Progress& follower) {
  const ByteWindow::Range* oldest = follower.unreceived.find_oldest_range();
  if (oldest == nullptr) return;
  const auto& relayed = follower.relayed;
  const bool is_relayed = relayed && relayed->first_index <= oldest->last_index;
  const Progress* relay = is_relayed ? find_follower(relayed->relay) : nullptr;
  if (relay == nullptr) {
    if (get_receipt_delay(follower) >= kResendTimeout) start_probe(follower);
  } else if (relay->received_index < oldest->last_index) {
    // The batches may be queued behind the relay's own, so the relay's progress counts.
    follower.receipt_time = context_.now;
    if (!can_relay(*relay)) rewind_follower(follower);
  } else if (get_receipt_delay(follower) >= kRelayTimeout) {
    // After a relay that worked, a late report is more likely a lost packet than a broken link.
    if (follower.received_index < relayed->first_index)
      follower.relay_bypass_end = context_.now + kRelayBypassPeriod;
    rewind_follower(follower);
  }
}

bool Replicator::can_relay(const Progress& follower) const {
  return !follower.probe_id && get_receipt_delay(follower) < kRelayTimeout;
}

bool Replicator::can_send(const Progress& follower) const {
  return !follower.probe_id && follower.unvoted.get_byte_count() < context_.options.max_unvoted_bytes;
}

bool Replicator::is_in_same_remote_site(const Progress& follower, const Progress& other) const {
  return other.id != follower.id && other.site == follower.site && !other.probe_id &&
         !follower.is_in_own_site;
}

bool Replicator::can_share_copy(const Progress& follower, const Progress& other) const {
  return !context_.options.sends_to_each_voter && is_in_same_remote_site(follower, other);
}

// Two followers at different indexes behind a full link would each take half of it for good. So the one
// ahead waits for the other, and they then share one copy, unless that would hold up commits.
bool Replicator::should_wait_for_site(const Progress& follower) const {
  const LocalLog& log = context_.log;
  const Index commit_index = log.get_commit_index();
  const auto is_worth_waiting_for = [&](const Progress& other) {
    const bool is_behind = other.next_index < follower.next_index ||
                           (other.next_index == follower.next_index && !can_send(other));
    // It may have a whole log to copy, while `follower` lacks a few batches.
    const bool is_far_behind = log.is_in_tail(follower.next_index) && !log.is_in_tail(other.next_index);
    return is_behind && !is_far_behind &&
           (follower.next_index <= commit_index || other.next_index > commit_index) &&
           other.unreceived.get_byte_count() >= context_.options.max_unvoted_bytes / 2 &&
           can_share_copy(follower, other) && can_relay(other);
  };
  return std::ranges::any_of(followers_, is_worth_waiting_for) && !completes_quorum(follower);
}

// Whether the followers that have been sent all commits are a quorum with `follower`, but not without it.
bool Replicator::completes_quorum(const Progress& follower) const {
  const auto is_current = [&](NodeId id) {
    const Progress* other = find_follower(id);
    return id == context_.self || (other != nullptr && other->is_active(context_.now) &&
                                   other->next_index > context_.log.get_commit_index());
  };
  const Quorum& quorum = context_.get_quorum();
  return !quorum.is_reached(is_current) &&
         quorum.is_reached([&](NodeId id) { return id == follower.id || is_current(id); });
}

void Replicator::send_batches(Progress& follower) {
  LocalLog& log = context_.log;
  while (follower.next_index <= log.get_end().index && can_send(follower) &&
         !should_wait_for_site(follower)) {
    Index last_index = log.get_end().index;
    for (const Progress& other : followers_) {
      if (other.next_index <= follower.next_index || !can_share_copy(follower, other)) continue;
      last_index = std::min(last_index, other.next_index - 1);
    }
    auto batches = log.read_batches(follower.next_index, last_index, context_.options.max_append_bytes);
    if (!batches) return;
    if (batches->empty()) {
      context_.send_message(follower.id, LogUnavailable{follower.next_index});
      start_probe(follower);
      follower.probe_time = context_.now;
      return;
    }
    send_append(follower, std::move(*batches));
  }
}

void Replicator::send_append(Progress& follower, std::vector<Batch> batches) {
  const Index first_index = follower.next_index;
  const ByteWindow::Range range{batches.empty() ? first_index - 1 : batches.back().last_index,
                                get_byte_count(batches), context_.now};
  Append append{.master = context_.self,
                .batches = std::move(batches),
                .committed = context_.log.get_committed(),
                .votes = get_uncommitted_votes()};
  sent_votes_.raise_votes(append.votes.votes);
  const Index site_index = std::min(get_site_commit_index(follower), range.last_index);
  const auto record_send = [&](Progress& receiver) {
    if (const auto reply = std::exchange(receiver.read_reply, std::nullopt))
      append.read_replies.push_back({receiver.id, *reply});
    receiver.announced_site_index = site_index;
    receiver.announced_commit_index = std::min(context_.log.get_commit_index(), range.last_index);
    if (range.byte_count == 0) return;
    receiver.next_index = range.last_index + 1;
    receiver.unreceived.add_range(range);
    receiver.unvoted.add_range(range);
  };

  if (!append.batches.empty()) append.previous_term = context_.log.get_term_at(first_index - 1);
  for (Progress& other : followers_) {
    if (context_.options.sends_to_each_voter && is_in_same_remote_site(follower, other)) {
      // Each forwards its copy, so both get whichever is first. One that is catching up neither gives nor
      // takes.
      if (other.next_index >= first_index && first_index > context_.log.get_commit_index())
        append.relay_to.push_back(other.id);
    }
    if (other.next_index != first_index || !can_share_copy(follower, other)) continue;
    if (context_.now < other.relay_bypass_end || !can_send(other) || !can_relay(follower)) continue;
    append.relay_to.push_back(other.id);
    if (range.byte_count > 0) {
      other.relayed = {follower.id, other.relayed ? other.relayed->first_index : first_index,
                       range.last_index};
    }
    record_send(other);
  }
  record_send(follower);
  context_.send_message(follower.id, std::move(append));
}

SharedVotes Replicator::get_uncommitted_votes() const {
  SharedVotes shared{context_.incarnation_list_version};
  for (const NodeId voter : context_.get_quorum().get_voters()) {
    if (const Index index = get_unforced_vote(voter); index > context_.log.get_commit_index())
      shared.votes.push_back({voter, index});
  }
  return shared;
}

// Returns the index that the site of `follower` can commit once it adds its own votes to those held here.
Index Replicator::get_site_commit_index(const Progress& follower) const {
  if (follower.is_in_own_site) return {};
  return context_.get_quorum().get_voted_index([&](NodeId id) {
    const Progress* other = find_follower(id);
    return other != nullptr && other->site == follower.site ? context_.log.get_end().index : get_vote(id);
  });
}

bool Replicator::needs_announcement(const Progress& follower) const {
  const Index sent_index = follower.next_index - 1;
  if (follower.probe_id || follower.announced_commit_index >= sent_index) return false;
  return follower.announced_commit_index < context_.log.get_commit_index() ||
         follower.announced_site_index < std::min(get_site_commit_index(follower), sent_index);
}

// Sends what no batch has carried. Under load the commit index and the votes wait for the next batch, except
// within this site, where that wait would be a large part of the clients' latency over the floor.
void Replicator::send_announcement(Progress& follower, bool has_new_batch) {
  if ((!expects_batch() || follower.is_in_own_site) && needs_announcement(follower))
    send_append(follower, {});
  if (follower.read_reply && (has_new_batch || !expects_batch()))
    context_.send_message(follower.id, *std::exchange(follower.read_reply, std::nullopt));
}

}  // namespace quorate::consensus
