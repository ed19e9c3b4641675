#include "transport/tcp_tuning.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <mutex>
#include <set>
#include <system_error>

namespace quorate::transport {
namespace {

constexpr int kTcpRtoMinUs = 45;  // TCP_RTO_MIN_US of Linux 6.15, which older headers lack.
// The kernel requires two timer ticks after rounding up, and the longest tick is 10 ms.
constexpr int kMinRetransmissionTimeoutUs = 11'000;
constexpr int kKeepaliveIntervalSeconds = 2;
constexpr int kDeadPeerTimeoutMs = 10'000;

template <typename Value>
bool set_option(int descriptor, int level, int option, std::string_view description, const Value& value) {
  if (::setsockopt(descriptor, level, option, &value, sizeof value) == 0) return true;
  const std::error_code error(errno, std::generic_category());
  static std::mutex mutex;
  static std::set<std::string_view> logged_descriptions;
  const std::lock_guard lock(mutex);
  if (logged_descriptions.insert(description).second) {
    spdlog::warn("peer connections run without {}, so packet loss costs more time: {}", description,
                 error.message());
  }
  return false;
}

bool select_bbr(int descriptor) {
  // BBR does not halve its window on random loss, nor restart slowly after an idle period.
  return set_option(descriptor, IPPROTO_TCP, TCP_CONGESTION, "TCP_CONGESTION=bbr", "bbr");
}

}  // namespace

void tune_socket(int descriptor) {
  set_option(descriptor, IPPROTO_TCP, TCP_NODELAY, "TCP_NODELAY", 1);
  select_bbr(descriptor);
  set_option(descriptor, IPPROTO_TCP, kTcpRtoMinUs, "TCP_RTO_MIN_US", kMinRetransmissionTimeoutUs);
  set_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, "SO_KEEPALIVE", 1);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, "TCP_KEEPIDLE", kKeepaliveIntervalSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, "TCP_KEEPINTVL", kKeepaliveIntervalSeconds);
  set_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, "TCP_USER_TIMEOUT", kDeadPeerTimeoutMs);
}

void limit_segment_size(int descriptor, size_t segment_bytes) {
  set_option(descriptor, IPPROTO_TCP, TCP_MAXSEG, "TCP_MAXSEG", static_cast<int>(segment_bytes));
}

void restart_congestion_control(int descriptor) {
  if (!select_bbr(descriptor)) return;
  // Selecting the current algorithm again does nothing. Every process may select Reno.
  set_option(descriptor, IPPROTO_TCP, TCP_CONGESTION, "TCP_CONGESTION=reno", "reno");
  select_bbr(descriptor);
}

TcpSample sample_connection(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const bool is_idle = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
  // The probe count of an idle connection stays up until its next keepalive, which says nothing new.
  const bool is_repairing = info.tcpi_retransmits > 0 || (info.tcpi_probes > 0 && !is_idle);
  return {.round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .min_round_trip = std::chrono::microseconds(info.tcpi_min_rtt),
          .sent_segment_count = info.tcpi_data_segs_out,
          .retransmission_count = info.tcpi_total_retrans,
          .duplicate_count = info.tcpi_dsack_dups,
          .window_bytes = size_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss,
          .segment_bytes = info.tcpi_snd_mss,
          .acknowledged_bytes = info.tcpi_bytes_acked,
          .unsent_bytes = info.tcpi_notsent_bytes,
          .unacknowledged_bytes = size_t{info.tcpi_unacked} * info.tcpi_snd_mss,
          .is_idle = is_idle,
          .is_peer_window_open = info.tcpi_snd_wnd >= info.tcpi_snd_mss,
          .silence = std::chrono::milliseconds(is_repairing ? info.tcpi_last_ack_recv : 0)};
}

}  // namespace quorate::transport
