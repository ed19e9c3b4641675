// A one-node database for tests: a real PageStore, with records and sequences in memory.
#pragma once

#include <fmt/ranges.h>

#include <map>

#include "sql/executor.h"
#include "sql/jobs/job_record.h"
#include "sqlite/connection.h"
#include "testing/simulated_file_system.h"

namespace quorate::sql {

class TestEnvironment : public Environment {
 public:
  int64_t get_time_us() override {
    calls.emplace_back("time");
    return time_us;
  }

  RandomSeed get_random_seed() override {
    calls.emplace_back("seed");
    ++seed[0];
    return seed;
  }

  int64_t draw_sequence_value(std::string_view name) override {
    calls.push_back(fmt::format("draw {}", name));
    return ++sequences[std::string(name)];
  }

  std::optional<std::string> read_record(std::string_view key) override {
    calls.push_back(fmt::format("read {}", key));
    const auto found = records.find(key);
    return found == records.end() ? std::nullopt : std::optional(found->second);
  }

  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) override {
    calls.push_back(fmt::format("scan {}", begin));
    std::vector<storage::Record> found;
    for (auto record = records.lower_bound(begin);
         record != records.end() && record->first < end && found.size() < max_count; ++record) {
      found.push_back({record->first, record->second});
    }
    return found;
  }

  void check_interrupt() override {
    if (on_interrupt_check) on_interrupt_check();
  }

  size_t get_max_working_memory_bytes() const override { return max_working_memory_bytes; }
  LockProbe* find_lock_probe() override { return lock_probe; }
  UpdatedRows* find_updated_rows() override { return updated_rows; }
  bool is_first_execution() const override { return rejects_statements; }

  LockProbe* lock_probe = nullptr;
  UpdatedRows* updated_rows = nullptr;
  bool rejects_statements = false;  // As the master may.
  size_t max_working_memory_bytes = limits::kMaxWorkingMemoryBytes;
  int64_t time_us = 1'776'295'800'250'000;  // 2026-04-15 23:30:00.25 UTC
  RandomSeed seed{};
  std::map<std::string, int64_t> sequences;
  std::map<std::string, std::string, std::less<>> records;
  std::function<void()> on_interrupt_check;
  std::vector<std::string> calls;  // Of the last command or job.
};

// Formats rows as "1|a;2|b".
inline std::string format_rows(const StatementResult& result) {
  std::string text;
  for (size_t index = 0; index < result.values.size(); ++index) {
    if (index != 0) text += index % result.columns.size() == 0 ? ';' : '|';
    text += std::visit(
        Overloaded{[](Null) { return std::string("NULL"); },
                   [](const Blob& blob) { return fmt::format("{:02x}", fmt::join(blob.bytes, "")); },
                   [](const auto& value) { return fmt::to_string(value); }},
        result.values[index]);
  }
  return text;
}

// The SQLSTATE of an error, else the last statement's rows, else its tag.
inline std::string summarize_result(const CommandResult& result) {
  if (result.error) return result.error->sqlstate;
  const StatementResult& last = result.statements.back();
  return last.columns.empty() ? last.tag : format_rows(last);
}

class TestDatabase {
 public:
  static constexpr size_t kCacheBytes = 256 * kMiB;

  // An interactive block, or a read, on its own executor.
  class Block {
   public:
    explicit Block(TestDatabase& database, Executor* executor = nullptr)
        : database_(database),
          executor_(executor == nullptr ? own_executor_ : *executor),
          pages_(database.store, database.store.open_committed_snapshot(),
                 storage::PageTransaction::Purpose::kLocal, kCacheBytes),
          command_{.user = database.user, .is_block = true} {
      executor_.begin_local(pages_, database.environment);
    }
    ~Block() { executor_.end_local(); }

    Executor& get_executor() { return executor_; }
    Command& get_command() { return command_; }

    // Each returns summarize_result.
    std::string run(const std::string& text) { return run(Statement{text}); }
    std::string run(const Statement& source) {
      Statement& statement = command_.statements.emplace_back(source);
      return summarize([&] { return executor_.execute_local(command_.user, statement); });
    }
    std::string read(const Statement& statement) {
      return summarize([&] { return executor_.read_local(command_.user, statement); });
    }
    // Returns the SQLSTATE, or "COMMIT".
    std::string commit() {
      executor_.end_local();
      return database_.execute(command_).result.error.value_or(Error{"COMMIT"}).sqlstate;
    }

   private:
    template <typename Function>
    static std::string summarize(Function function) {
      try {
        return summarize_result({{function()}});
      } catch (const SqlException& exception) {
        return exception.get_error().sqlstate;
      }
    }

    TestDatabase& database_;
    Executor own_executor_;
    Executor& executor_;
    storage::PageTransaction pages_;
    Command command_;
  };

  // Each commits, and returns the Execution without its page contents.
  Execution execute(const Command& command) {
    return commit([&](auto& pages) { return executor->execute_command(pages, environment, command); });
  }
  Execution execute_job(int64_t job_id, const std::optional<Error>& failure = std::nullopt) {
    return commit([&](auto& pages) { return executor->execute_job(pages, environment, job_id, failure); });
  }

