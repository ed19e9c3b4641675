// `quorate status` shows all nodes of a cluster.
#include <boost/json/serialize.hpp>
#include <thread>

#include "cli/cluster_report.h"
#include "cli/commands.h"

namespace quorate::cli {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};
// Under load no voter is ever level with the commit index, so even --wait-seconds 0 allows this long.
constexpr std::chrono::seconds kMinApplyTimeout{3};

struct StatusOptions {
  std::filesystem::path config_path;
  bool prints_json = false;
  std::optional<uint32_t> wait_seconds;
};

template <typename T>
std::string format_cell(const std::optional<T>& value) {
  if (!value) return "-";
  if constexpr (std::floating_point<T>) return fmt::format("{:.1f}", *value);
  return fmt::to_string(*value);
}

std::string format_summary(const ClusterReport& report) {
  if (!report.master)
    return fmt::format("no master; term {}, commit index {}", report.term, report.commit_index);
  return fmt::format("master {}, term {}, commit index {}\nquorum: {}\ncan lose any one site: {}",
                     *report.master, report.term, report.commit_index,
                     report.quorum.empty() ? "none" : fmt::to_string(fmt::join(report.quorum, ", ")),
                     report.can_lose_any_site() ? "yes"
                                                : fmt::format("no, writes would stop without site {}",
                                                              fmt::join(report.critical_sites, " or ")));
}

std::string format_table(const ClusterReport& report) {
  size_t name_width = std::string_view("node").size();
  size_t site_width = std::string_view("site").size();
  for (const NodeReport& node : report.nodes) {
    name_width = std::max(name_width, node.name.size());
    site_width = std::max(site_width, node.site.size());
  }
  const auto format_row = [&](const std::string& name, const std::string& site, const auto&... cells) {
    return fmt::format("{:<{}}  {:<{}}  {:<11}{:<13}{:<7}{:>9}{:>15}{:>14}  {}\n", name, name_width, site,
                       site_width, cells...);
  };
  std::string table = format_row("node", "site", "member", "role", "serves", "lag", "round trip ms",
                                 "pending jobs", "version");
  for (const NodeReport& node : report.nodes) {
    const char* member_kind = node.is_voter ? "voter" : "non-voter";
    table += format_row(node.name, node.site, node.is_member ? member_kind : "-", node.role,
                        node.can_serve ? "yes" : "no", format_cell(node.lag_count),
                        format_cell(node.round_trip_ms), format_cell(node.pending_job_count),
                        format_cell(node.version));
  }
  table += "\n" + format_summary(report);
  for (const NodeReport& node : report.nodes) {
    if (node.wait_reason) table += fmt::format("\n{} cannot recover yet: {}", node.name, *node.wait_reason);
    if (node.is_failing_repeatedly) {
      table += fmt::format("\n{} keeps restarting after failures: check its log and its disk", node.name);
    } else if (node.is_voter && node.can_serve && !node.can_vote) {
      table += fmt::format("\n{} cannot vote: check its log, its disk and its TMPDIR", node.name);
    }
    if (node.alarm) table += fmt::format("\nALARM on {}: {}", node.name, *node.alarm);
  }
  return table;
}

bool can_all_members_serve(const ClusterReport& report) {
  return report.master && std::ranges::all_of(report.nodes, [](const NodeReport& node) {
           return !node.is_member ||
                  (node.is_voter ? node.can_vote : node.can_serve && !node.is_failing_repeatedly);
         });
}

bool have_all_voters_applied(const ClusterReport& report, Index index) {
  return std::ranges::all_of(report.nodes, [&](const NodeReport& node) {
    return !node.is_voter || (node.lag_count && report.commit_index >= index + *node.lag_count);
  });
}

// Renews `report` until every member serves, and every voter has applied what had committed by then. One that
// has restarted may still have to execute a long command, and votes for nothing meanwhile. Returns false
// after `timeout`.
bool wait_until_ready(const ClusterConfig& config, std::chrono::seconds timeout, ClusterReport& report) {
  const TimePoint deadline = Clock::now() + timeout;
  std::optional<Index> target_index;
  TimePoint apply_deadline;
  while (true) {
    if (!can_all_members_serve(report)) {
      target_index.reset();
    } else if (!target_index) {
      target_index = report.commit_index;
      apply_deadline = std::max(deadline, Clock::now() + kMinApplyTimeout);
    }
    if (target_index && have_all_voters_applied(report, *target_index)) return true;
    if (Clock::now() >= (target_index ? apply_deadline : deadline)) return false;
    std::this_thread::sleep_for(kPollInterval);
    report = make_report(config, fetch_cluster_view(config));
  }
}

void print_status(const StatusOptions& options) {
  const ClusterConfig config = load_cluster_config(options.config_path);
  ClusterReport report = make_report(config, fetch_cluster_view(config));
  const bool has_timed_out =
      options.wait_seconds && !wait_until_ready(config, std::chrono::seconds(*options.wait_seconds), report);
  fmt::print("{}\n",
             options.prints_json ? boost::json::serialize(convert_to_json(report)) : format_table(report));
  std::fflush(stdout);
  if (!report.master) throw std::runtime_error("no node of the cluster file is the master");
  if (has_timed_out) {
    throw std::runtime_error(
        fmt::format("not every member serves and votes after {} s", *options.wait_seconds));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& command = *app.add_subcommand("status", "Show all nodes of a cluster; fails if it has no master");
  command.footer("Example:\n  quorate status --config cluster.toml");
  command.add_option("--config", options->config_path, "The cluster file")->required();
  command.add_flag("--json", options->prints_json, "Print JSON instead of a table");
  command.add_option(
      "--wait-seconds", options->wait_seconds,
      "Wait up to this long until every member serves and every voter has caught up, and fail otherwise");
  command.callback([options] { print_status(*options); });
}

}  // namespace quorate::cli
