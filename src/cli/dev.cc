// `quorate dev` runs a local cluster, and `quorate dev control` sends it a command.
#include <absl/strings/ascii.h>

#include <atomic>
#include <iostream>

#include "base/thread.h"
#include "cli/commands.h"
#include "cli/signals.h"
#include "node/witness_file.h"
#include "tools/dev/cluster_files.h"
#include "tools/dev/cluster_flags.h"
#include "tools/dev/cluster_report.h"
#include "tools/dev/control_command.h"
#include "tools/dev/control_socket.h"

namespace quorate::cli {
namespace {

constexpr std::chrono::seconds kStartTimeout{120};

struct DevOptions {
  dev::LocalClusterOptions cluster{.use_free_ports = false};
  std::string instance = "default";
  bool exit_on_eof = false;
};

void print_output(const std::string& text) {
  std::cout << text << std::flush;
}

void print_error(const std::exception& error) {
  std::cerr << fmt::format("error: {}\n", error.what());
}

// Runs the cluster until a signal, `quit` or a failed start ends the process.
class DevSession {
 public:
  // The listener comes first: its address has the user ID, which emulation may change.
  explicit DevSession(const DevOptions& options)
      : options_(options), listener_(options.instance), cluster_(options.cluster) {}

  [[noreturn]] void run_until_exit() {
    start_thread("dev-socket", [this] { serve_socket(); }).detach();
    start_thread("dev-input", [this] { serve_standard_input(); }).detach();
    signals_.wait_for_signal();
    exit_process(EXIT_SUCCESS);
  }

 private:
  void shut_down_cluster() {
    is_exiting_ = true;
    cluster_.shut_down();
    node::remove_obsolete_witness_files();
  }

  [[noreturn]] void exit_process(int exit_code) {
    shut_down_cluster();
    std::_Exit(exit_code);
  }

  void announce_cluster() {
    try {
      cluster_.wait_until_healthy("all", kStartTimeout);
    } catch (const std::exception& error) {
      if (is_exiting_) exit_process(EXIT_SUCCESS);
      print_error(error);
      exit_process(EXIT_FAILURE);
    }
    const ClusterConfig& config = cluster_.get_config();
    const NodeConfig& node = config.nodes.front();
    print_output(
        fmt::format("{}\nData and logs are in {}\n"
                    "Type commands here, or pass them to `quorate dev control`; `help` lists them.\n"
                    "Connect a driver to {} or run:\n"
                    "psql \"host={} port={} dbname={} user=admin passfile='{}'\"\n",
                    dev::format_node_table(cluster_), cluster_.get_directory().string(),
                    cluster_.get_connection_string(node.name), node.sql_address.host, node.sql_address.port,
                    config.name, (cluster_.get_directory() / dev::kLibpqPasswordFile).string()));
  }

  static bool is_quit_command(const std::string& line) { return absl::StripAsciiWhitespace(line) == "quit"; }

  void serve_standard_input() {
    announce_cluster();
    for (std::string line; std::getline(std::cin, line);) {
      if (is_quit_command(line)) exit_process(EXIT_SUCCESS);
      try {
        print_output(dev::run_control_command(cluster_, line));
      } catch (const std::exception& error) {
        print_error(error);
      }
    }
    if (options_.exit_on_eof) exit_process(EXIT_SUCCESS);
  }

  void serve_socket() {
    for (bool has_quit = false; !has_quit;) {
      listener_.serve_command([&](const std::string& line) {
        has_quit = is_quit_command(line);
        if (!has_quit) return dev::run_control_command(cluster_, line);
        shut_down_cluster();
        return std::string();
      });
    }
    exit_process(EXIT_SUCCESS);
  }

  const DevOptions& options_;
  TerminationSignals signals_;
  dev::ControlListener listener_;
  dev::LocalCluster cluster_;
  std::atomic<bool> is_exiting_ = false;
};

void add_instance_flag(CLI::App& command, std::string& instance) {
  command.add_option("--instance", instance, "Tells apart local clusters that run at the same time");
}

void add_control_command(CLI::App& dev_command, const std::shared_ptr<DevOptions>& options) {
  CLI::App* command = dev_command.add_subcommand("control", "Send a command to a running local cluster");
  command->prefix_command();
  command->footer(fmt::format("{}\nExample:\n  quorate dev control kill master-site", dev::kControlHelp));
  add_instance_flag(*command, options->instance);
  command->callback([command, options] {
    if (command->remaining().empty()) throw CLI::RequiredError("A command");
    print_output(dev::send_control_command(options->instance,
                                           fmt::format("{}", fmt::join(command->remaining(), " "))));
  });
}

}  // namespace

void add_dev_command(CLI::App& app) {
  const auto options = std::make_shared<DevOptions>();
  CLI::App* command = app.add_subcommand("dev", "Run a whole cluster on this machine, in emulated sites");
  command->footer("Example:\n  quorate dev --layout 3,2,2 --loss-percent 0.1");
  dev::add_local_cluster_flags(*command, options->cluster);
  command->add_option("--name", options->cluster.name,
                      "Name of the cluster and its database (default ledger)");
  command->add_flag("--free-ports", options->cluster.use_free_ports,
                    "Pick unused ports instead of those from 5441 (SQL) and 8441 (HTTP)");
  command->add_flag("--exit-on-eof", options->exit_on_eof, "Stop the cluster when standard input ends");
  add_instance_flag(*command, options->instance);
  add_control_command(*command, options);
  command->callback([command, options] {
    if (!command->get_subcommands().empty()) return;
    std::signal(SIGTTIN, SIG_IGN);  // In the background, reading the terminal would stop the emulator.
    DevSession(*options).run_until_exit();
  });
}

}  // namespace quorate::cli
