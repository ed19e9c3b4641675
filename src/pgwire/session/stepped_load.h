#pragma once

#include <deque>

#include "pgwire/session/copy_input.h"
#include "pgwire/session/session_context.h"
#include "sql/long_changes/steps.h"

namespace quorate::pgwire {

// A load of a transaction, which stays alive until this is destroyed.
struct HeldLoad {
  sql::LoadId id = 0;
  sql::LoadDefinition definition;
  std::shared_ptr<void> token;
  uint64_t step_count = 0;
  uint64_t row_count = 0;
  size_t statement_index = 0;  // In the transaction, of the statement that publishes it.
};

// How the first step of a load or of a stepped change waits for those of other transactions.
struct StepWait {
  uint32_t lock_timeout_ms = 0;
  std::shared_ptr<const node::LockFence> lock_fence;  // It releases nothing, and only reveals deadlocks.
};

// Sends the steps of one COPY to the master, and again after a failover. It sizes them by the time that they
// take on this node, and keeps just enough in flight, so that other commands wait for about one step. Errors
// are SqlException.
class SteppedLoad {
 public:
  // `copy` is the statement without its data.
  SteppedLoad(SessionContext& context, sql::Statement copy, Priority priority, node::Interrupt interrupt)
      : context_(context), copy_(std::move(copy)), priority_(priority), interrupt_(std::move(interrupt)) {}

  Task<> begin_load(const HeldLoad& load, std::vector<sql::LoadId> earlier_ids, StepWait wait);
  // Adds the rows of `input`, which has started reading, to the load, and checks their keys.
  Task<> load_rows(HeldLoad& load, std::shared_ptr<CopyInput> input, int64_t time_us);
  // Of the last step, even if that has failed.
  Index get_commit_index() const { return commit_index_; }

 private:
  struct SentStep {
    std::string step;
    size_t row_count = 0;
    Duration expected_duration{};
    TimePoint sent_at;
    std::optional<node::WriteOutcome> outcome;
  };

  void add_step(std::string step, size_t row_count);
  void submit_step(const std::shared_ptr<SentStep>& step);
  bool is_window_full() const;
  // Waits until the window has room, or is empty. Throws the error of the first step that has failed.
  Task<> collect_outcomes(bool awaits_all);
  Task<> resend_steps();
  void record_success(const SentStep& step);
  Task<> pause_thread(Duration duration);
  void check_interrupt() const;

  SessionContext& context_;
  const sql::Statement copy_;
  const Priority priority_;
  const node::Interrupt interrupt_;

  StepWait wait_;
  std::deque<std::shared_ptr<SentStep>> window_;
  sql::LoadProgress progress_;
  Index commit_index_;
  TimePoint progressed_at_ = Clock::now();
  Duration min_latency_ = Duration::max();
  size_t step_row_count_ = 128;
  std::chrono::duration<double> row_duration_{};  // A moving average.
};

}  // namespace quorate::pgwire