  // Each returns summarize_result.
  std::string run(const std::string& text, std::vector<Value> parameters = {}) {
    return summarize_result(execute({user, {{.text = text, .parameters = std::move(parameters)}}}).result);
  }
  std::string read(const std::string& text, std::vector<Value> parameters = {}) {
    return Block(*this, &reader).read({.text = text, .parameters = std::move(parameters)});
  }

  Error run_for_error(const std::string& text) {
    return execute({user, {{text}}}).result.error.value_or(Error{});
  }

  // Throws on the first error.
  void run_all(std::initializer_list<std::string> texts) {
    for (const std::string& text : texts) {
      if (const Error error = run_for_error(text); !error.sqlstate.empty()) throw SqlException(error);
    }
  }

  void install_pages(storage::PageChanges changes) {
    used_page_count += std::ssize(changes.allocated) - std::ssize(changes.freed);
    written_page_count += std::ssize(changes.written);
    store.install(++index_, std::move(changes));
    store.commit(index_);
    store.collect_garbage();
  }

  // Stores a definition that the dialect would refuse or spell otherwise, as an earlier release did.
  void store_untranslated_definition(const std::string& text) {
    storage::PageTransaction pages(store, store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, kCacheBytes);
    {
      Inputs inputs;
      Connection connection(pages, JournalMode::kMemory, inputs);
      connection.run_as_ddl([&] { connection.run_query(text); });
    }
    storage::PageChanges changes = pages.take_changes();
    changes.changes_schema = true;
    install_pages(std::move(changes));
  }

  // Afterwards the cache may evict every page.
  void write_checkpoint() {
    store.begin_checkpoint({});
    store.write_checkpoint([](size_t) { return true; });
  }

  void drain_jobs() {
    for (;;) {
      const auto record = environment.records.lower_bound(make_pending_job_key(0));
      if (record == environment.records.end() || record->first[0] != kPendingJobKind) return;
      execute_job(decode_pending_job_header(record->first, record->second).id);
    }
  }

  SimulatedFileSystem file_system{/*seed=*/1};
  storage::PageStore store{file_system, {.directory = "/pages", .cache_bytes = kCacheBytes}};
  TestEnvironment environment;
  std::unique_ptr<Executor> executor = std::make_unique<Executor>();
  Executor reader;
  std::string user = "admin";
  int64_t pending_job_count = 0;
  // If set, a command or job takes these page numbers, as on a follower.
  std::optional<std::vector<storage::PageNumber>> logged_pages;
  // Of the last command or job.
  std::vector<storage::PageNumber> last_reserved_pages;
  uint64_t last_page_hash = 0;
  int64_t used_page_count = 0;
  int64_t written_page_count = 0;

 private:
  template <typename Function>
  Execution commit(Function function) {
    environment.calls.clear();
    storage::PageTransaction pages(store, store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, kCacheBytes);
    if (logged_pages) pages.borrow_pages(*logged_pages, /*may_allocate=*/false);
    Execution execution = function(pages);
    last_reserved_pages = execution.pages.reserved;
    last_page_hash = storage::hash_page_changes(execution.pages);
    install_pages(std::exchange(execution.pages, {.changes_schema = execution.pages.changes_schema}));
    for (const auto& [key, value] : execution.records) {
      value ? void(environment.records[key] = *value) : void(environment.records.erase(key));
    }
    pending_job_count += execution.pending_job_delta;
    return execution;
  }

  Index index_;
};

inline void create_ledger(TestDatabase& database) {
  database.run_all({
      R"(CREATE TABLE accounts (user_id INTEGER PRIMARY KEY, receipt_count INTEGER NOT NULL,
           total_cents BIGINT NOT NULL))",
      R"(CREATE TABLE receipts (user_id INTEGER NOT NULL, receipt_id BIGINT NOT NULL, spent_on TEXT NOT NULL,
           merchant TEXT NOT NULL, category TEXT NOT NULL, amount_cents INTEGER NOT NULL CHECK (amount_cents > 0),
           note TEXT NOT NULL, PRIMARY KEY (user_id, receipt_id)) WITHOUT ROWID)",
      "CREATE INDEX receipts_by_category ON receipts (user_id, category, amount_cents)",
      R"(CREATE TABLE summary_cache (user_id INTEGER NOT NULL, category TEXT NOT NULL,
           receipt_count INTEGER NOT NULL, total_cents BIGINT NOT NULL,
           PRIMARY KEY (user_id, category)) WITHOUT ROWID)",
      R"(CREATE PROCEDURE rebuild_summary(user_id INTEGER) AS $$
           DELETE FROM summary_cache WHERE user_id = :user_id;
           INSERT INTO summary_cache SELECT user_id, category, count(*), sum(amount_cents) FROM receipts
             WHERE user_id = :user_id GROUP BY category;
         $$)",
      R"(CREATE PROCEDURE add_receipt(user_id INTEGER, receipt_id BIGINT, spent_on TEXT, merchant TEXT,
           category TEXT, amount_cents INTEGER, note TEXT) AS $$
           INSERT INTO receipts VALUES (:user_id, :receipt_id, :spent_on, :merchant, :category, :amount_cents, :note);
           INSERT INTO accounts VALUES (:user_id, 1, :amount_cents) ON CONFLICT (user_id) DO UPDATE
             SET receipt_count = receipt_count + 1, total_cents = total_cents + excluded.total_cents;
           SELECT enqueue_unique('rebuild_summary', :user_id);
         $$)",
  });
}

}  // namespace quorate::sql
