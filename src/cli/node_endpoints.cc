#include "cli/node_endpoints.h"

#include <spdlog/async.h>

#include <boost/json/serialize.hpp>
#include <future>

#include "base/cpu/thread_metrics.h"
#include "base/derived_keys.h"
#include "base/metrics.h"
#include "cli/cluster_report.h"
#include "http/client.h"
#include "setup/certificate.h"

namespace quorate::cli {
namespace {

namespace json = boost::json;

// Shorter than the page's poll interval, so that a lost site does not slow its charts.
constexpr std::chrono::milliseconds kMemberTimeout{700};

std::string serialize_metrics(const node::Status& status, const std::filesystem::path& data_directory) {
  metrics::get_gauge("quorate_can_serve", "1 while /health returns 200").Set(status.can_serve ? 1 : 0);
  metrics::get_gauge("quorate_is_stalled_voter", "1 on a voter whose votes do not keep up with the commits")
      .Set(status.can_vote == false ? 1 : 0);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(data_directory, error);
  if (!error) {
    metrics::get_gauge("quorate_disk_available_bytes", "Free space for the data directory")
        .Set(static_cast<double>(space.available));
    metrics::get_gauge("quorate_disk_capacity_bytes", "Size of the data directory's file system")
        .Set(static_cast<double>(space.capacity));
  }
  metrics::get_gauge("quorate_queued_log_lines", "Lines that wait to be written to the process's log")
      .Set(static_cast<double>(spdlog::thread_pool()->queue_size()));
  update_thread_metrics();
  return metrics::serialize_all();
}

// By name, of the nodes that have answered in `view`.
json::object fetch_metrics(const ClusterConfig& config, const ClusterView& view) {
  std::map<std::string, std::future<std::optional<http::Response>>> replies;
  for (const auto& [name, status] : view.statuses) {
    const NodeConfig& node = config.get_node(name);
    replies[name] =
        std::async(std::launch::async, http::fetch, get_reachable_address(node, node.http_address),
                   "/metrics", kMemberTimeout, derive_monitoring_token(config.secret));
  }
  json::object texts;
  for (auto& [name, reply] : replies) {
    if (const std::optional<http::Response> response = reply.get()) texts[name] = response->body;
  }
  return texts;
}

// The membership is newer than the cluster file, but unknown while the node replays its log.
std::string describe_cluster(ClusterConfig config, const node::Status& status) {
  if (!status.members.empty()) config.nodes.clear();
  for (const node::MemberStatus& member : status.members) {
    config.nodes.push_back({.name = member.name,
                            .site = member.site,
                            .peer_address = member.peer_address,
                            .http_address = member.http_address});
  }
  const ClusterView view = fetch_cluster_view(config, kMemberTimeout);
  json::object body = convert_to_json(make_report(config, view));
  body["name"] = config.name;
  body["source"] = status.name;
  body["sample_time_ms"] = get_wall_time_us() / 1000;
  body["metrics"] = fetch_metrics(config, view);
  return json::serialize(body);
}

}  // namespace

http::Endpoints make_node_endpoints(const ClusterConfig& config, const node::Node& node,
                                    const std::filesystem::path& data_directory) {
  return {.get_status =
              [&node] {
                node::Status status = node.get_status();
                status.version = QUORATE_VERSION;
                return status;
              },
          .serialize_metrics =
              [&node, data_directory] { return serialize_metrics(node.get_status(), data_directory); },
          .describe_cluster = [config, &node] { return describe_cluster(config, node.get_status()); }};
}

void publish_certificate_expiry(const ClusterConfig& config) {
  if (config.tls_certificate_file.empty()) return;
  const auto expiry_time = setup::get_expiry_time(read_config_file(config.tls_certificate_file));
  metrics::get_gauge("quorate_certificate_expiry_timestamp_seconds", "When tls_certificate_file expires")
      .Set(static_cast<double>(expiry_time.time_since_epoch().count()));
}

}  // namespace quorate::cli
