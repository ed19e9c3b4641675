#include "tools/dev/cluster_flags.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>

namespace quorate::dev {
namespace {

constexpr size_t kMaxNodesPerSite = 100;  // Of each kind.
constexpr double kMaxDelayMs = 10'000;
constexpr double kMaxBandwidthMbit = 1e6;

void add_number_flag(CLI::App& app, const std::string& name, double maximum, const std::string& description,
                     const std::function<void(double)>& assign) {
  const auto check_and_assign = [=](double number) {
    if (std::isnan(number) || number < 0 || number > maximum) {
      throw CLI::ValidationError(name, fmt::format("{} is not between 0 and {}", number, maximum));
    }
    assign(number);
  };
  app.add_option_function<double>(name, check_and_assign, description);
}

void add_size_flag(CLI::App& app, const std::string& name, std::optional<size_t>& value,
                   const std::string& description) {
  app.add_option_function<std::string>(
         name, [&value](const std::string& text) { value = parse_byte_size(text); }, description)
      ->type_name("SIZE");
}

}  // namespace

void add_milliseconds_flag(CLI::App& app, const std::string& name, std::chrono::microseconds& value,
                           const std::string& description) {
  add_number_flag(app, name, kMaxDelayMs, description, [&value](double milliseconds) {
    value = std::chrono::microseconds(std::llround(milliseconds * 1000));
  });
}

void add_link_flags(CLI::App& app, std::chrono::microseconds& jitter, double& loss_fraction,
                    uint64_t& bits_per_second) {
  add_milliseconds_flag(app, "--jitter-ms", jitter, "Upper bound of a random extra delay in each direction");
  add_number_flag(app, "--loss-percent", 100, "Share of segments lost in each direction",
                  [&loss_fraction](double percent) { loss_fraction = percent / 100; });
  add_number_flag(app, "--bandwidth-mbit", kMaxBandwidthMbit,
                  "Mbit/s that two sites share in each direction; 0 is unlimited",
                  [&bits_per_second](double megabits) { bits_per_second = std::llround(megabits * 1e6); });
}

void add_local_cluster_flags(CLI::App& app, LocalClusterOptions& options) {
  app.add_option_function<std::string>(
      "--layout", [&options](const std::string& text) { options.sites = parse_layout(text); },
      "Voters in each site (default 2,2,2); 2+1 adds one node that does not vote");
  app.add_flag_callback(
      "--no-emulation", [&options] { options.use_emulation = false; },
      "Connect the nodes over loopback, with no delays and no cuts");
  app.add_flag_callback(
      "--busy-polling", [&options] { options.serve_arguments.emplace_back("--busy-polling"); },
      "Pass this option to every node");
  app.add_flag("--tls", options.use_tls, "Serve clients over TLS, with a self-signed certificate");
  add_size_flag(app, "--memory-limit", options.memory_limit_bytes, "Memory of each node (default 4GiB)");
  add_size_flag(app, "--log-retention", options.log_retention_bytes,
                "Log kept for followers that fall behind (default: 5% of the disk)");
  app.add_option("--preferred-master-site", options.preferred_master_site,
                 "Site that should hold the master");
  app.add_option("--directory", options.directory,
                 "Keep data and logs here (default: a temporary directory, removed on exit)");
  app.add_option("--client-cpu-percent", options.client_cpu_percent,
                 "CPUs that the nodes leave to the emulator and the clients (default 12)")
      ->check(CLI::Range(1, 100));
  add_milliseconds_flag(app, "--near-round-trip-ms", options.near_round_trip,
                        "Round trip between sites a and b (default 10)");
  add_milliseconds_flag(app, "--far-round-trip-ms", options.far_round_trip,
                        "Round trip between all other sites (default 40)");
  add_link_flags(app, options.jitter, options.loss_fraction, options.bits_per_second);
}

std::vector<SiteLayout> parse_layout(const std::string& text) {
  const auto parse_count = [&](const std::string& digits) {
    size_t count = 0;
    if (!absl::SimpleAtoi(digits, &count) || count > kMaxNodesPerSite) {
      throw std::runtime_error(
          fmt::format("--layout {:?} is not a list of node counts up to {}, such as 2,2,2 or 3,2+1,2", text,
                      kMaxNodesPerSite));
    }
    return count;
  };
  std::vector<SiteLayout> sites;
  for (const auto& site : absl::StrSplit(text, ',')) {
    const std::vector<std::string> counts = absl::StrSplit(site, absl::MaxSplits('+', 1));
    sites.push_back({parse_count(counts[0]), counts.size() > 1 ? parse_count(counts[1]) : 0});
  }
  return sites;
}

}  // namespace quorate::dev
