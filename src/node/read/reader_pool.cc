#include "node/read/reader_pool.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <future>

#include "base/metrics.h"
#include "dialect/updated_rows.h"
#include "execution/master/request_retention.h"
#include "node/interrupt.h"
#include "node/read/query_stream.h"
#include "sql/current_privileges.h"
#include "sql/locks/lock_probe.h"
#include "sql/request_ids/request_record.h"
#include "sqlite/memory_budget.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::node {
namespace {

constexpr size_t kMaxSlowReadCount = 64;
constexpr size_t kMaxSlowBlockStatementCount = 96;
constexpr size_t kMaxThreadCount = kMaxSlowReadCount + kMaxSlowBlockStatementCount + 16;
constexpr size_t kTasksPerWorker = 4;
// Reads and logins may open this many transactions past the limit, so that idle blocks cannot stop them.
constexpr size_t kReservedTransactionCount = 512;

// A statement is slow once it has passed both. Time alone would count short ones on an overloaded machine.
constexpr int64_t kSlowCheckCount = 8;
constexpr Duration kSlowDuration = std::chrono::milliseconds(10);
// A block's statement cannot start again, so it may run this long without a permit before it is refused.
constexpr Duration kBlockPermitTimeout = std::chrono::seconds(1);

constexpr Duration kWaiterPollInterval = std::chrono::milliseconds(20);
// How long the oldest read retries while writes, blocks or unsent results hold the working memory.
constexpr Duration kMemoryRetryTimeout = std::chrono::seconds(1);

void report_queue_length(size_t task_count) {
  static auto& gauge = metrics::get_gauge("quorate_queued_reads", "Reads that wait for a thread");
  gauge.Set(static_cast<double>(task_count));
}

bool is_pool_exhausted_error(const SqlException& exception) {
  return exception.get_error().sqlstate == sqlstate::kBusy &&
         exception.get_error().message == make_pool_exhausted_error().get_error().message;
}

}  // namespace

class ReaderPool::Transaction final : public LocalTransaction, private sql::Environment {
 public:
  // Takes over one of `pool.open_transaction_count_`.
  Transaction(ReaderPool& pool, const SnapshotRequest& request, execution::CommittedSnapshot snapshot)
      : pool_(pool),
        use_(request.use),
        block_time_us_(request.block_time_us),
        records_(std::move(snapshot.records)),
        pages_(pool.replica_.get_pages(), std::move(snapshot.pages),
               storage::PageTransaction::Purpose::kLocal, pool.replica_.get_max_overlay_bytes()) {}

  ~Transaction() override {
    if (executor_) {
      executor_->end_local();
      pool_.return_executor(std::move(executor_));
    }
    --pool_.open_transaction_count_;
    release_permit();
  }

  // Only the threads' own connections then stay in use, with their plans and pages in the CPU caches. A
  // snapshot with a former schema keeps its connection, which each other statement would have to replace.
  void suspend() override {
    if (use_ != SnapshotUse::kBlock || !executor_) return;
    write_attempt_count_ = executor_->get_write_attempt_count();
    if (pages_.get_snapshot().get_schema_version() == pool_.replica_.get_committed_schema_version() &&
        executor_->try_suspend_local(suspended_)) {
      pool_.return_executor(std::move(executor_));
      block_permit.reset();
    } else if (!block_permit) {
      pool_.open_blocks_.acquire_at_once(Clock::now());
      block_permit.reset(&pool_.open_blocks_);
    }
  }

  Index get_commit_index() const override { return commit_index_; }
  void set_interrupt(Interrupt interrupt) override { interrupt_ = std::move(interrupt); }
  void raise_key_index(Index index) override { key_index_ = std::max(key_index_, index); }
  bool is_postponed() const override { return is_postponed_; }

