// Prints the time that the executor takes for common statements, on one thread with every page in
// memory. It includes the PageTransaction, but not the installation of its changes.
//
// Usage: executor_benchmark [CASE]

#include <numeric>
#include <random>

#include "base/check.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr int kIterationCount = 200'000;
constexpr int kReceiptsPerUpload = 300;
constexpr int kConcurrentUploadCount = 100;

// Keeps only the records of jobs, so that a map of request IDs does not evict pages from the CPU caches.
class BenchmarkEnvironment final : public Environment {
 public:
  int64_t get_time_us() override { return 0; }
  RandomSeed get_random_seed() override { return {}; }
  int64_t draw_sequence_value(std::string_view /*name*/) override { return ++last_sequence_value_; }
  std::optional<std::string> read_record(std::string_view key) override {
    const auto found = records_.find(key);
    return found == records_.end() ? std::nullopt : found->second;
  }
  std::vector<storage::Record> scan_records(std::string_view /*begin*/, std::string_view /*end*/,
                                            size_t /*max_count*/) override {
    return {};
  }
  void check_interrupt() override {}

  void apply_writes(const std::vector<storage::RecordWrite>& writes) {
    for (const auto& [key, value] : writes) {
      if (key[0] == kPendingJobKind || key[0] == kUniqueJobKind) records_[key] = value;
    }
  }
  int64_t get_last_sequence_value() const { return last_sequence_value_; }

 private:
  int64_t last_sequence_value_ = 0;
  std::map<std::string, std::optional<std::string>, std::less<>> records_;
};

class Benchmark {
 public:
  explicit Benchmark(std::string_view selected_case) : selected_case_(selected_case) {
    create_ledger(database_);
  }

  // `make_statement` takes the number of the iteration, which never repeats.
  void time_writes(std::string_view name, const std::function<Statement(int64_t)>& make_statement,
                   bool is_block = false) {
    time_case(name, kIterationCount, [&] {
      const Command command{"admin", {make_statement(iteration_)}, is_block};
      commit([&](auto& pages) { return database_.executor->execute_command(pages, environment_, command); });
    });
  }

  void time_jobs(std::string_view name) {
    int64_t job_id = 0;
    time_case(name, environment_.get_last_sequence_value(), [&] {
      commit([&](auto& pages) { return database_.executor->execute_job(pages, environment_, ++job_id, {}); });
    });
  }

  void time_reads(std::string_view name, const std::function<Statement(int64_t)>& make_statement) {
    time_case(name, kIterationCount, [&] {
      const Statement statement = make_statement(iteration_ % kIterationCount);
      const TimePoint start = Clock::now();
      storage::PageTransaction pages(database_.store, database_.store.open_committed_snapshot(),
                                     storage::PageTransaction::Purpose::kLocal, 0);
      database_.reader.begin_local(pages, environment_);
      database_.reader.read_local("admin", statement);
      database_.reader.end_local();
      durations_.push_back(Clock::now() - start);
    });
  }

 private:
  void time_case(std::string_view name, int64_t count, const std::function<void()>& run_iteration) {
    // The first case loads the rows that the others use.
    if (iteration_ != 0 && !selected_case_.empty() && name != selected_case_) return;
    durations_.clear();
    for (int64_t index = 0; index < count; ++index, ++iteration_) run_iteration();
    std::ranges::sort(durations_);
    using Microseconds = std::chrono::duration<double, std::micro>;
    fmt::print(
        "{:<16} median {:7.2f} us   mean {:7.2f} us\n", name, Microseconds(durations_[count / 2]).count(),
        Microseconds(std::reduce(durations_.begin(), durations_.end())).count() / static_cast<double>(count));
  }

  void commit(const std::function<Execution(storage::PageTransaction&)>& execute) {
    const TimePoint start = Clock::now();
    storage::PageTransaction pages(database_.store, database_.store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, TestDatabase::kCacheBytes);
    Execution execution = execute(pages);
    durations_.push_back(Clock::now() - start);
    QUORATE_CHECK(!execution.result.error);
    database_.install_pages(std::move(execution.pages));
    environment_.apply_writes(execution.records);
  }

  std::string_view selected_case_;
  TestDatabase database_;
  BenchmarkEnvironment environment_;
  int64_t iteration_ = 0;
  std::vector<Duration> durations_;
};

// Interleaves bulk uploads of users that are spread over the key space.
int64_t get_user_id(int64_t iteration) {
  const int64_t upload = iteration / (kReceiptsPerUpload * kConcurrentUploadCount) * kConcurrentUploadCount +
                         iteration % kConcurrentUploadCount;
  return upload * 2'654'435'761 % 12'000'000;
}

void run_benchmark(std::string_view selected_case) {
  Benchmark benchmark(selected_case);
  std::mt19937 random(1);
  const auto make_note = [&] { return std::string(100 + random() % 200, 'n'); };
  const auto make_category = [&] { return fmt::format("category{}", random() % 12); };

  benchmark.time_writes("call", [&](int64_t iteration) {
    return Statement{
        .text = "CALL add_receipt($1, $2, $3, $4, $5, $6, $7) WITH (request_id = $8)",
        .parameters = {get_user_id(iteration), iteration, "2026-04-15", "merchant", make_category(),
                       int64_t{1250}, make_note(), fmt::format("{:036}", iteration)}};
  });
  benchmark.time_jobs("job");
  benchmark.time_reads("read", [&](int64_t iteration) {
    return Statement{.text = "SELECT * FROM accounts WHERE user_id = $1",
                     .parameters = {get_user_id(iteration)}};
  });
  benchmark.time_reads("read_literal", [&](int64_t iteration) {
    return Statement{fmt::format("SELECT * FROM accounts WHERE user_id = {}", iteration)};
  });
  benchmark.time_reads("read_20_rows", [&](int64_t iteration) {
    return Statement{.text = "SELECT * FROM receipts WHERE user_id = $1 ORDER BY receipt_id DESC LIMIT 20",
                     .parameters = {get_user_id(iteration)}};
  });
  benchmark.time_writes("call_literal", [&](int64_t iteration) {
    return Statement{
        fmt::format("CALL add_receipt({}, {}, '2026-04-15', 'merchant', '{}', 1250, '{}') "
                    "WITH (request_id = '{:036}')",
                    get_user_id(iteration), iteration, make_category(), make_note(), iteration)};
  });
  const auto make_update = [&](int64_t iteration) {
    return Statement{.text = "UPDATE accounts SET total_cents = total_cents + $1 WHERE user_id = $2",
                     .parameters = {int64_t{1}, get_user_id(iteration % kIterationCount)}};
  };
  benchmark.time_writes("update", make_update);
  benchmark.time_writes("update_in_block", make_update, /*is_block=*/true);
  benchmark.time_writes("insert_literal", [&](int64_t iteration) {
    return Statement{fmt::format("INSERT INTO accounts VALUES ({}, 1, 1250)", 12'000'000 + iteration)};
  });
}

}  // namespace
}  // namespace quorate::sql

int main(int argument_count, char** arguments) {
  quorate::sql::run_benchmark(argument_count > 1 ? arguments[1] : "");
}
