// Runs the ledger's commands on a master's engine, and then its log on a follower's, with no network, log
// file or front end. Prints the rate of each, and the CPU time that each kind of thread took for a command.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "base/codec.h"
#include "base/memory/allocator_options.h"
#include "base/memory/heap_reserve.h"
#include "base/memory/memory_shares.h"
#include "base/temporary_directory.h"
#include "execution/engine.h"
#include "tools/bench/receipt.h"
#include "tools/bench/schema.h"
#include "tools/bench/traffic.h"

const char* malloc_conf = quorate::kAllocatorOptions;

namespace quorate::bench {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPollInterval = std::chrono::microseconds(500);
constexpr Duration kCommitDelay = std::chrono::milliseconds(11);
constexpr uint32_t kUserCount = 12'000'000;
constexpr size_t kMaxUncommittedCount = 6000;

struct Options {
  size_t command_count = 200'000;
  double rate = 40'000;
  size_t connection_count = 24;
  bool has_auto_key = false;
};

// By thread name.
std::map<std::string, Seconds> read_cpu_times() {
  std::map<std::string, Seconds> times;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    int64_t nanoseconds = 0;
    std::getline(std::ifstream(task.path() / "comm"), name);
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    times[name] += std::chrono::nanoseconds(nanoseconds);
  }
  return times;
}

// An engine whose batches commit kCommitDelay after it has executed them.
class TimedEngine {
 public:
  execution::Engine& get_engine() { return engine_; }
  const std::vector<Batch>& get_log() const { return log_; }

  void poll() {
    engine_.poll();
    const TimePoint now = Clock::now();
    for (execution::Engine::Event& event : engine_.take_events()) {
      QUORATE_CHECK(!std::holds_alternative<execution::Replayer::Refusal>(event));
      log_.push_back(std::visit([](auto& alternative) { return alternative.batch; }, event));
      commits_.emplace_back(now + kCommitDelay, log_.back().last_index);
      const auto* sealed = std::get_if<execution::Engine::Sealed>(&event);
      if (sealed == nullptr) continue;
      for (const execution::OwnResult& own : sealed->own_results) {
        if (own.result.error) throw SqlException(*own.result.error);
      }
    }
    for (; !commits_.empty() && commits_.front().first <= now; commits_.pop_front())
      engine_.get_replica().set_commit_index(commits_.front().second);
    std::this_thread::sleep_until(now + kPollInterval);
  }

  // Polls after each call of `feed`, which gets the elapsed time, until that returns false.
  void time_phase(std::string_view name, size_t command_count, const std::function<bool(Seconds)>& feed) {
    auto earlier_times = read_cpu_times();
    const TimePoint started_at = Clock::now();
    while (feed(Clock::now() - started_at)) poll();
    const auto count = static_cast<double>(command_count);
    fmt::print("{:<8} {:7.0f} commands/s; us each:", name,
               count / Seconds(Clock::now() - started_at).count());
    for (const auto& [thread_name, time] : read_cpu_times()) {
      const double microseconds = (time - earlier_times[thread_name]).count() * 1e6 / count;
      if (microseconds >= 0.05) fmt::print(" {} {:.2f}", thread_name, microseconds);
    }
    fmt::print("\n");
  }

 private:
  TemporaryDirectory directory_;
  execution::Engine engine_{get_posix_file_system(),
                            {directory_.get_path(), get_memory_shares().page_cache_bytes,
                             get_memory_shares().record_cache_bytes, [] {}, [](Index) {}}};
  std::vector<Batch> log_;
  std::deque<std::pair<TimePoint, Index>> commits_;
};

std::string encode_command(sql::Statement statement) {
  return encode(execution::Work(sql::Command{"admin", {std::move(statement)}}));
}

