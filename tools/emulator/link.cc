#include "tools/emulator/link.h"

namespace quorate::emulator {
namespace {

// Consecutive segments are delivered together, as with receive offload, until their transmission takes
// this long. It bounds the extra delay of the first of them.
constexpr std::chrono::microseconds kMaxCoalescingDelay{400};

}  // namespace

LinkConditions Link::get_conditions() const {
  const std::scoped_lock lock(mutex_);
  return conditions_;
}

void Link::set_conditions(const LinkConditions& conditions) {
  const std::scoped_lock lock(mutex_);
  conditions_ = conditions;
}

LinkCounters Link::get_counters() const {
  const std::scoped_lock lock(mutex_);
  return counters_;
}

void Link::send_packet(const Packet& packet, size_t destination_host, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  busy_until_ = std::max(busy_until_, now);
  const size_t segment_count = packet.get_segment_count();
  size_t begin = 0;
  while (begin < segment_count) {
    const TimePoint start_time = busy_until_;
    TimePoint departure_time = start_time;
    size_t end = begin;
    bool is_dropped = false;
    while (end < segment_count && departure_time - start_time < kMaxCoalescingDelay) {
      is_dropped = !transmit_segment(packet.get_wire_bytes(end), now);
      if (is_dropped) break;
      departure_time = busy_until_;
      ++end;
    }
    if (end > begin) {
      in_flight_.push_back(
          {departure_time + draw_delay(), destination_host, packet.copy_segments(begin, end)});
    }
    begin = is_dropped ? end + 1 : end;
  }
}

std::optional<Delivery> Link::receive_packet(TimePoint now) {
  if (get_next_arrival_time() > now) return std::nullopt;
  Delivery delivery = std::move(in_flight_.front());
  in_flight_.pop_front();
  return delivery;
}

TimePoint Link::get_next_arrival_time() const {
  return in_flight_.empty() ? TimePoint::max() : in_flight_.front().arrival_time;
}

// Returns false if the segment is dropped. One that is lost on the wire still uses bandwidth.
bool Link::transmit_segment(size_t wire_bytes, TimePoint now) {
  const bool is_queue_full = busy_until_ - now > kMaxQueueDelay;
  if (!is_queue_full && conditions_.bits_per_second > 0) {
    busy_until_ += std::chrono::nanoseconds(wire_bytes * 8 * std::nano::den / conditions_.bits_per_second);
  }
  if (is_queue_full || std::bernoulli_distribution(conditions_.loss_fraction)(random_)) {
    ++counters_.dropped_segments;
    return false;
  }
  ++counters_.carried_segments;
  counters_.carried_bytes += wire_bytes;
  return true;
}

Duration Link::draw_delay() {
  std::uniform_int_distribution<int64_t> jitter_us(0, conditions_.jitter.count());
  return conditions_.delay + std::chrono::microseconds(jitter_us(random_));
}

}  // namespace quorate::emulator
