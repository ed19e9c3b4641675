// A packet-level emulation of hosts in several sites.
#pragma once

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "tools/emulator/link.h"
#include "tools/emulator/network_namespace.h"

namespace quorate::emulator {

// Each host is a network namespace. One thread a site forwards the packets that its hosts send. Given
// a CPU of its own, one thread polls for the first two sites instead.
// Thread-safe. Hosts and sites are numbered from 0.
class Network {
 public:
  // `host_sites` holds the site of each host. Needs acquire_namespace_privileges(). All links start
  // perfect. No other busy thread may run on the CPU with `polling_cpu_number`. Throws std::system_error.
  explicit Network(const std::vector<size_t>& host_sites, std::optional<int> polling_cpu_number = {});
  ~Network();

  static std::string get_host_address(size_t host);
  const Descriptor& get_host_namespace(size_t host) const { return hosts_[host].network_namespace.handle; }

  // Both sites may be the same, for the traffic inside it.
  Link& get_link(size_t source_site, size_t destination_site);
  // A cut drops the packets that are sent while it lasts.
  void set_cut(size_t source_host, size_t destination_host, bool is_cut);
  std::chrono::nanoseconds get_cpu_time();

 private:
  struct Host {
    size_t site;
    NetworkNamespace network_namespace;
  };

  void forward_packets(size_t first_site, size_t end_site, bool polls_under_load);
  void read_packets(size_t source_host, std::string& buffer);
  TimePoint deliver_arrived_packets(size_t site);

  size_t site_count_;
  std::vector<Host> hosts_;
  std::vector<Link> links_;              // By source site, then destination site.
  std::vector<std::atomic<bool>> cuts_;  // By source host, then destination host.
  Descriptor stop_event_;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::emulator
