#pragma once

#include "consensus/core.h"
#include "execution/engine.h"
#include "node/pacer.h"
#include "node/write/preparation_reports.h"
#include "node/write/write_tracker.h"
#include "transport/transport.h"

namespace quorate::node {

// Carries writes from client threads to the master's queue, over the network if the master is another
// node. submit and cancel are thread-safe; the rest runs on the network thread.
class WriteRouter {
 public:
  // Where writes go.
  struct Target {
    NodeId master;
    Term term;

    bool operator==(const Target&) const = default;
  };

  // `find_master` returns this node's Master if it is the master of that term.
  WriteRouter(std::function<void()> request_turn, transport::Transport& transport, NodeId self,
              execution::OriginId origin, std::function<execution::Master*(Term)> find_master,
              ApplyFence apply_fence);

  // Takes a write that get_admission() has admitted.
  void submit(SubmittedWrite write) { push_request(std::move(write)); }
  void cancel(ConnectionId connection_id) { push_request(connection_id); }

  // See Pacer::run_if_due. `core` is null until consensus has started.
  TimePoint escalate_if_due(TimePoint now, const consensus::Core* core);

  // See WriteTracker::connect_master for when a target may be set.
  void set_target(std::optional<Target> target);
  const std::optional<Target>& get_target() const { return target_; }
  void report_connected(NodeId peer);
  // Tells the master which of its announcements `engine` has executed. Call when that has changed, and about
  // every 10 ms, since a message can be lost.
  void report_preparations(const execution::Engine& engine);
  void receive_escalation(NodeId peer, const Escalation& escalation, const consensus::Core& core);

  // Call about every 10 ms. See LagMonitor.
  void exchange_lags(const consensus::Core& core, Index installed_index, TimePoint now);

  const execution::RoundInterval& get_rounds() const { return round_interval_source_; }
  Duration get_round_interval() const { return round_interval_; }
  Admission& get_admission() { return tracker_.get_admission(); }
  WriteTracker& get_tracker() { return tracker_; }

 private:
  using Request = std::variant<SubmittedWrite, ConnectionId>;

  void push_request(Request request);
  void process_requests();
  void publish_preparation_status(const consensus::Core& core);
  void report_load_waiters(TimePoint now);
  void update_round_interval(Index installed_index, TimePoint now);
  void send_message(NodeId peer, const Escalation& escalation);
  void send_escalation(const Escalation& escalation);
  void accept_escalation(const Escalation& escalation);

  transport::Transport& transport_;
  const NodeId self_;
  const std::function<execution::Master*(Term)> find_master_;
  const ApplyFence apply_fence_;

  Mailbox<Request> requests_;
  Pacer pacer_;
  execution::RoundInterval round_interval_source_;
  Duration round_interval_ = execution::RoundInterval::kMinInterval;
  WriteTracker tracker_;
  std::optional<Target> target_;

  Term filter_term_;
  EscalationFilter filter_;
  LagMonitor lags_;
  TimePoint refusal_report_expiry_;  // See Escalation::is_refusing.
  // On the master, for the term of `target_`.
  struct LoadWaiterReports {
    std::map<NodeId, execution::OriginId> origins;  // Of the peers that have sent writes.
    uint64_t version = 0;
    std::vector<execution::LoadWaiters::Connection> connections;
    TimePoint next_report_at;
    bool must_report = false;
  };
  LoadWaiterReports load_waiters_;
  const execution::OriginId origin_;
  PreparationReports preparations_;
  std::optional<execution::PreparationStatus> published_status_;  // To the master of `target_`.
};

}  // namespace quorate::node
