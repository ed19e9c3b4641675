#include "node/read/reader_pool.h"

#include "base/metrics.h"
#include "node/interrupt.h"

namespace quorate::node {
namespace {

constexpr size_t kMaxThreadCount = 64;
constexpr size_t kTasksPerWorker = 4;

void report_queue_length(size_t task_count) {
  static auto& gauge = metrics::get_gauge("quorate_queued_reads", "Reads that wait for a thread");
  gauge.Set(static_cast<double>(task_count));
}

}  // namespace

class ReaderPool::Transaction final : public LocalTransaction, private sql::Environment {
 public:
  Transaction(ReaderPool& pool, std::unique_ptr<sql::Executor> executor,
              execution::CommittedSnapshot snapshot)
      : pool_(pool),
        executor_(std::move(executor)),
        records_(std::move(snapshot.records)),
        pages_(pool.replica_.get_pages(), std::move(snapshot.pages),
               storage::PageTransaction::Purpose::kLocal, pool.replica_.get_max_overlay_bytes()) {
    executor_->begin_local(pages_, *this);
  }

  ~Transaction() override {
    executor_->end_local();
    pool_.return_executor(std::move(executor_));
  }

  Index get_commit_index() const override { return pages_.get_snapshot().get_index(); }
  void set_interrupt(Interrupt interrupt) override { interrupt_ = std::move(interrupt); }

  sql::StatementDescription describe(const std::string& user, const std::string& text,
                                     const std::vector<sql::Type>& parameter_types) override {
    return start_statement().describe_local(user, text, parameter_types);
  }
  sql::StatementResult read(const std::string& user, const sql::Statement& statement) override {
    return start_statement().read_local(user, statement);
  }
  sql::StatementResult execute(const std::string& user, sql::Statement& statement) override {
    return start_statement().execute_local(user, statement);
  }
  std::optional<sql::User> find_user(const std::string& name) override {
    return start_statement().find_user_local(name);
  }

 private:
  sql::Executor& start_statement() {
    statement_started_at_ = Clock::now();
    return *executor_;
  }

  int64_t get_time_us() override { return get_wall_time_us(); }
  sql::RandomSeed get_random_seed() override { return execution::generate_random_seed(); }
  int64_t draw_sequence_value(std::string_view name) override { return pool_.sequences_.draw_value(name); }
  std::optional<std::string> read_record(std::string_view key) override { return records_->read_record(key); }
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) override {
    return records_->scan_records(begin, end, max_count);
  }
  void check_interrupt() override {
    execution::WorkerPool::report_progress();
    const TimePoint now = Clock::now();
    if (std::optional<Error> error = poll_interrupt(interrupt_, now)) throw SqlException(std::move(*error));
    execution::check_default_time_limit(interrupt_.deadline, now - statement_started_at_);
  }

  ReaderPool& pool_;
  std::unique_ptr<sql::Executor> executor_;
  std::shared_ptr<const storage::RecordReader> records_;
  storage::PageTransaction pages_;
  Interrupt interrupt_;
  TimePoint statement_started_at_;
};

ReaderPool::ReaderPool(execution::Replica& replica, SequenceCache& sequences)
    : replica_(replica),
      sequences_(sequences),
      workers_({.thread_name = "read",
                .max_thread_count = kMaxThreadCount,
                .concurrency = execution::get_default_concurrency(),
                .tasks_per_worker = kTasksPerWorker,
                .run_task = [this] { return run_task(); },
                .get_ready_count = [this] { return task_count_.load(); }}) {}

void ReaderPool::post(Callback<> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    task_count_ = tasks_.size();
    report_queue_length(tasks_.size());
  }
  poll();
}

bool ReaderPool::run_task() {
  std::unique_lock lock(mutex_);
  if (tasks_.empty()) return false;
  Callback<> task = std::move(tasks_.front());
  tasks_.pop_front();
  task_count_ = tasks_.size();
  report_queue_length(tasks_.size());
  lock.unlock();
  task();
  return true;
}

LocalTransactionOrError ReaderPool::begin_transaction(Interrupt interrupt) {
  std::unique_ptr<sql::Executor> executor;
  {
    const std::lock_guard lock(mutex_);
    if (open_transaction_count_ == limits::kMaxOpenTransactionCount) {
      return Error{
          sqlstate::kBusy,
          fmt::format("this node has its limit of {} transactions open", limits::kMaxOpenTransactionCount),
          "retry_after_ms=100"};
    }
    ++open_transaction_count_;
    if (!idle_executors_.empty()) {
      executor = std::move(idle_executors_.back());
      idle_executors_.pop_back();
    }
  }
  if (!executor) executor = std::make_unique<sql::Executor>();
  try {
    auto transaction =
        std::make_unique<Transaction>(*this, std::move(executor), replica_.open_committed_snapshot());
    transaction->set_interrupt(std::move(interrupt));
    return transaction;
  } catch (const SqlException& exception) {
    return_executor(std::make_unique<sql::Executor>());
    return exception.get_error();
  }
}

void ReaderPool::return_executor(std::unique_ptr<sql::Executor> executor) {
  const std::lock_guard lock(mutex_);
  --open_transaction_count_;
  if (idle_executors_.size() < get_memory_shares().idle_executor_count && !is_memory_exhausted()) {
    idle_executors_.push_back(std::move(executor));
  }
}

}  // namespace quorate::node
