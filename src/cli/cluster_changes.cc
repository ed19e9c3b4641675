// `quorate transfer-master`, `quorate add-node`, `quorate set-node` and `quorate remove-node`.
#include <thread>

#include "base/sqlstate.h"
#include "cli/cluster_view.h"
#include "cli/commands.h"
#include "cli/master_client.h"
#include "consensus/timing.h"

namespace quorate::cli {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(200);
constexpr int kMaxTimeoutSeconds = 7 * 24 * 60 * 60;

struct ChangeOptions {
  std::filesystem::path config_path;
  std::string node_name;
  std::optional<bool> is_voter;  // Overrides the cluster file.
  int timeout_seconds = 60;
};

// `may_have_started` tells whether an earlier attempt has ended without a known outcome.
using Attempt =
    std::function<std::string(const MasterClient& client, const std::string& master, bool may_have_started)>;

// Repeats `attempt` on the current master until it succeeds, is refused or times out, and returns its result.
std::string run_on_master(const ClusterConfig& config, const ChangeOptions& options, const Attempt& attempt) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(options.timeout_seconds);
  const MasterClient client(config, deadline);
  bool may_have_started = false;
  while (true) {
    try {
      return attempt(client, client.find_master(), may_have_started);
    } catch (const SqlException& exception) {
      const Error& error = exception.get_error();
      if (error.sqlstate == sqlstate::kStatementCompletionUnknown ||
          error.sqlstate == sqlstate::kAdminShutdown) {
        may_have_started = true;
      } else if (error.sqlstate != sqlstate::kCannotConnectNow &&
                 error.sqlstate != sqlstate::kQueryCanceled) {
        throw std::runtime_error("refused: " + error.message);
      }
      std::this_thread::sleep_for(kRetryDelay);
      if (Clock::now() < deadline) continue;
      throw std::runtime_error(
          fmt::format("timed out after {} s: {}; {}", options.timeout_seconds, error.message,
                      may_have_started ? "`quorate status` shows the outcome" : "nothing has changed"));
    }
  }
}

void transfer_master(const ClusterConfig& config, const ChangeOptions& options) {
  std::string old_master;
  const auto attempt = [&](const MasterClient& client, const std::string& master, bool may_have_started) {
    if (!options.node_name.empty()) {
      return client.execute_statement(master, "SELECT quorate_transfer_master($1)", {options.node_name});
    }
    if (may_have_started && master != old_master) return master;
    old_master = master;
    return client.execute_statement(master, "SELECT quorate_transfer_master()", {});
  };
  fmt::print(
      "{} is the master. If another voter is better placed, the mastership moves there after {} s;\n"
      "set preferred_master_site to keep it in one site.\n",
      run_on_master(config, options, attempt),
      std::chrono::duration_cast<std::chrono::seconds>(consensus::kPlacementCooldown).count());
}

// Runs the SQL `function` on the settings of `node`.
void submit_node(const ClusterConfig& config, const ChangeOptions& options, std::string_view function,
                 const NodeConfig& node) {
  run_on_master(config, options, [&](const MasterClient& client, const std::string& master, bool) {
    return client.execute_statement(
        master, fmt::format("SELECT {}($1, $2, $3, $4, $5, $6)", function),
        {node.name, node.site, format_address(node.sql_address), format_address(node.peer_address),
         format_address(node.http_address), fmt::to_string(node.is_voter)});
  });
  fmt::print("{} is a {}.\n", node.name, node.is_voter ? "voter" : "member that does not vote");
}

void add_node(const ClusterConfig& config, const ChangeOptions& options) {
  submit_node(config, options, "quorate_add_node", config.get_node(options.node_name));
}

void set_node(const ClusterConfig& config, const ChangeOptions& options) {
  NodeConfig node = config.get_node(options.node_name);
  node.is_voter = options.is_voter.value_or(node.is_voter);
  submit_node(config, options, "quorate_set_node", node);
  if (!node.is_voter)
    fmt::print(
        "It counts toward no quorum, so it cannot replace a failed voter until you give it a vote again.\n");
  const ClusterView view = fetch_cluster_view(config);
  // A master that has lost its vote is about to hand over.
  if (const std::vector<std::string> sites = view.find_critical_sites();
      view.find_master() != nullptr && !sites.empty())
    fmt::print("Writes would now stop without site {}.\n", fmt::join(sites, " or "));
}

void remove_node(const ClusterConfig& config, const ChangeOptions& options) {
  const auto attempt = [&](const MasterClient& client, const std::string& master, bool may_have_started) {
    try {
      return client.execute_statement(master, "SELECT quorate_remove_node($1)", {options.node_name});
    } catch (const SqlException& exception) {
      if (!may_have_started || exception.get_error().sqlstate != sqlstate::kUndefinedObject) throw;
      return options.node_name;
    }
  };
  fmt::print("{} is no longer a member. Stop it, and delete its table from the cluster file.\n",
             run_on_master(config, options, attempt));
}

struct ChangeCommand {
  const char* name;
  const char* description;
  const char* node_option;
  const char* node_description;
  bool is_node_required = true;
  bool has_voter_option = false;
  void (*run_change)(const ClusterConfig& config, const ChangeOptions& options);
};

void add_change_command(CLI::App& app, const ChangeCommand& definition) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App& command = *app.add_subcommand(definition.name, definition.description);
  command.footer(
      fmt::format("Logs in to the master as admin, with the password in admin_password_file.\n\n"
                  "Example:\n  quorate {} --config cluster.toml {} b2",
                  definition.name, definition.node_option));
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_option(definition.node_option, options->node_name, definition.node_description)
      ->required(definition.is_node_required);
  if (definition.has_voter_option)
    command.add_option("--voter", options->is_voter, "true or false (default: as in the cluster file)");
  command.add_option("--timeout-seconds", options->timeout_seconds, "How long to wait for the outcome")
      ->check(CLI::Range(1, kMaxTimeoutSeconds))
      ->capture_default_str();
  command.callback([options, run_change = definition.run_change] {
    run_change(load_cluster_config(options->config_path), *options);
  });
}

}  // namespace

void add_cluster_change_commands(CLI::App& app) {
  add_change_command(app, {.name = "transfer-master",
                           .description = "Hand the mastership to another voter; after 10 s it moves on if a "
                                          "voter is better placed (see preferred_master_site)",
                           .node_option = "--to",
                           .node_description = "The successor (default: the best placed other voter)",
                           .is_node_required = false,
                           .run_change = transfer_master});
  add_change_command(app,
                     {.name = "add-node",
                      .description = "Add a node as a learner, and wait until it has caught up and votes",
                      .node_option = "--node",
                      .node_description = "The name of its table in the cluster file",
                      .run_change = add_node});
  add_change_command(app, {.name = "set-node",
                           .description = "Give a member, running or not, the vote, site and addresses of "
                                          "its table in the cluster file; it keeps its data",
                           .node_option = "--node",
                           .node_description = "The member's name",
                           .has_voter_option = true,
                           .run_change = set_node});
  add_change_command(app, {.name = "remove-node",
                           .description = "Remove a node, running or not, from the cluster",
                           .node_option = "--node",
                           .node_description = "The member's name",
                           .run_change = remove_node});
}

}  // namespace quorate::cli
