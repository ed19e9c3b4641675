#include "tools/bench/read_capacity.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sched.h>

#include <algorithm>

#include "base/cpu/cpu_assignment.h"
#include "tools/bench/login.h"
#include "tools/bench/parallel.h"
#include "tools/bench/random.h"
#include "tools/bench/read_check.h"
#include "tools/bench/statement_sender.h"

namespace quorate::bench {
namespace {

constexpr size_t kConnectionsPerNode = 2;
constexpr size_t kPipelineDepth = 64;
constexpr int kReplyTimeoutMs = 30'000;

cpu_set_t select_core(size_t index) {
  const cpu_set_t usable = get_process_cpus();
  cpu_set_t selected{};
  for (int core = 0; CPU_COUNT(&selected) == 0; ++core) {
    if (CPU_ISSET(core, &usable) && index-- == 0) CPU_SET(core, &selected);
  }
  return selected;
}

void set_node_cores(const dev::LocalCluster& cluster, const NodeConfig& node, const cpu_set_t& cores) {
  std::error_code error;  // A node that has exited fails its reads.
  const std::string threads = fmt::format("/proc/{}/task", cluster.get_process_id(node.name).value_or(0));
  for (const auto& thread : std::filesystem::directory_iterator(threads, error)) {
    sched_setaffinity(std::stoi(thread.path().filename()), sizeof(cores), &cores);
  }
}

// Sends what is buffered, and checks all replies.
void complete_requests(const LoadState& state, const NodeConfig& node, Pipeline& pipeline) {
  while (!pipeline.get_requests_in_flight().empty()) {
    pollfd socket{.fd = pipeline.get_socket(), .events = POLLIN};
    if (!pipeline.flush_output()) socket.events |= POLLOUT;
    if (pipeline.is_broken() || poll(&socket, 1, kReplyTimeoutMs) == 0) {
      throw std::runtime_error(fmt::format("node {} has stopped answering reads", node.name));
    }
    pipeline.receive_replies([&](const Request& request, const SqlResult& reply) {
      const std::optional<std::string> violation =
          reply.is_error() ? reply.get_error_message()
                           : check_read(state.options.seed, request.query, request.expectation, reply);
      if (violation) state.violations.add(fmt::format("node {}: {}", node.name, *violation));
    });
  }
}

double read_accounts(const LoadState& state, const NodeConfig& node, Random random,
                     const std::vector<ReadExpectation>& expectations, Duration duration) {
  Pipeline pipeline(open_connection(state.topology, node));
  send_setup_statements(pipeline, state.schema, Channel::kSessionRead);
  pipeline.end_request({});
  complete_requests(state, node, pipeline);

  double read_count = 0;
  const TimePoint start_time = Clock::now();
  for (; Clock::now() < start_time + duration; read_count += kPipelineDepth) {
    for (size_t index = 0; index < kPipelineDepth; ++index) {
      const Request request{.channel = Channel::kSessionRead,
                            .expectation = expectations[random.draw_below(expectations.size())]};
      send_read(pipeline, request);
      pipeline.end_request(request);
    }
    complete_requests(state, node, pipeline);
  }
  return read_count / std::chrono::duration<double>(Clock::now() - start_time).count();
}

}  // namespace

size_t count_node_cores(size_t node_count) {
  const cpu_set_t cores = get_process_cpus();
  return std::clamp<size_t>(CPU_COUNT(&cores) * 3 / 4, 1, node_count);
}

double measure_read_rate(const LoadState& state, const dev::LocalCluster& cluster,
                         const std::vector<NodeConfig>& nodes, Duration duration) {
  const std::vector<ReadExpectation> expectations = state.acknowledged_writes.list_account_expectations();
  if (expectations.empty()) throw std::runtime_error("no write was acknowledged, so no account can be read");
  for (size_t index = 0; index < nodes.size(); ++index) {
    set_node_cores(cluster, nodes[index], select_core(index % count_node_cores(nodes.size())));
  }
  const absl::Cleanup restore_cores = [&] {
    for (const NodeConfig& node : nodes) set_node_cores(cluster, node, get_process_cpus());
  };
  std::atomic<double> rate = 0;
  run_in_parallel(nodes.size() * kConnectionsPerNode, [&](size_t index) {
    rate += read_accounts(state, nodes[index % nodes.size()], Random(state.options.seed, index), expectations,
                          duration);
  });
  return rate;
}

}  // namespace quorate::bench
