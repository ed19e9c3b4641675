#include "node/locks/lock_router.h"

#include "base/metrics.h"
#include "node/upstream.h"

namespace quorate::node {

LockRouter::LockRouter(std::function<void()> request_turn, transport::Transport& transport, NodeId self,
                       execution::Engine& engine)
    : request_turn_(std::move(request_turn)),
      transport_(transport),
      self_(self),
      engine_(engine),
      client_(engine.get_origin(), std::bind_front(&LockRouter::send_requests, this)) {}

void LockRouter::submit(LockRequest request, Callback<LockOutcome> on_outcome) {
  if (requests_.push({std::move(request), std::move(on_outcome)})) request_turn_();
}

void LockRouter::run_turn(const consensus::Core* core, std::optional<LockClient::Master> master,
                          TimePoint now) {
  core_ = core;
  if (core != nullptr) client_.report_term(core->get_term());
  if (master && master->term != core->get_term()) master.reset();
  for (auto& [request, on_outcome] : requests_.take_all())
    client_.submit(std::move(request), std::move(on_outcome));
  client_.flush(master, now);
  if (server_ && find_server(server_term_) == nullptr) server_.reset();
  if (server_) server_->poll(now);
  static auto& key_gauge =
      metrics::get_gauge("quorate_locked_keys", "Locked rows and advisory keys, on the master");
  static auto& waiter_gauge =
      metrics::get_gauge("quorate_lock_waiters", "Clients that wait for a lock, on the master");
  key_gauge.Set(server_ ? static_cast<double>(server_->get_table().get_key_count()) : 0);
  waiter_gauge.Set(server_ ? static_cast<double>(server_->get_table().get_waiter_count()) : 0);
}

void LockRouter::receive_requests(NodeId peer, LockRequests requests) {
  if (LockServer* server = find_server(requests.term))
    server->receive_requests(peer, std::move(requests), Clock::now());
}

void LockRouter::apply_fence(Term term, LockFence fence, execution::Task& task) {
  LockServer* server = find_server(term);
  const bool is_admitted =
      server != nullptr ? server->admit_write(task, std::move(fence)) : !fence.is_required;
  if (!is_admitted) task.replace_with_failure(make_lost_lock_error());
}

LockServer* LockRouter::find_server(Term term) {
  if (core_ == nullptr || core_->get_term() != term || core_->get_role() != consensus::Role::kMaster)
    return nullptr;
  if (!server_ || server_term_ != term) {
    server_term_ = term;
    server_.emplace(LockServer::Host{
                        .send_replies = std::bind_front(&LockRouter::send_replies, this),
                        .get_installed_index = [this] { return engine_.get_replica().get_installed_index(); },
                        // A non-voter's pings can be too rare to show a silence of kLockLeaseTimeout.
                        .is_reachable =
                            [this](NodeId node) {
                              return node == self_ ||
                                     (core_->get_membership().has_voter(node) && core_->get_round_trip(node));
                            },
                        .resume_writes = std::bind_front(&LockRouter::resume_writes, this)},
                    engine_.get_locked_rows(),
                    // It may not have executed the log that it has inherited.
                    std::max(engine_.get_replica().get_installed_index(), core_->get_flushed_index()));
  }
  return &*server_;
}

void LockRouter::resume_writes(std::vector<execution::CommandId> ids) {
  execution::Master* master = engine_.find_master();
  if (master == nullptr) return;
  master->resume_lock_waiters(std::move(ids));
  master->poll();
}

void LockRouter::send_requests(NodeId master, LockRequests requests) {
  if (master == self_) return receive_requests(self_, std::move(requests));
  transport_.send(master, transport::Channel::kEscalation,
                  encode(UpstreamKind::kLockRequests) + encode(requests));
}

void LockRouter::send_replies(NodeId node, const LockReplies& replies) {
  if (node == self_) return client_.receive_replies(replies);
  transport_.send(node, transport::Channel::kEscalation,
                  encode(UpstreamKind::kLockReplies) + encode(replies));
}

}  // namespace quorate::node