  sql::StatementDescription describe(const std::string& user, const std::string& text,
                                     const std::vector<sql::Type>& parameter_types) override {
    const absl::Cleanup end = [this] { end_statement(); };
    return start_statement().describe_local(user, text, parameter_types);
  }
  sql::StatementResult read(const std::string& user, const sql::Statement& statement) override {
    const absl::Cleanup end = [this] { end_statement(); };
    update_privileges(user);
    const auto run = [&] { return start_statement().read_local(user, statement); };
    return attach_stream(has_block_state_ ? run() : run_repeatable(run));
  }
  sql::StatementResult execute(const std::string& user, sql::Statement& statement) override {
    const absl::Cleanup end = [this] { end_statement(); };
    update_privileges(user);
    // A second attempt would report its calls to the lock probe twice.
    if (std::exchange(has_block_state_, true) || lock_probe_ != nullptr)
      return attach_stream(start_statement().execute_local(user, statement));
    bool is_retry = false;
    return attach_stream(run_repeatable([&] {
      needs_restart_ = std::exchange(is_retry, true);
      return start_statement().execute_local(user, statement);
    }));
  }
  void replay(const std::string& user, const sql::Statement& statement) override {
    const absl::Cleanup end = [this] { end_statement(); };
    has_block_state_ = true;
    start_statement().replay_local(user, statement);
  }
  void check_request_id(const std::string& user, const std::string& request_id) override {
    has_block_state_ = true;
    start_statement().check_request_id_local(user, request_id);
  }
  void set_lock_probe(sql::LockProbe* probe) override { lock_probe_ = probe; }
  std::optional<sql::User> find_user(const std::string& name) override {
    return start_statement().find_user_local(name);
  }
  void inspect(const sql::Inspection& function) override {
    const absl::Cleanup end = [this] { end_statement(); };
    start_statement().inspect_local(function);
  }
  std::vector<sql::Statement> list_sequence_updates() const override {
    // A block that has called setval is not suspended.
    return executor_ ? executor_->list_sequence_updates() : std::vector<sql::Statement>();
  }
  uint64_t get_write_attempt_count() const override {
    return executor_ ? executor_->get_write_attempt_count() : write_attempt_count_;
  }
  std::span<const sql::Lock> get_updated_rows() const override { return updated_rows_.first_rows; }
  std::optional<KeyDraws> take_key_draws() override { return std::exchange(key_draws_, std::nullopt); }
  std::vector<KeyRun> take_key_runs() override { return std::exchange(key_runs_, {}); }
  void return_keys(const KeyRun& run) override { pool_.sequences_.return_values(run); }
  bool has_lease_contended_since(TimePoint start) const override {
    return pages_.get_lease().is_contended_since(start);
  }

  BlockPermit block_permit;

 private:
  using StatementFunction = absl::FunctionRef<sql::StatementResult()>;

  sql::Executor& start_statement() {
    if (!executor_) {
      std::unique_ptr<sql::Executor> executor = pool_.take_executor();
      executor->begin_local(pages_, *this);
      executor_ = std::move(executor);
      if (suspended_) executor_->resume_local(*suspended_);
    }
    if (needs_restart_) {
      executor_->end_local();
      pages_.drop_overlay();
      executor_->begin_local(pages_, *this);
      needs_restart_ = false;
    }
    statement_started_at_ = Clock::now();
    if (!is_read()) check_count_ = 0;
    return *executor_;
  }

  // A block's snapshot may predate a revocation.
  void update_privileges(const std::string& user) {
    if (use_ != SnapshotUse::kBlock) return;
    const uint64_t schema_version = pool_.replica_.get_committed_schema_version();
    if (schema_version == privileges_schema_version_) return;
    current_privileges_ = pool_.get_privileges(user, schema_version, interrupt_);
    privileges_schema_version_ = schema_version;
  }

  // A suspended query takes the executor with it.
  sql::StatementResult attach_stream(sql::StatementResult result) {
    if (!stream_lease_ || !executor_->find_query_bytes()) return result;
    const auto stream = std::make_shared<QueryStream>(
        QueryStream::Host{pool_.replica_.get_pages(), pool_.slow_block_statements_,
                          std::bind_front(&ReaderPool::return_executor, &pool_)},
        execution::CommittedSnapshot{pages_.get_snapshot().share(), records_}, std::move(executor_),
        std::move(stream_lease_), suspended_);
    result.lease.value.reset();
    stream->update_lease(result.values);
    result.stream.value = stream;
    return result;
  }

