#pragma once

#include "base/mailbox.h"
#include "consensus/core.h"
#include "execution/engine.h"
#include "node/locks/lock_client.h"
#include "node/locks/lock_server.h"
#include "transport/transport.h"

namespace quorate::node {

// Connects this node's LockClient to the master's LockServer, and runs that server while this node is the
// master. submit is thread-safe; the rest runs on the network thread.
class LockRouter {
 public:
  LockRouter(std::function<void()> request_turn, transport::Transport& transport, NodeId self,
             execution::Engine& engine);

  // See Database::submit_lock_request.
  void submit(LockRequest request, Callback<LockOutcome> on_outcome);

  // Call in every turn, before the output of `core` lets a read of a later term pass. `master` is where
  // writes go.
  void run_turn(const consensus::Core* core, std::optional<LockClient::Master> master, TimePoint now);
  void receive_requests(NodeId peer, LockRequests requests);
  void receive_replies(LockReplies replies) { client_.receive_replies(std::move(replies)); }
  void report_connected(NodeId peer) { client_.report_connected(peer); }

  // Empty unless this node is the master.
  std::vector<sql::LockActivity> list_locks() const {
    return server_ ? server_->list_locks() : std::vector<sql::LockActivity>();
  }

  // Makes `task`, which has arrived in `term`, keep its connection's locks, or fail if they are lost.
  void apply_fence(Term term, LockFence fence, execution::Task& task);
  // Call before any client can see the batch that this master has `sealed`.
  void follow_key_changes(const execution::ExecutedBatch& sealed) {
    if (server_) server_->follow_key_changes(sealed.key_changes, sealed.batch.last_index);
  }

 private:
  // Returns null unless this node is the master of `term`.
  LockServer* find_server(Term term);
  void resume_writes(std::vector<execution::CommandId> ids);
  void send_requests(NodeId master, LockRequests requests);
  void send_replies(NodeId node, const LockReplies& replies);

  const std::function<void()> request_turn_;
  transport::Transport& transport_;
  const NodeId self_;
  execution::Engine& engine_;
  const consensus::Core* core_ = nullptr;

  Mailbox<std::pair<LockRequest, Callback<LockOutcome>>> requests_;
  LockClient client_;
  std::optional<LockServer> server_;
  Term server_term_;
};

}  // namespace quorate::node
