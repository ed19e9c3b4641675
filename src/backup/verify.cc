#include "backup/verify.h"

#include "backup/files.h"
#include "backup/in_place_comparison.h"
#include "backup/node_copy.h"
#include "backup/page_comparison.h"

namespace quorate::backup {
namespace {

namespace protocol = node::snapshot_protocol;

// Of all copies together, for VerifyMethod::kAutomatic.
constexpr uint64_t kMaxCopiedBytes = kGiB;

// Returns the members as the most current of `sources` knows them.
const std::vector<std::string>& get_member_names(const std::vector<Source>& sources) {
  const auto latest = std::ranges::max_element(sources, {}, [](const Source& source) {
    return std::pair(source.state.is_current, source.state.commit_index);
  });
  return latest->state.member_names;
}

// Calls `step` for all nodes at once, and returns the results by name. A node whose step throws is removed
// from `names` and added to `problems`.
template <typename Step>
auto run_for_each_node(std::set<std::string>& names, std::vector<std::string>& problems, Step step) {
  using Result = std::invoke_result_t<Step, std::string>;
  std::map<std::string, std::future<Result>> futures;
  for (const std::string& name : names) futures.emplace(name, std::async(std::launch::async, step, name));
  std::map<std::string, Result> results;
  for (auto& [name, future] : futures) {
    try {
      results.emplace(name, future.get());
    } catch (const std::runtime_error& error) {
      problems.push_back(describe_omission(name, error.what()));
      names.erase(name);
    }
  }
  return results;
}

void compare_copies(ClusterClient& cluster, const std::vector<Source>& sources, std::set<std::string>& names,
                    const VerifyOptions& options, Verification& result) {
  const OutputDirectory scratch(options.scratch_directory);
  report_step("copying {} nodes to {}", names.size(), scratch.get_path().string());
  const auto copies = run_for_each_node(names, result.problems, [&](const std::string& name) {
    auto copy = std::make_unique<NodeCopy>(
        cluster, choose_source(sources, name), scratch.get_path() / name, result.index,
        node::SnapshotClient::Options{.max_bytes_per_second = options.max_bytes_per_second});
    copy->copy_state();
    return copy;
  });
  for (const auto& [name, copy] : copies)
    result.index = std::max(result.index, copy->get_replica().get_first_consistent_index());

  report_step("comparing the copies at index {}", result.index);
  result.digests = run_for_each_node(names, result.problems, [&](const std::string& name) {
    NodeCopy& copy = *copies.at(name);
    copy.roll_forward(result.index);
    node::OfflineReplica& replica = copy.get_replica();
    return compute_content_digest(scratch.get_path() / name, replica.get_records(),
                                  replica.read_request_horizon_ms());
  });
  std::ranges::move(list_differences(result.digests), std::back_inserter(result.problems));
  if (!result.problems.empty()) return;
  PageComparison pages =
      compare_pages(run_for_each_node(names, result.problems, [&](const std::string& name) {
        return compute_page_digest(scratch.get_path() / name);
      }));
  std::ranges::move(pages.problems, std::back_inserter(result.problems));
  result.layouts = std::move(pages.layouts);
}

}  // namespace

std::string describe_omission(const std::string& node_name, std::string_view reason) {
  return fmt::format("node {} was not compared: {}", node_name, reason);
}

Verification verify_nodes(const ClusterConfig& config, const VerifyOptions& options) {
  for (const std::string& name : options.node_names) config.get_node(name);
  ClusterClient cluster(config);
  std::set<std::string> names = options.node_names;
  if (names.empty())
    std::ranges::transform(config.nodes, std::inserter(names, names.end()), &NodeConfig::name);
  const std::vector<Source> sources = cluster.find_sources(names);
  Verification result{cluster.get_read_index(sources)};
  for (const std::string& name : get_member_names(sources)) {
    if (options.node_names.empty() && !names.contains(name))
      result.problems.push_back(describe_omission(name, "it is a member, but the cluster file lacks it"));
  }

  uint64_t copied_bytes = 0;
  for (const Source& source : sources) {
    if (names.contains(source.name))
      copied_bytes += cluster.try_call(source.name, protocol::MeasureState{}).value_or(0);
  }
  if (options.method == VerifyMethod::kInPlace ||
      (options.method == VerifyMethod::kAutomatic && copied_bytes > kMaxCopiedBytes)) {
    compare_in_place(cluster, config, sources, names, options.max_bytes_per_second, result);
    return result;
  }
  compare_copies(cluster, sources, names, options, result);
  if (result.problems.empty()) return result;
  for (const Source& source : sources) {
    for (const protocol::StatePart& part :
         {protocol::StatePart(), protocol::StatePart({1, storage::kMaxPageCount})})
      cluster.try_call(source.name, protocol::StartVerification{part});
  }
  return result;
}

}  // namespace quorate::backup
