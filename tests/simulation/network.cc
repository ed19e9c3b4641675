#include "tests/simulation/network.h"

#include <utility>

namespace quorate::simulation {
namespace {

constexpr Duration kProgressInterval = 100ms;

Duration get_round_trip(const std::string& from_site, const std::string& to_site, Duration site_a_delay) {
  if (from_site == to_site) return 200us;
  return (std::max(from_site, to_site) == "b" ? 10ms : 40ms) +
         (std::min(from_site, to_site) == "a" ? site_a_delay : 0ms);
}

}  // namespace

void Network::add_node(NodeId id, std::string site, Receiver receiver, ProgressHandler on_progress) {
  endpoints_[id] = {std::move(site), std::move(receiver), std::move(on_progress)};
}

void Network::send_message(NodeId from, NodeId to, const consensus::Message& message) {
  if (should_drop && should_drop(from, to, message)) return;
  Link& link = links_[{from, to}];
  if (link.is_cut && !link.holds_messages) return;
  Packet packet{consensus::encode_message(message), consensus::uses_replication_channel(message)};
  if (link.is_cut) {
    link.held_packets.push_back(std::move(packet));
    return;
  }
  if (scheduler_.draw_chance(options.disorder_probability)) {
    if (scheduler_.draw_chance(0.7)) {
      const TimePoint time = scheduler_.get_time() + scheduler_.draw_duration(0ms, 3s);
      disorder_end_ = std::max(disorder_end_, time);
      scheduler_.schedule_at(
          time, [this, from, to, encoded = packet.message] { endpoints_.at(to).receiver(from, encoded); });
    }
    if (scheduler_.draw_chance(0.7)) return;
  }
  transmit_packet(from, to, link, std::move(packet));
}

void Network::transmit_packet(NodeId from, NodeId to, Link& link, Packet packet) {
  const std::string& from_site = endpoints_.at(from).site;
  Endpoint& destination = endpoints_.at(to);
  const Duration round_trip = get_round_trip(from_site, destination.site, options.site_a_delay);
  TimePoint time = scheduler_.get_time();
  if (from_site != destination.site) {
    size_t byte_count = packet.message.bytes.size();
    for (const SharedBytes& attachment : packet.message.attachments) byte_count += attachment->size();
    bytes_between_sites_ += byte_count;
    // Control messages are small, and their own connection keeps them from queueing behind the data.
    if (packet.is_replication) {
      const TimePoint start = std::max(link.idle_time, time);
      time = reserve_bandwidth(site_links_[{from_site, destination.site}], link, byte_count);
      for (TimePoint step = start + kProgressInterval; step < time && !packet.message.attachments.empty();
           step += kProgressInterval)
        scheduler_.schedule_at(step, [this, from, to] { endpoints_.at(from).on_progress(to); });
    }
  }
  time += round_trip / 2 + scheduler_.draw_duration(0us, 100us);
  if (scheduler_.draw_chance(options.stall_probability)) {
    time += round_trip + (scheduler_.draw_chance(0.1) ? 200ms : 5ms);
  }
  TimePoint& arrival_time = link.arrival_times.at(packet.is_replication ? 1 : 0);
  arrival_time = std::max(arrival_time, time);
  scheduler_.schedule_at(arrival_time, [&destination, from, message = std::move(packet.message)]() mutable {
    destination.receiver(from, std::move(message));
  });
}

// Returns when the packet has left. Connections with a backlog share the rate equally, as TCP's do.
TimePoint Network::reserve_bandwidth(std::set<const Link*>& site_link, Link& link, size_t byte_count) {
  const TimePoint start = std::max(link.idle_time, scheduler_.get_time());
  site_link.insert(&link);
  const auto connection_count = std::ranges::count_if(site_link, [&](const Link* other) {
    return other == &link || other->idle_time > scheduler_.get_time();
  });
  const std::chrono::duration<double> seconds(static_cast<double>(byte_count * connection_count) /
                                              options.site_bytes_per_second);
  link.idle_time = start + std::chrono::duration_cast<Duration>(seconds);
  return link.idle_time;
}

void Network::cut_link(NodeId from, NodeId to, bool holds_messages) {
  Link& link = links_[{from, to}];
  link.is_cut = true;
  link.holds_messages = holds_messages;
}

void Network::heal_link(NodeId from, NodeId to) {
  Link& link = links_[{from, to}];
  link.is_cut = false;
  for (Packet& packet : std::exchange(link.held_packets, {}))
    transmit_packet(from, to, link, std::move(packet));
}

void Network::heal_all_links() {
  for (const auto& [ends, link] : links_) heal_link(ends.first, ends.second);
}

bool Network::is_cut(NodeId from, NodeId to) const {
  const auto link = links_.find({from, to});
  return link != links_.end() && link->second.is_cut;
}

}  // namespace quorate::simulation