std::vector<std::string> generate_commands(const Options& options, const Schema& schema) {
  using sql::Type;
  const uint64_t seed = std::random_device()();
  Random random(seed, 0);
  UserSelector users(kUserCount);
  Receipt receipt;
  std::vector<std::string> commands;
  for (int64_t id = 0; commands.size() < options.command_count; ++id) {
    generate_receipt(seed, id, receipt);
    commands.push_back(encode_command(
        {schema.write_statement,
         {Type::kInt8, Type::kInt8, Type::kText, Type::kText, Type::kText, Type::kInt8, Type::kText,
          Type::kText},
         {int64_t{users.draw_user(random, options.rate)}, id, receipt.spent_on, receipt.merchant,
          receipt.category, receipt.amount_cents, receipt.note, generate_request_id(seed, id).data()}}));
  }
  return commands;
}

std::vector<Batch> run_master(const Options& options) {
  const Schema schema = make_schema(Engine::kQuorate, {.has_auto_key = options.has_auto_key});
  const std::vector<std::string> commands = generate_commands(options, schema);
  TimedEngine timed;
  execution::Replica& replica = timed.get_engine().get_replica();
  execution::Master& master = timed.get_engine().open_master(Term{1});
  master.resume();
  uint64_t last_number = 0;
  std::vector<execution::Task> tasks;
  // As in a cluster of six, the master is the origin of every sixth connection.
  const auto add_task = [&](uint64_t connection_id, const std::string& work) {
    const execution::OriginId origin{timed.get_engine().get_origin().value + connection_id % 6};
    tasks.push_back(
        {.id = {origin, ++last_number}, .connection_id = connection_id, .work = make_shared_bytes(work)});
  };
  for (const std::string& text : schema.create_statements) add_task(0, encode_command({text}));
  master.submit(std::exchange(tasks, {}));
  while (replica.get_applied_index().value < last_number) timed.poll();

  size_t submitted_count = 0;
  timed.time_phase("master", commands.size(), [&](Seconds elapsed) {
    const size_t due_count = std::min({static_cast<size_t>(elapsed.count() * options.rate), commands.size(),
                                       replica.get_applied_index().value + kMaxUncommittedCount});
    for (; submitted_count < due_count; ++submitted_count)
      add_task(submitted_count % options.connection_count, commands[submitted_count]);
    master.submit(std::exchange(tasks, {}));
    return submitted_count < commands.size();
  });
  return timed.get_log();
}

void run_follower(const Options& options, const std::vector<Batch>& log) {
  TimedEngine timed;
  const Index last_index = log.back().last_index;
  const double entry_rate =
      options.rate * static_cast<double>(last_index.value) / static_cast<double>(options.command_count);
  auto next = log.begin();
  timed.time_phase("follower", options.command_count, [&](Seconds elapsed) {
    const Index due_index{static_cast<uint64_t>(elapsed.count() * entry_rate)};
    for (; next != log.end() && next->last_index <= due_index; ++next) timed.get_engine().replay(*next);
    return timed.get_engine().get_replica().get_installed_index() < last_index;
  });
}

}  // namespace
}  // namespace quorate::bench

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): a failure must abort.
  using namespace quorate;
  bench::Options options;
  CLI::App app("Times execution and replay alone");
  app.add_option("--commands", options.command_count);
  app.add_option("--rate", options.rate, "Commands offered a second");
  app.add_option("--connections", options.connection_count);
  app.add_flag("--append", options.has_auto_key, "Give receipts an auto-assigned key");
  std::string log_path;
  app.add_option("--log", log_path, "Only replay this file, or write it if it does not exist");
  CLI11_PARSE(app, argument_count, arguments);
  const HeapReserve reserve(get_memory_shares().heap_reserve_bytes);
  if (log_path.empty() || !std::filesystem::exists(log_path)) {
    const std::vector<Batch> log = bench::run_master(options);
    if (!log_path.empty()) std::ofstream(log_path) << encode(log);
    bench::run_follower(options, log);
  } else {
    std::ifstream file(log_path);
    bench::run_follower(options,
                        decode<std::vector<Batch>>(std::string(std::istreambuf_iterator<char>(file), {})));
  }
}
