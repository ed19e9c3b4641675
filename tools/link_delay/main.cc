// Measures the one-way delay that the transport and the emulator add to messages on one emulated link.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <cstring>

#include "tools/emulator/network.h"
#include "transport/transport.h"

namespace quorate {
namespace {

using std::chrono::microseconds;
using namespace std::chrono_literals;

// The first phase has a twentieth of the second's bytes, as before a burst.
constexpr Duration kFirstPhaseDuration = 2s;
constexpr size_t kStepFactor = 20;

struct Options {
  double round_trip_ms = 10;
  double loss_percent = 0;
  double bandwidth_mbit = 1000;
  size_t message_bytes = 6000;
  int interval_us = 750;
  int seconds = 8;
};

struct Sample {
  TimePoint send_time;
  Duration delay;
};

NodeConfig make_node_config(size_t host) {
  return {.name = std::to_string(host), .peer_address = {emulator::Network::get_host_address(host), 7000}};
}

// Runs a transport on host 0 or 1 until `end_time`, and calls `on_tick` at every `interval`.
void run_host(emulator::Network& network, size_t host, TimePoint end_time, Duration interval,
              const std::function<void(transport::Transport&)>& on_tick,
              const std::function<void(std::string_view)>& on_message) {
  emulator::run_in_network_namespace(network.get_host_namespace(host), [&] {
    prctl(PR_SET_TIMERSLACK, 1);
    boost::asio::io_context io_context;
    transport::Transport transport(
        io_context, {.name = "link_delay", .secret = "link_delay"}, make_node_config(host), /*versions=*/{},
        {[&](NodeId, transport::Channel, std::string_view message, Attachments) { on_message(message); },
         [](NodeId, transport::Channel) {}});
    transport.set_peers({make_node_config(1 - host)});
    for (TimePoint time = Clock::now(); time < end_time; time += interval) {
      io_context.run_until(time);
      io_context.poll();
      on_tick(transport);
    }
  });
}

void print_delays(std::string_view name, const std::vector<Sample>& samples, TimePoint begin, TimePoint end) {
  std::vector<double> delays_ms;
  for (const Sample& sample : samples) {
    if (sample.send_time >= begin && sample.send_time < end)
      delays_ms.push_back(std::chrono::duration<double, std::milli>(sample.delay).count());
  }
  if (delays_ms.empty()) return fmt::print("{}: no message arrived\n", name);
  std::ranges::sort(delays_ms);
  const auto get_per_mille = [&](size_t rank) { return delays_ms[(delays_ms.size() - 1) * rank / 1000]; };
  fmt::print("{}: {} messages, added ms p50 {:.2f}, p90 {:.2f}, p99 {:.2f}, max {:.2f}\n", name,
             delays_ms.size(), get_per_mille(500), get_per_mille(900), get_per_mille(990), delays_ms.back());
}

void measure_delays(const Options& options) {
  emulator::acquire_namespace_privileges();
  emulator::Network network({0, 1});
  const emulator::LinkConditions conditions{
      .delay = microseconds(static_cast<int64_t>(options.round_trip_ms * 500)),
      .loss_fraction = options.loss_percent / 100,
      .bits_per_second = static_cast<uint64_t>(options.bandwidth_mbit * 1e6)};
  network.get_link(0, 1).set_conditions(conditions);
  network.get_link(1, 0).set_conditions(conditions);

  const TimePoint step_time = Clock::now() + kFirstPhaseDuration;
  const TimePoint end_time = step_time + std::chrono::seconds(options.seconds);
  const auto send_message = [&](transport::Transport& transport) {
    const TimePoint now = Clock::now();
    const size_t byte_count = options.message_bytes / (now < step_time ? kStepFactor : 1);
    std::string message(std::max(byte_count, sizeof now), 'x');
    std::memcpy(message.data(), &now, sizeof now);
    transport.send(make_node_id(make_node_config(1)), transport::Channel::kReplication, message);
  };
  std::vector<Sample> samples;
  const auto record_message = [&](std::string_view message) {
    Sample& sample = samples.emplace_back();
    std::memcpy(&sample.send_time, message.data(), sizeof sample.send_time);
    sample.delay = Clock::now() - sample.send_time - conditions.delay;
  };
  std::jthread sender(
      [&] { run_host(network, 0, end_time, microseconds(options.interval_us), send_message, [](auto) {}); });
  run_host(network, 1, end_time, 100ms, [](auto&) {}, record_message);
  sender.join();

  print_delays("first second", samples, step_time, step_time + 1s);
  print_delays("later", samples, step_time + 1s, end_time);
  const emulator::LinkCounters counters = network.get_link(0, 1).get_counters();
  fmt::print("{:.1f} Mbit/s carried, {:.2f} emulator cores\n",
             static_cast<double>(counters.carried_bytes) * 8e-6 / options.seconds,
             network.get_cpu_time() / 1.0s / options.seconds);
}

}  // namespace
}  // namespace quorate

int main(int argc, char** argv) try {
  quorate::Options options;
  CLI::App app("Measure the delay that the peer transport adds on an emulated link");
  app.option_defaults()->always_capture_default();
  app.add_option("--round-trip-ms", options.round_trip_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--loss-percent", options.loss_percent)->check(CLI::Range(0.0, 100.0));
  app.add_option("--bandwidth-mbit", options.bandwidth_mbit)->check(CLI::NonNegativeNumber);
  app.add_option("--message-bytes", options.message_bytes);
  app.add_option("--interval-us", options.interval_us)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  quorate::measure_delays(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "link_delay: %s\n", error.what());
  return 1;
}
