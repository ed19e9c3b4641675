#include "node/activity/activity_service.h"

#include <absl/cleanup/cleanup.h>

#include "execution/worker_pool.h"

namespace quorate::node {
namespace {

constexpr Duration kDirectoryTimeout = std::chrono::seconds(1);
constexpr Duration kPeerTimeout = std::chrono::seconds(2);

template <typename T>
void append_elements(std::vector<T>& target, std::vector<T> elements) {
  std::ranges::move(elements, std::back_inserter(target));
}

}  // namespace

void ActivityService::set_directory(SessionDirectory* directory) {
  const std::lock_guard lock(directory_mutex_);
  directory_ = directory;
}

sql::ClusterActivity ActivityService::collect_activity() {
  std::vector<NodeId> nodes = read_node_state_(false).reachable_peers;
  nodes.push_back(make_node_id(self_));
  return call_nodes(nodes, std::nullopt);
}

bool ActivityService::signal_session(NodeId node, sql::SessionSignal signal) {
  return !call_nodes({&node, 1}, signal).sessions.empty();
}

std::string ActivityService::answer_request(NodeId peer, std::string_view request) {
  if (transport::has_only_backup_key(peer)) throw DecodeError("the backup key gives no access to sessions");
  return encode(report_activity(decode<std::optional<sql::SessionSignal>>(request)));
}

sql::ClusterActivity ActivityService::report_activity(std::optional<sql::SessionSignal> signal) {
  std::vector<std::future<std::vector<sql::SessionActivity>>> parts;
  if (const std::lock_guard lock(directory_mutex_); directory_ != nullptr)
    parts = directory_->visit_sessions(signal);
  sql::ClusterActivity activity;
  if (!signal) activity.locks = read_node_state_(true).locks;
  const TimePoint deadline = Clock::now() + kDirectoryTimeout;
  for (auto& part : parts) {
    try {
      if (part.wait_until(deadline) == std::future_status::ready)
        append_elements(activity.sessions, part.get());
    } catch (const std::future_error&) {
      continue;  // Its thread has stopped, and has no sessions.
    }
  }
  for (sql::SessionActivity& session : activity.sessions) {
    session.node = make_node_id(self_);
    session.node_name = self_.name;
  }
  return activity;
}

sql::ClusterActivity ActivityService::call_nodes(std::span<const NodeId> nodes,
                                                 std::optional<sql::SessionSignal> signal) {
  execution::WorkerPool::report_blocking(true);
  const absl::Cleanup end_blocking = [] { execution::WorkerPool::report_blocking(false); };
  const TimePoint deadline = Clock::now() + kPeerTimeout;
  std::vector<std::future<std::string>> replies;
  for (const NodeId node : nodes) {
    if (node != make_node_id(self_))
      replies.push_back(rpc_.call(node, encode(signal), RpcEndpoint::Service::kActivity));
  }
  sql::ClusterActivity activity =
      replies.size() < nodes.size() ? report_activity(signal) : sql::ClusterActivity();
  activity.database_name = config_.name;
  for (std::future<std::string>& reply : replies) {
    try {
      if (reply.wait_until(deadline) != std::future_status::ready) continue;
      auto part = decode<sql::ClusterActivity>(reply.get());
      append_elements(activity.sessions, std::move(part.sessions));
      append_elements(activity.locks, std::move(part.locks));
    } catch (const std::future_error&) {
      continue;  // The calls to that peer have been abandoned.
    }
  }
  return activity;
}

}  // namespace quorate::node
