#include "tools/emulator/network.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <algorithm>
#include <boost/asio/ip/address_v4.hpp>

#include "base/thread.h"

namespace quorate::emulator {
namespace {

constexpr uint32_t kFirstHostAddress = 0x0a580001;  // 10.88.0.1

// Bounds how long one host's packets delay the deliveries and the other hosts.
constexpr int kMaxPacketsPerTurn = 16;
// One thread would delay the packets of three busy sites more than their wake-ups do.
constexpr size_t kMaxPolledSiteCount = 2;

// A forwarder stands for hardware, so it should not wait for a core behind the processes under test.
// Without the privilege it keeps the default policy, and delays are less exact on a busy machine.
void minimize_wakeup_delay() {
  prctl(PR_SET_TIMERSLACK, 1);
  const sched_param parameters{.sched_priority = 2};  // Above the load generator's.
  sched_setscheduler(0, SCHED_FIFO, &parameters);
}

// A real-time policy would starve the kernel's threads on that CPU while this one polls.
void move_to_cpu(int cpu_number) {
  prctl(PR_SET_TIMERSLACK, 1);
  cpu_set_t cpus{};
  CPU_SET(cpu_number, &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

// Tells a load from the heartbeats of an idle cluster. Each packet would cost a sleeping forwarder two
// wake-ups, which a real link does not have.
class LoadMeter {
 public:
  void record_read(TimePoint now) {
    if (++read_count_ < kReadCount) return;
    if (now - std::exchange(counted_since_, now) < kPeriod) busy_until_ = now + kPeriod;
    read_count_ = 0;
  }
  bool is_busy(TimePoint now) const { return now < busy_until_; }

 private:
  static constexpr int kReadCount = 200;
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);

  int read_count_ = 0;
  TimePoint counted_since_;
  TimePoint busy_until_;
};

timespec make_timeout(Duration duration) {
  const int64_t nanoseconds = std::max(duration, Duration::zero()) / std::chrono::nanoseconds(1);
  return {.tv_sec = nanoseconds / std::nano::den, .tv_nsec = nanoseconds % std::nano::den};
}

}  // namespace

Network::Network(const std::vector<size_t>& host_sites, std::optional<int> polling_cpu_number)
    : site_count_(std::ranges::max(host_sites) + 1),
      links_(site_count_ * site_count_),
      cuts_(host_sites.size() * host_sites.size()),
      stop_event_(eventfd(0, EFD_CLOEXEC), "eventfd") {
  hosts_.reserve(host_sites.size());
  for (const size_t site : host_sites) {
    hosts_.push_back({site, create_network_namespace(kFirstHostAddress + hosts_.size())});
  }
  const size_t polled_site_count = polling_cpu_number ? std::min(site_count_, kMaxPolledSiteCount) : 0;
  if (polling_cpu_number) {
    threads_.push_back(start_thread("emulator", [=, this] {
      move_to_cpu(*polling_cpu_number);
      forward_packets(0, polled_site_count, /*polls_under_load=*/true);
    }));
  }
  for (size_t site = polled_site_count; site < site_count_; ++site) {
    threads_.push_back(start_thread(fmt::format("emulator-{}", site), [this, site] {
      minimize_wakeup_delay();
      forward_packets(site, site + 1, /*polls_under_load=*/false);
    }));
  }
}

Network::~Network() {
  eventfd_write(stop_event_.get_number(), 1);
}

std::string Network::get_host_address(size_t host) {
  return boost::asio::ip::address_v4(kFirstHostAddress + host).to_string();
}

Link& Network::get_link(size_t source_site, size_t destination_site) {
  return links_[source_site * site_count_ + destination_site];
}

void Network::set_cut(size_t source_host, size_t destination_host, bool is_cut) {
  cuts_[source_host * hosts_.size() + destination_host] = is_cut;
}

std::chrono::nanoseconds Network::get_cpu_time() {
  std::chrono::nanoseconds total{0};
  for (std::jthread& thread : threads_) {
    clockid_t clock{};
    timespec time{};
    pthread_getcpuclockid(thread.native_handle(), &clock);
    check_system_call(clock_gettime(clock, &time), "clock_gettime");
    total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  return total;
}

void Network::forward_packets(size_t first_site, size_t end_site, bool polls_under_load) {
  std::vector<size_t> source_hosts;
  std::vector<pollfd> descriptors;
  for (size_t host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].site < first_site || hosts_[host].site >= end_site) continue;
    source_hosts.push_back(host);
    descriptors.push_back({.fd = hosts_[host].network_namespace.tun_device.get_number(), .events = POLLIN});
  }
  descriptors.push_back({.fd = stop_event_.get_number(), .events = POLLIN});

  std::string buffer(kMaxPacketBytes, '\0');
  LoadMeter load;
  while (descriptors.back().revents == 0) {
    TimePoint next_arrival_time = TimePoint::max();
    for (size_t site = first_site; site < end_site; ++site)
      next_arrival_time = std::min(next_arrival_time, deliver_arrived_packets(site));
    const TimePoint now = Clock::now();
    const timespec timeout =
        make_timeout(polls_under_load && load.is_busy(now) ? Duration() : next_arrival_time - now);
    if (ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) <= 0) continue;
    load.record_read(now);
    for (size_t index = 0; index < source_hosts.size(); ++index) {
      if (descriptors[index].revents != 0) read_packets(source_hosts[index], buffer);
    }
  }
}

void Network::read_packets(size_t source_host, std::string& buffer) {
  const int device = hosts_[source_host].network_namespace.tun_device.get_number();
  for (int count = 0; count < kMaxPacketsPerTurn; ++count) {
    const ssize_t size = read(device, buffer.data(), buffer.size());
    if (size <= 0) return;
    const std::optional<Packet> packet = Packet::parse(std::string_view(buffer).substr(0, size));
    if (!packet) continue;
    const size_t destination_host = packet->get_destination() - kFirstHostAddress;
    if (destination_host >= hosts_.size() || cuts_[source_host * hosts_.size() + destination_host]) continue;
    get_link(hosts_[source_host].site, hosts_[destination_host].site)
        .send_packet(*packet, destination_host, Clock::now());
  }
}

// Returns the time of the next arrival on the links that leave `site`.
TimePoint Network::deliver_arrived_packets(size_t site) {
  const TimePoint now = Clock::now();
  TimePoint next_arrival_time = TimePoint::max();
  for (size_t destination_site = 0; destination_site < site_count_; ++destination_site) {
    Link& link = get_link(site, destination_site);
    while (const std::optional<Delivery> delivery = link.receive_packet(now)) {
      // A failed write is a lost packet, which TCP sends again.
      std::ignore = write(hosts_[delivery->destination_host].network_namespace.tun_device.get_number(),
                          delivery->packet.data(), delivery->packet.size());
    }
    next_arrival_time = std::min(next_arrival_time, link.get_next_arrival_time());
  }
  return next_arrival_time;
}

}  // namespace quorate::emulator
