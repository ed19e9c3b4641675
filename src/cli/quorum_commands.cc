// `quorate bootstrap`, `quorate trust-disk` and `quorate force-quorum` act on a cluster that has no master.
// No SQL login is possible there, so they use the peer links and the cluster's secret.
#include <future>
#include <map>
#include <thread>

#include "backup/cluster_client.h"
#include "cli/commands.h"
#include "cli/emulated_network.h"
#include "consensus/survivors.h"
#include "consensus/timing.h"

namespace quorate::cli {
namespace {

using consensus::OperatorReply;
using consensus::Survivors;
using Replies = consensus::OperatorReplies;

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// A round waits 3 s for a silent node, which may be opening its files or be cut off for a moment.
constexpr int kConfirmingRoundCount = 3;
constexpr const char* kConsentFlag = "--accept-data-loss";

struct QuorumOptions {
  std::filesystem::path config_path;
  std::string node_name;
  bool accepts_data_loss = false;
  uint32_t timeout_seconds = 60;
};

template <typename Predicate>
std::vector<std::string> list_names(const Replies& replies, Predicate predicate) {
  std::vector<std::string> names;
  for (const auto& [name, reply] : replies) {
    if (std::invoke(predicate, reply)) names.push_back(name);
  }
  return names;
}

bool has_master(const Replies& replies) {
  return !list_names(replies, &OperatorReply::has_master).empty();
}

// Sends operators' actions to the nodes of a cluster file.
class OperatorClient {
 public:
  explicit OperatorClient(const QuorumOptions& options)
      : config_(load_cluster_config(options.config_path)),
        client_(config_),
        timeout_(options.timeout_seconds) {
    if (!options.node_name.empty()) config_.get_node(options.node_name);  // Throws if it is unknown.
  }

  std::vector<std::string> list_all_names() const {
    std::vector<std::string> names(config_.nodes.size());
    std::ranges::transform(config_.nodes, names.begin(), &NodeConfig::name);
    return names;
  }

  Replies send_action(const std::vector<std::string>& names, const consensus::OperatorAction& action) {
    std::map<std::string, std::future<std::optional<OperatorReply>>> calls;
    for (const std::string& name : names) {
      calls[name] = std::async(std::launch::async, [&]() -> std::optional<OperatorReply> {
        // Only a request that changes nothing is repeated until the link is up.
        if (!client_.describe_node(name)) return std::nullopt;
        return client_.try_call(name, node::snapshot_protocol::RunOperatorAction{action});
      });
    }
    Replies replies;
    for (auto& [name, call] : calls) {
      if (auto reply = call.get()) replies[name] = std::move(*reply);
    }
    return replies;
  }

