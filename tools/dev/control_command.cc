#include "tools/dev/control_command.h"

#include <absl/strings/str_split.h>

#include <map>

#include "tools/dev/cluster_flags.h"
#include "tools/dev/cluster_report.h"

namespace quorate::dev {

const std::string_view kControlHelp = R"(Commands:
  status                   Show the nodes
  links                    Show the links between sites
  describe                 Print addresses, credentials and paths as JSON
  wait TARGET              Wait up to 60 s until the nodes can serve
  kill TARGET              Send SIGKILL
  stop TARGET              Send SIGTERM and wait for the exit
  start TARGET             Start the nodes that are not running
  restart TARGET           Stop, then start
  wipe TARGET              Kill, then delete the data directories
  pause TARGET             Send SIGSTOP
  resume TARGET            Send SIGCONT
  isolate TARGET           Drop all packets between TARGET and the other nodes
  cut TARGET TARGET        Drop all packets between the two; with --one-way, from the first to the second
  heal [TARGET [TARGET]]   Remove the cuts between the two; both default to all
  link SITE SITE           Change a link: --delay-ms (one way), --jitter-ms, --loss-percent,
                           --bandwidth-mbit; with --one-way, only from the first to the second
  quit                     Stop the cluster
A TARGET is a node (a1), a site (a), all, master or master-site.
)";

namespace {

constexpr std::chrono::seconds kWaitTimeout{60};

// The words that follow a command's name.
class Arguments {
 public:
  Arguments(LocalCluster& cluster, const std::vector<std::string>& words)
      : cluster_(cluster), reversed_words_(words.rbegin(), words.rend() - 1) {
    parser_.set_help_flag();
  }

  CLI::App& get_parser() { return parser_; }

  // Returns `count` targets, of which those that are not required default to "all".
  std::vector<std::string> parse_targets(size_t count, bool are_required = true) {
    std::vector<std::string> targets(count, "all");
    for (size_t index = 0; index < count; ++index) {
      parser_.add_option(index == 0 ? "TARGET" : "SECOND_TARGET", targets[index])->required(are_required);
    }
    parser_.parse(reversed_words_);
    for (std::string& target : targets) target = resolve_target(target);
    return targets;
  }

 private:
  std::string resolve_target(const std::string& target) const {
    if (target != "master" && target != "master-site") return target;
    const std::optional<std::string> master = cluster_.find_master();
    if (!master) throw std::runtime_error("no node is master now");
    return target == "master" ? *master : cluster_.get_config().get_node(*master).site;
  }

  LocalCluster& cluster_;
  std::vector<std::string> reversed_words_;  // CLI11 takes them in this order.
  CLI::App parser_;
};

std::string cut_targets(LocalCluster& cluster, Arguments& arguments) {
  bool is_one_way = false;
  arguments.get_parser().add_flag("--one-way", is_one_way);
  const std::vector<std::string> targets = arguments.parse_targets(2);
  std::invoke(is_one_way ? &LocalCluster::cut_links_one_way : &LocalCluster::cut_links, cluster, targets[0],
              targets[1]);
  return fmt::format("cut {} {} {}\n", targets[0], is_one_way ? "->" : "<->", targets[1]);
}

std::string heal_targets(LocalCluster& cluster, Arguments& arguments) {
  const std::vector<std::string> targets = arguments.parse_targets(2, false);
  cluster.heal_links(targets[0], targets[1]);
  return fmt::format("healed {} <-> {}\n", targets[0], targets[1]);
}

std::string change_link(LocalCluster& cluster, Arguments& arguments) {
  bool is_one_way = false;
  emulator::LinkConditions changes;
  CLI::App& parser = arguments.get_parser();
  parser.add_flag("--one-way", is_one_way);
  add_milliseconds_flag(parser, "--delay-ms", changes.delay, "");
  add_link_flags(parser, changes.jitter, changes.loss_fraction, changes.bits_per_second);
  const std::vector<std::string> sites = arguments.parse_targets(2);

  const auto change_direction = [&](const std::string& source, const std::string& destination) {
    emulator::LinkConditions conditions = cluster.get_link_conditions(source, destination);
    if (parser.count("--delay-ms") > 0) conditions.delay = changes.delay;
    if (parser.count("--jitter-ms") > 0) conditions.jitter = changes.jitter;
    if (parser.count("--loss-percent") > 0) conditions.loss_fraction = changes.loss_fraction;
    if (parser.count("--bandwidth-mbit") > 0) conditions.bits_per_second = changes.bits_per_second;
    cluster.set_link_conditions(source, destination, conditions);
  };
  change_direction(sites[0], sites[1]);
  if (!is_one_way) change_direction(sites[1], sites[0]);
  return format_link_table(cluster);
}

std::string wait_for_target(LocalCluster& cluster, Arguments& arguments) {
  cluster.wait_until_healthy(arguments.parse_targets(1)[0], kWaitTimeout);
  return format_node_table(cluster);
}

using Command = std::function<std::string(LocalCluster&, Arguments&)>;

Command make_report_command(std::string (*format_report)(const LocalCluster&)) {
  return [=](LocalCluster& cluster, Arguments& arguments) {
    arguments.parse_targets(0);
    return format_report(cluster);
  };
}

Command make_target_command(void (LocalCluster::*action)(const std::string&), const char* result) {
  return [=](LocalCluster& cluster, Arguments& arguments) {
    const std::string target = arguments.parse_targets(1)[0];
    (cluster.*action)(target);
    return fmt::format("{} {}\n", result, fmt::join(cluster.get_node_names(target), " "));
  };
}

}  // namespace

std::string run_control_command(LocalCluster& cluster, const std::string& line) {
  const std::map<std::string, Command> commands = {
      {"status", make_report_command(format_node_table)},
      {"links", make_report_command(format_link_table)},
      {"describe", make_report_command(format_cluster_json)},
      {"wait", wait_for_target},
      {"kill", make_target_command(&LocalCluster::kill_nodes, "killed")},
      {"stop", make_target_command(&LocalCluster::terminate_nodes, "stopped")},
      {"start", make_target_command(&LocalCluster::start_nodes, "started")},
      {"restart", make_target_command(&LocalCluster::restart_nodes, "restarted")},
      {"wipe", make_target_command(&LocalCluster::wipe_nodes, "wiped")},
      {"pause", make_target_command(&LocalCluster::pause_nodes, "paused")},
      {"resume", make_target_command(&LocalCluster::resume_nodes, "resumed")},
      {"isolate", make_target_command(&LocalCluster::isolate_nodes, "isolated")},
      {"cut", cut_targets},
      {"heal", heal_targets},
      {"link", change_link}};

  const std::vector<std::string> words = absl::StrSplit(line, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  if (words.empty()) return "";
  if (words[0] == "help") return std::string(kControlHelp);
  const auto command = commands.find(words[0]);
  if (command == commands.end()) {
    throw std::runtime_error(fmt::format("unknown command {:?}; `help` lists the commands", words[0]));
  }
  Arguments arguments(cluster, words);
  return command->second(cluster, arguments);
}

}  // namespace quorate::dev