  // An idle block holds no permit.
  void end_statement() {
    stream_lease_.reset();
    activity_.reset();
    if (std::exchange(has_drawn_key_, false)) key_draws_->updated_row_count = updated_rows_.first_rows.size();
    if (!is_read()) release_permit();
  }

  bool is_read() const { return use_ == SnapshotUse::kRead || use_ == SnapshotUse::kPostponedRead; }
  PermitQueue& get_permits() { return is_read() ? pool_.slow_reads_ : pool_.slow_block_statements_; }

  void release_permit() {
    if (std::exchange(has_permit_, false)) get_permits().release();
  }

  // Throws 53000 if the slow statement must give up its thread.
  void require_permit(TimePoint now) {
    has_permit_ = has_permit_ || get_permits().try_acquire();
    if (has_permit_ || (!is_read() && now - statement_started_at_ < kBlockPermitTimeout)) return;
    is_postponed_ = is_read();
    throw SqlException(
        Error{sqlstate::kBusy,
              fmt::format("this node runs its limit of {} slow statements in transaction blocks",
                          kMaxSlowBlockStatementCount),
              "retry_after_ms=1000"});
  }

  // Throws if the statement has been cancelled or has timed out.
  void check_deadline(TimePoint now) const {
    if (std::optional<Error> error = poll_interrupt(interrupt_, now)) throw SqlException(std::move(*error));
    // The commit of a write repeats its transaction, as a command.
    if (get_write_attempt_count() != 0)
      execution::check_default_time_limit(interrupt_.deadline, now - statement_started_at_);
  }

  // Returns nullopt if the working memory pool is full.
  static std::optional<sql::StatementResult> try_statement(StatementFunction run) {
    const sql::MemoryBudget::Preemptible preemptible;
    try {
      return run();
    } catch (const SqlException& exception) {
      if (!is_pool_exhausted_error(exception)) throw;
      return std::nullopt;
    }
  }

  // Reads that retried together would each take a part of the pool and fail again, so they retry one at a
  // time, oldest first. If newer reads still take the memory, they are made to fail and queue up too.
  sql::StatementResult run_repeatable(StatementFunction run) {
    if (std::optional<sql::StatementResult> result = try_statement(run)) return std::move(*result);

    require_permit(Clock::now());
    wait_for_memory_retry();
    const absl::Cleanup release = [this] { pool_.memory_retries_.release(); };
    if (std::optional<sql::StatementResult> result = try_statement(run)) return std::move(*result);

    const sql::MemoryBudget::Precedence precedence;
    const TimePoint deadline = Clock::now() + kMemoryRetryTimeout;
    for (bool is_last_attempt = false; !is_last_attempt;) {
      execution::WorkerPool::release_cpu();
      std::this_thread::sleep_for(kWaiterPollInterval);
      check_interrupt();
      is_last_attempt = Clock::now() > deadline;
      if (std::optional<sql::StatementResult> result = try_statement(run)) return std::move(*result);
    }
    throw make_pool_exhausted_error();
  }

  void wait_for_memory_retry() {
    std::promise<std::optional<Error>> promise;
    std::future<std::optional<Error>> outcome = promise.get_future();
    pool_.memory_retries_.acquire(interrupt_,
                                  [promise = std::move(promise)](std::optional<Error> error) mutable {
                                    promise.set_value(std::move(error));
                                  });
    execution::WorkerPool::report_blocking(true);
    std::optional<Error> error = outcome.get();
    execution::WorkerPool::report_blocking(false);
    if (error) throw SqlException(std::move(*error));
  }

