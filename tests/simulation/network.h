#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "consensus/message.h"
#include "tests/simulation/scheduler.h"

namespace quorate::simulation {

struct NetworkOptions {
  // Each message stalls its channel with this probability, as a lost TCP segment does: mostly for a
  // round trip, and one time in ten for a retransmission timeout.
  double stall_probability = 0;
  // Each message is lost, duplicated or overtaken with this probability, as around a reconnection.
  double disorder_probability = 0;
  double site_bytes_per_second = 125e6;  // From one site to another.
  Duration site_a_delay{};               // Added to the round trips between site a and the others.
};

// Carries encoded messages over two FIFO channels for each ordered pair of nodes. Round trips are 0.2 ms
// within a site, 10 ms between sites a and b, and 40 ms between any others.
class Network {
 public:
  using Receiver = std::function<void(NodeId from, EncodedMessage message)>;
  // Called on a sender, like transport::Handlers::on_transfer_progress.
  using ProgressHandler = std::function<void(NodeId to)>;
  using MessageFilter = std::function<bool(NodeId from, NodeId to, const consensus::Message&)>;

  explicit Network(Scheduler& scheduler) : scheduler_(scheduler) {}

  void add_node(NodeId id, std::string site, Receiver receiver, ProgressHandler on_progress);
  void send_message(NodeId from, NodeId to, const consensus::Message& message);

  // A cut link loses what is sent on it, or, if `holds_messages`, delivers it once healed.
  void cut_link(NodeId from, NodeId to, bool holds_messages = false);
  void heal_link(NodeId from, NodeId to);
  void heal_all_links();
  bool is_cut(NodeId from, NodeId to) const;
  uint64_t get_bytes_between_sites() const { return bytes_between_sites_; }
  // When the last message arrives that NetworkOptions::disorder_probability has delayed. No cut stops those.
  TimePoint get_disorder_end() const { return disorder_end_; }

  NetworkOptions options;
  MessageFilter should_drop;  // Optional. It sees every message sent.

 private:
  struct Endpoint {
    std::string site;
    Receiver receiver;
    ProgressHandler on_progress;
  };
  struct Packet {
    EncodedMessage message;
    bool is_replication = false;
  };
  struct Link {
    bool is_cut = false;
    bool holds_messages = false;
    std::vector<Packet> held_packets;
    TimePoint idle_time;                       // When the replication channel has sent its backlog.
    std::array<TimePoint, 2> arrival_times{};  // Of each channel's last message.
  };

  void transmit_packet(NodeId from, NodeId to, Link& link, Packet packet);
  TimePoint reserve_bandwidth(std::set<const Link*>& site_link, Link& link, size_t byte_count);

  Scheduler& scheduler_;
  std::map<NodeId, Endpoint> endpoints_;
  std::map<std::pair<NodeId, NodeId>, Link> links_;
  std::map<std::pair<std::string, std::string>, std::set<const Link*>> site_links_;
  uint64_t bytes_between_sites_ = 0;
  TimePoint disorder_end_;
};

}  // namespace quorate::simulation