  // Asks silent nodes `round_count` times, and until the timeout if their links are up: such a node is not
  // lost. Throws after that timeout, or if no node answers.
  Replies inspect_nodes(int round_count) {
    const TimePoint deadline = Clock::now() + timeout_;
    for (int round = 1;; ++round) {
      Replies replies = send_action(list_all_names(), consensus::InspectNode{});
      std::vector<std::string> names = list_all_names();
      std::erase_if(names, [&](const std::string& name) { return replies.contains(name); });
      if (names.empty()) return replies;
      std::erase_if(names, [&](const std::string& name) { return !client_.is_connected(name); });
      if (replies.empty() && (names.empty() || round >= kConfirmingRoundCount)) {
        throw std::runtime_error(
            "no node of the cluster file answers on its peer_address; a node answers once it has replayed "
            "its log");
      }
      if (names.empty() && round >= round_count) return replies;
      if (!names.empty() && Clock::now() >= deadline) {
        throw std::runtime_error(
            fmt::format("nothing has changed: {} run but do not answer, as during the replay of a log; "
                        "repeat the command "
                        "later, or stop those nodes to go on without them",
                        fmt::join(names, ", ")));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  // Repeats `action` on `names` until `is_done`. After the timeout, throws with what the nodes wait for.
  void repeat_action(const std::vector<std::string>& names, const consensus::OperatorAction& action,
                     const std::function<bool(const Replies&)>& is_done) {
    const TimePoint deadline = Clock::now() + timeout_;
    for (Replies replies; !is_done(replies = send_action(names, action));
         std::this_thread::sleep_for(kPollInterval)) {
      if (Clock::now() < deadline) continue;
      std::string message = fmt::format("timed out after {} s", timeout_.count());
      for (const std::string& name : names) {
        if (!replies.contains(name)) {
          message += fmt::format("\n{} does not answer", name);
        } else if (const auto& reason = replies.at(name).wait_reason) {
          message += fmt::format("\n{} cannot recover yet: {}", name, *reason);
        } else if (!replies.at(name).state.is_recovered) {
          message += fmt::format("\n{} is still catching up", name);
        }
      }
      throw std::runtime_error(message);
    }
  }

 private:
  const ClusterConfig config_;
  backup::ClusterClient client_;
  const std::chrono::seconds timeout_;
};

void require_consent(const QuorumOptions& options) {
  std::fflush(stdout);
  if (!options.accepts_data_loss)
    throw std::runtime_error(
        fmt::format("nothing has changed; repeat the command with {} to go ahead", kConsentFlag));
}

void bootstrap_cluster(const QuorumOptions& options) {
  OperatorClient client(options);
  const std::vector<std::string> names = client.list_all_names();
  const auto has_data = [](const OperatorReply& reply) { return reply.state.log.start != LogPosition(); };
  if (const auto member_names = list_names(client.send_action(names, consensus::InspectNode{}), has_data);
      !member_names.empty()) {
    return fmt::print("The cluster exists already, on {}. Nothing has changed.\n",
                      fmt::join(member_names, ", "));
  }
  client.repeat_action(names, consensus::PermitFormation{}, has_master);
  fmt::print("The cluster has formed.\n");
}

void trust_disks(const QuorumOptions& options) {
  OperatorClient client(options);
  const Replies replies = client.inspect_nodes(/*round_count=*/1);
  const Survivors survivors(replies);
  std::vector<std::string> names = list_names(replies, [](const OperatorReply& reply) {
    return !reply.state.is_recovered && !reply.state.has_conflicting_commit && reply.wait_reason;
  });
  std::erase_if(names, [&](const std::string& name) {
    const consensus::Member* member =
        survivors.best->memberships.back().find_member(replies.at(name).node_id);
    return member == nullptr || !member->is_voter() ||
           (!options.node_name.empty() && name != options.node_name);
  });
  if (!survivors.form_quorum()) {
    throw std::runtime_error(fmt::format(
        "the voters among {} are no quorum; start more of them, or see `quorate force-quorum --help`",
        fmt::join(survivors.names, ", ")));
  }
  if (names.empty()) return fmt::print("No voter waits for its peers. Nothing has changed.\n");

  const std::vector<std::string> absent_names = survivors.list_absent_members();
  const std::vector<std::string> suspect_names =
      list_names(replies, [](const OperatorReply& reply) { return reply.state.is_disk_suspect; });
  fmt::print("{} will vote with the most recent log that answers: that of {}, which ends at index {}.\n",
             fmt::join(names, ", "), survivors.best_name, survivors.best->log.end.index);
  if (suspect_names.empty()) {
    fmt::print(
        "Nothing is lost unless a disk has been replaced by an old copy, which a node cannot always "
        "detect.\n");
  } else {
    fmt::print("The disks of {} are empty, damaged or copies.\n", fmt::join(suspect_names, ", "));
  }
  fmt::print(
      "Acknowledged writes that such a disk has lost, and no other that answers has, will be missing.\n");
  if (!absent_names.empty())
    fmt::print("If {} return with such writes, they keep them and raise an alarm.\n",
               fmt::join(absent_names, ", "));
  require_consent(options);
  client.repeat_action(names, consensus::TrustDisk{survivors.best->log}, [&](const Replies& latest) {
    return list_names(latest, [](const OperatorReply& reply) { return reply.state.is_recovered; }) == names;
  });
  fmt::print("Recovered: {}.\n", fmt::join(names, ", "));
}

void force_quorum(const QuorumOptions& options) {
  OperatorClient client(options);
  const Replies replies = client.inspect_nodes(options.accepts_data_loss ? kConfirmingRoundCount : 1);
  if (has_master(replies))
    throw std::runtime_error("the cluster has a master; use `quorate remove-node` instead");
  const Survivors survivors(replies);
  if (survivors.form_quorum()) {
    throw std::runtime_error(
        fmt::format("the voters among {} are a quorum; `quorate status` shows what they wait for, and "
                    "`quorate trust-disk` ends "
                    "that wait",
                    fmt::join(survivors.names, ", ")));
  }
  fmt::print(
      "The cluster will go on with the log of {0}, which ends at index {1}, and without {2}.\n"
      "It loses the acknowledged writes that {0} lacks, and may commit writes that were never acknowledged.\n"
      "Keep the removed nodes stopped: out of reach of {0}, they could go on as a second cluster.\n",
      survivors.best_name, survivors.best->log.end.index, fmt::join(survivors.list_absent_members(), ", "));
  require_consent(options);
  // A node refuses until it has listened for its peers.
  if (survivors.best->is_discovering) std::this_thread::sleep_for(2 * consensus::kDiscoveryPeriod);
  const Replies result = client.send_action({survivors.best_name}, consensus::ForceQuorum{survivors.names});
  if (result.empty())
    throw std::runtime_error(
        fmt::format("{} did not reply; `quorate status` shows the outcome", survivors.best_name));
  if (const auto& refusal = result.begin()->second.refusal)
    throw std::runtime_error(fmt::format("{} refused: {}", survivors.best_name, *refusal));
  client.repeat_action({survivors.best_name}, consensus::InspectNode{}, has_master);
  fmt::print(
      "{} is the master. The other surviving voters vote once they have caught up.\n"
      "Delete the removed nodes from the cluster file, and add new ones until `quorate status` says that any "
      "site can "
      "be lost.\n",
      survivors.best_name);
}

CLI::App& add_quorum_command(CLI::App& app, const char* name, const char* description,
                             const std::shared_ptr<QuorumOptions>& options,
                             void (*run_command)(const QuorumOptions&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.footer(
      fmt::format("Connects to the nodes' peer addresses with the secret.\n\nExample:\n  quorate {} --config "
                  "cluster.toml",
                  name));
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option("--timeout-seconds", options->timeout_seconds, "How long to wait for the outcome")
      ->capture_default_str();
  command.callback([options, run_command] {
    join_emulated_network(options->config_path);
    run_command(*options);
  });
  return command;
}

}  // namespace

void add_quorum_commands(CLI::App& app) {
  const auto options = std::make_shared<QuorumOptions>();
  const char* consent_description = "Go ahead. Without it, the command only prints what it would do and risk";
  add_quorum_command(app, "bootstrap",
                     "Form a new, empty cluster after the cluster file's formation_deadline", options,
                     bootstrap_cluster);
  CLI::App& trust = add_quorum_command(
      app, "trust-disk", "Let voters that wait for absent peers vote again; can lose acknowledged writes",
      options, trust_disks);
  trust.add_option("--node", options->node_name, "Only this voter (default: all that wait)");
  trust.add_flag(kConsentFlag, options->accepts_data_loss, consent_description);
  add_quorum_command(
      app, "force-quorum",
      "Go on with the nodes that answer, after a majority is lost for good; can lose acknowledged writes",
      options, force_quorum)
      .add_flag(kConsentFlag, options->accepts_data_loss, consent_description);
}

}  // namespace quorate::cli
