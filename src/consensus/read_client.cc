#include "consensus/read_client.h"

namespace quorate::consensus {
namespace {

// The oldest are dropped. The reply to a later request of the same node serves their reads.
constexpr size_t kMaxProxiedRequestCount = 4096;

}  // namespace

void ReadClient::on_request(NodeId from, Incarnation incarnation, const ReadIndexRequest& request) {
  if (!context_.is_fed_by_master()) return;  // It would ask a proxy in turn.
  if (proxied_requests_.size() == kMaxProxiedRequestCount) proxied_requests_.pop_front();
  proxied_requests_.push_back({add_read(), from, incarnation, request.id});
}

void ReadClient::on_reply(const ReadIndexReply& reply) {
  const ReadId id{reply.id};
  if (reply.requester != context_.incarnation || id <= completed_ || id > requested_) return;
  answered_ = std::max(answered_, id);
  progress_time_ = context_.now;
  ReadId& latest_id = uncommitted_replies_[reply.index];
  latest_id = std::max(latest_id, id);
}

void ReadClient::complete_reads() {
  const Index commit_index = context_.log.get_commit_index();
  while (!uncommitted_replies_.empty() && uncommitted_replies_.begin()->first <= commit_index) {
    const auto [index, id] = *uncommitted_replies_.begin();
    uncommitted_replies_.erase(uncommitted_replies_.begin());
    if (id <= completed_) continue;
    completed_ = id;
    last_read_index_ = index;
    context_.output.actions.emplace_back(ReadIndexReady{id, index});
    for (; !proxied_requests_.empty() && proxied_requests_.front().read_id <= id;
         proxied_requests_.pop_front()) {
      const ProxiedRequest& request = proxied_requests_.front();
      context_.send_message(request.requester,
                            ReadIndexReply{request.incarnation, request.request_id, index});
    }
  }
}

TimePoint ReadClient::get_next_request_time() const {
  if (requested_ == latest_ && request_term_ == context_.durable.term) return request_time_ + kResendTimeout;
  const PiggybackTimer& votes = context_.vote_timer;
  if (context_.master == context_.self || votes.get_send_time() == context_.now) return context_.now;
  const bool has_open_request = requested_ != answered_;
  return std::max(has_open_request ? request_time_ + kReadRequestSpacing : context_.now,
                  votes.get_deadline());
}

void ReadClient::run_timers() {
  complete_reads();
  // A request also confirms the term, which only a recovered node may do.
  if (!has_pending_reads() || !context_.master || !context_.is_recovered) return;
  if (const TimePoint due_time = get_next_request_time(); context_.now < due_time) {
    context_.request_wakeup(due_time);
    return;
  }
  if (requested_ == answered_) progress_time_ = context_.now;
  requested_ = latest_;
  request_term_ = context_.durable.term;
  request_time_ = context_.now;
  context_.send_message(choose_receiver(), ReadIndexRequest{latest_.value});
}

NodeId ReadClient::choose_receiver() {
  // The proxy gets another timeout after each bypass, since the master may be the unreachable one.
  if (context_.now - std::max(progress_time_, proxy_bypass_end_) >= kResendTimeout)
    proxy_bypass_end_ = context_.now + kRelayBypassPeriod;
  if (context_.is_fed_by_master() || context_.now < proxy_bypass_end_) return *context_.master;
  return fetch_client_.find_local_voter_source().value_or(*context_.master);
}

}  // namespace quorate::consensus