  bool is_local() const override { return true; }
  std::shared_ptr<const sql::CurrentPrivileges> find_current_privileges() override {
    return current_privileges_;
  }
  bool try_begin_stream(size_t batch_bytes) override {
    stream_lease_ = QueryStream::try_lease_memory(batch_bytes);
    return stream_lease_ != nullptr;
  }
  sql::LockProbe* find_lock_probe() override { return lock_probe_; }
  const sql::ClusterActivity* find_activity() override {
    if (!activity_) {
      sql::call_external([&] { require_permit(Clock::now()); });
      activity_ = std::make_unique<sql::ClusterActivity>(pool_.activity_.collect_activity());
    }
    return activity_.get();
  }
  bool signal_session(const sql::SessionActivity& session, bool terminates) override {
    return pool_.activity_.signal_session(session.node, {session.process_id, terminates});
  }
  // A node's layout changes only to a new ID. So if the master has this one, the snapshot has it too.
  std::optional<uint64_t> find_layout_id() override {
    if (!layout_id_) layout_id_ = pool_.replica_.get_layout_id().value;
    return layout_id_;
  }
  sql::UpdatedRows* find_updated_rows() override { return &updated_rows_; }
  int64_t get_time_us() override { return block_time_us_ ? *block_time_us_ : get_wall_time_us(); }
  std::optional<int64_t> find_statement_time_us() override {
    return block_time_us_ ? std::optional(get_wall_time_us()) : std::nullopt;
  }
  sql::RandomSeed get_random_seed() override { return execution::generate_random_seed(); }
  int64_t draw_sequence_value(std::string_view name) override {
    return is_trial() ? draw_trial_value(name) : draw_cached_value(name, std::nullopt).value;
  }
  int64_t draw_key(std::string_view name, sql::KeyDraw draw) override {
    if (is_trial()) return draw_trial_value(name);
    const auto [counter, is_new] = snapshot_counters_.try_emplace(std::string(name));
    if (is_new) counter->second = execution::read_sequence_counter(*records_, name);
    const auto [value, key_index] =
        draw_cached_value(name, SequenceCache::KeyOrder{.draw = draw,
                                                        .key_index = key_index_,
                                                        .snapshot_index = get_commit_index(),
                                                        .snapshot_counter = counter->second,
                                                        .opened_at = opened_at_});
    has_drawn_key_ = true;
    auto run = std::ranges::find(key_runs_, name, &KeyRun::counter);
    if (run == key_runs_.end()) run = key_runs_.insert(run, {std::string(name), value, value});
    if (std::exchange(run->last, value) != value - 1) run->first = value;
    key_draws_ = {.key_index = key_draws_ ? std::min(key_draws_->key_index, key_index) : key_index};
    return value;
  }
  bool is_trial() const { return lock_probe_ != nullptr && lock_probe_->is_trial(); }
  // No row of the snapshot has drawn it.
  int64_t draw_trial_value(std::string_view name) {
    return execution::read_sequence_counter(*records_, name) + ++trial_draw_count_;
  }
  SequenceCache::DrawnValue draw_cached_value(std::string_view name,
                                              const std::optional<SequenceCache::KeyOrder>& order) {
    return pool_.sequences_.draw_value(name, order, Clock::now(), [this] {
      const TimePoint now = Clock::now();
      check_deadline(now);
      require_permit(now);
    });
  }
  sql::SequenceRange discard_cached_values(std::string_view name) override {
    return pool_.sequences_.discard_values(name);
  }
  std::optional<std::string> read_record(std::string_view key) override {
    std::optional<std::string> record = records_->read_record(key);
    // The record of an expired request ID may have been removed. Only the stored horizon is committed.
    const execution::RecordState& records = pool_.replica_.get_records();
    const std::optional<int64_t> time_ms = sql::parse_request_time_ms(key);
    if (time_ms && *time_ms < records.get_request_horizon_ms() &&
        *time_ms < records.read_stored_request_horizon_ms()) {
      execution::check_request_time(records, *time_ms);
    }
    return record;
  }
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) override {
    return records_->scan_records(begin, end, max_count);
  }
  void check_interrupt() override {
    execution::WorkerPool::report_progress();
    const TimePoint now = Clock::now();
    check_deadline(now);
    if (sql::MemoryBudget::is_preempted()) throw make_pool_exhausted_error();
    const TimePoint started_at = is_read() ? opened_at_ : statement_started_at_;
    if (++check_count_ < kSlowCheckCount) return;
    if (is_trial()) throw SqlException(sqlstate::kQueryCanceled, "the trial execution is not short");
    if (now - started_at > kSlowDuration) require_permit(now);
  }

  ReaderPool& pool_;
  const SnapshotUse use_;
  const std::optional<int64_t> block_time_us_;
  std::unique_ptr<sql::Executor> executor_;  // Null before the first statement, and while it is suspended.
  sql::SuspendedTransactionPointer suspended_;
  uint64_t write_attempt_count_ = 0;  // At the suspension.
  sql::UpdatedRows updated_rows_;
  std::optional<uint64_t> layout_id_;
  std::optional<KeyDraws> key_draws_;
  std::vector<KeyRun> key_runs_;
  bool has_drawn_key_ = false;  // In the running statement.
  std::shared_ptr<const storage::RecordReader> records_;
  storage::PageTransaction pages_;
  const Index commit_index_ = pages_.get_snapshot().get_index();
  uint64_t privileges_schema_version_ = pages_.get_snapshot().get_schema_version();
  std::shared_ptr<const sql::CurrentPrivileges> current_privileges_;  // Null while they are the snapshot's.
  absl::flat_hash_map<std::string, int64_t> snapshot_counters_;       // By sequence.
  sql::LockProbe* lock_probe_ = nullptr;
  std::unique_ptr<sql::ClusterActivity> activity_;  // Of the running statement.
  std::unique_ptr<MemoryLease> stream_lease_;       // Likewise.
  Interrupt interrupt_;
  Index key_index_;
  const TimePoint opened_at_ = Clock::now();
  TimePoint statement_started_at_;
  int64_t check_count_ = 0;
  int64_t trial_draw_count_ = 0;
  bool has_permit_ = use_ == SnapshotUse::kPostponedRead;
  bool is_postponed_ = false;
  bool has_block_state_ =
      false;  // A failed allocation may roll it back, so no later statement is repeatable.
  bool needs_restart_ = false;
};

ReaderPool::ReaderPool(execution::Replica& replica, SequenceCache& sequences, sql::ActivitySource& activity)
    : replica_(replica),
      sequences_(sequences),
      activity_(activity),
      slow_reads_(kMaxSlowReadCount),
      slow_block_statements_(kMaxSlowBlockStatementCount),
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
  workers_.wake_workers();
}

void ReaderPool::poll() {
  static auto& gauge =
      metrics::get_gauge("quorate_postponed_reads", "Slow or large reads that wait for others to finish");
  workers_.wake_workers();
  const TimePoint now = Clock::now();
  open_blocks_.grow_for_waiters(now);
  if (now < next_expiry_at_) return;
  next_expiry_at_ = now + kWaiterPollInterval;
  open_blocks_.expire_waiters(now);
  if (open_blocks_.try_shrink() && open_blocks_.get_count() >= get_memory_shares().idle_executor_count)
    post([this] { remove_surplus_executor(); });
  gauge.Set(static_cast<double>(slow_reads_.expire_waiters(now) + memory_retries_.expire_waiters(now)));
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

void ReaderPool::begin_transaction(SnapshotRequest request, Callback<LocalTransactionOrError> on_ready) {
  const SnapshotUse use = request.use;
  if (use == SnapshotUse::kPostponedRead) request.reader_queue = nullptr;
  const bool needs_permit = use == SnapshotUse::kPostponedRead || use == SnapshotUse::kBlock;
  Interrupt interrupt = needs_permit ? request.interrupt : Interrupt();
  auto post_task = [this, request = std::move(request),
                    on_ready = std::move(on_ready)](std::optional<Error> error) mutable {
    if (error) return on_ready(std::move(*error));
    BlockPermit permit(request.use == SnapshotUse::kBlock ? &open_blocks_ : nullptr);
    const std::shared_ptr<TaskQueue> queue = std::move(request.reader_queue);
    (queue ? *queue : *this)
        .post([this, request = std::move(request), permit = std::move(permit),
               on_ready = std::move(on_ready)]() mutable {
          const bool has_slow_permit = request.use == SnapshotUse::kPostponedRead;
          LocalTransactionOrError opened = open_transaction(std::move(request), std::move(permit));
          if (has_slow_permit && std::holds_alternative<Error>(opened)) slow_reads_.release();
          on_ready(std::move(opened));
        });
  };
  if (!needs_permit) return post_task(std::nullopt);
  if (use == SnapshotUse::kPostponedRead)
    return slow_reads_.acquire(std::move(interrupt), std::move(post_task));
  open_blocks_.acquire(std::move(interrupt), Clock::now(), std::move(post_task));
}

LocalTransactionOrError ReaderPool::open_transaction(SnapshotRequest request, BlockPermit permit) {
  const size_t reserved_count = request.use == SnapshotUse::kBlock ? 0 : kReservedTransactionCount;
  absl::Cleanup undo_count = [this] { --open_transaction_count_; };
  if (++open_transaction_count_ > limits::kMaxOpenTransactionCount + reserved_count) {
    return Error{
        sqlstate::kBusy,
        fmt::format("this node has its limit of {} transactions open", limits::kMaxOpenTransactionCount),
        "retry_after_ms=100"};
  }
  try {
    auto transaction = std::make_unique<Transaction>(*this, request, replica_.open_committed_snapshot());
    std::move(undo_count).Cancel();
    transaction->block_permit = std::move(permit);
    transaction->raise_key_index(request.key_index);
    transaction->set_interrupt(std::move(request.interrupt));
    return transaction;
  } catch (const SqlException& exception) {
    return exception.get_error();
  }
}

std::shared_ptr<const sql::CurrentPrivileges> ReaderPool::get_privileges(const std::string& user,
                                                                         uint64_t schema_version,
                                                                         Interrupt interrupt) {
  if (const std::lock_guard lock(privileges_mutex_); schema_version == privileges_schema_version_) {
    if (const auto found = privileges_by_user_.find(user); found != privileges_by_user_.end())
      return found->second;
  }
  LocalTransactionOrError opened = open_transaction({.interrupt = std::move(interrupt)}, nullptr);
  if (auto* error = std::get_if<Error>(&opened)) throw SqlException(std::move(*error));
  std::shared_ptr<const sql::CurrentPrivileges> privileges;
  std::get<0>(opened)->inspect([&](sql::TransactionContext& context) {
    privileges = std::make_shared<const sql::CurrentPrivileges>(sql::read_current_privileges(context, user));
  });
  const std::lock_guard lock(privileges_mutex_);
  if (std::exchange(privileges_schema_version_, schema_version) != schema_version)
    privileges_by_user_.clear();
  return privileges_by_user_[user] = std::move(privileges);
}

ReaderPool::ExecutorSlot& ReaderPool::get_executor_slot() {
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t kThreadIndex = thread_count++;
  return executor_slots_[kThreadIndex % executor_slots_.size()];
}

std::unique_ptr<sql::Executor> ReaderPool::take_executor() {
  ExecutorSlot& slot = get_executor_slot();
  if (const std::lock_guard lock(slot.mutex); slot.executor) return std::move(slot.executor);
  std::unique_lock lock(mutex_);
  if (idle_executors_.empty()) {
    lock.unlock();
    return std::make_unique<sql::Executor>();
  }
  std::unique_ptr<sql::Executor> executor = std::move(idle_executors_.back());
  idle_executors_.pop_back();
  return executor;
}

// The connections of a surge of blocks stay until it has passed.
size_t ReaderPool::get_max_idle_executor_count() const {
  return std::max(get_memory_shares().idle_executor_count, open_blocks_.get_count());
}

void ReaderPool::remove_surplus_executor() {
  std::unique_ptr<sql::Executor> executor;  // It is destroyed outside the lock.
  const std::lock_guard lock(mutex_);
  if (idle_executors_.size() <= get_max_idle_executor_count()) return;
  executor = std::move(idle_executors_.front());
  idle_executors_.erase(idle_executors_.begin());
}

void ReaderPool::return_executor(std::unique_ptr<sql::Executor> executor) {
  if (is_memory_exhausted()) return;
  ExecutorSlot& slot = get_executor_slot();
  if (const std::lock_guard lock(slot.mutex); !slot.executor) {
    slot.executor = std::move(executor);
    return;
  }
  const std::lock_guard lock(mutex_);
  if (idle_executors_.size() < get_max_idle_executor_count()) idle_executors_.push_back(std::move(executor));
}

}  // namespace quorate::node
