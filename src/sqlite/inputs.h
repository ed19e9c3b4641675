#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>

#include "sqlite/environment.h"
#include "sqlite/random_generator.h"

namespace quorate::sql {

// The time, random bytes and sequence values of one transaction. They come from the Environment on first
// use, or from the Expectation of the running statement. Methods throw NondeterministicError.
class Inputs {
 public:
  // Starts a transaction, or ends it if `environment` is null.
  void reset(Environment* environment);

  // Each lasts until end_statement. The first stores what the statement consumes in `expectation`, and
  // the second serves it from there. The first reuses a time and a random seed that are already there.
  void record_statement(Expectation& expectation);
  void replay_statement(const Expectation& expectation);
  void end_statement();
  bool is_recording() const { return recording_ != nullptr; }
  bool is_replaying() const { return replayed_ != nullptr; }

  // Constant within a transaction.
  int64_t get_time_us();
  void set_time_us(int64_t time_us) { time_us_ = time_us; }
  // Constant within a statement, and not below get_time_us.
  int64_t get_statement_time_us();
  // For a part of a statement that has begun earlier. advance_clock_us still begins at the present.
  void set_statement_time_us(int64_t time_us) {
    clock_call_count_ = std::max<int64_t>(get_local_time_us() - time_us, 0);
    statement_time_us_ = time_us;
  }
  // Begins at get_statement_time_us, and rises by 1 with each call.
  int64_t advance_clock_us() { return get_statement_time_us() + clock_call_count_++; }
  // The same as far as the client's node knows, for a decision that a replay does not repeat.
  int64_t get_local_time_us();
  void fill_random_bytes(std::span<uint8_t> output);
  int64_t draw_sequence_value(std::string_view name, std::optional<KeyDraw> key = std::nullopt);
  SequenceRange discard_cached_values(std::string_view name);
  std::string get_master_answer(absl::FunctionRef<std::string()> compute);
  // Adds `value` to the expectation of a recorded statement.
  void record_value(SequenceValue value);
  // In a replay, returns the next such value of that `name`.
  std::optional<int64_t> take_replayed_value(std::string_view name);
  // The same pair for an answer that is text, and constant within a statement. The second also finds what the
  // recorded statement has added.
  void record_text(std::string_view name, std::string_view text);
  std::optional<std::string_view> find_text(std::string_view name) const;
  static bool is_text(const SequenceValue& value);
  const ClusterActivity* find_activity() { return environment_->find_activity(); }
  bool signal_session(const SessionActivity& session, bool terminates) {
    return environment_->signal_session(session, terminates);
  }
  LockProbe* find_lock_probe() const { return environment_->find_lock_probe(); }
  UpdatedRows* find_updated_rows() const { return environment_->find_updated_rows(); }
  // Of the Environment's methods whose answers the master logs.
  uint64_t get_call_count() const { return call_count_; }

  // A value that a recorded statement chose for a key, and that its replay must choose too.
  struct Choice {
    int64_t value = 0;
    bool is_drawn = false;  // It is the value of the last draw, which the replay gets only from take_choice.
  };
  void record_choice(std::string_view key, Choice choice);
  std::optional<Choice> take_choice(std::string_view key);
  // Forgets the recorded choices that are not among `returned_values`, which the client gets.
  void release_unseen_choices(std::span<const Value> returned_values);

  // Whether the execution may end in a NondeterministicError of its own choice.
  bool may_reject_statement() const { return environment_->is_first_execution() || environment_->is_local(); }
  bool is_import() const { return environment_->is_import(); }

  // See Environment. A replay needs no permission, and a statement that has drawn values gets none.
  bool try_begin_stream(size_t batch_bytes);
  // Returns the inputs with which the running statement can go on after end_statement. Its expectation then
  // needs no more than it has.
  Inputs fork_statement();
  void set_environment(Environment& environment) { environment_ = &environment; }

  // Does nothing outside a transaction.
  void check_interrupt();

 private:
  int64_t get_environment_time_us();
  RandomGenerator& get_transaction_generator();

  Environment* environment_ = nullptr;
  uint64_t call_count_ = 0;
  int64_t clock_call_count_ = 0;
  std::optional<int64_t> environment_time_us_;
  std::optional<int64_t> time_us_;
  std::optional<RandomGenerator> transaction_generator_;

  Expectation* recording_ = nullptr;
  const Expectation* replayed_ = nullptr;
  std::optional<int64_t> statement_time_us_;
  std::optional<RandomGenerator> statement_generator_;
  // By sequence, last value first. A replay may draw from a sequence more or less often than the
  // recording did, and must never get another sequence's value.
  absl::flat_hash_map<std::string_view, std::vector<int64_t>> replayed_sequence_values_;
};

}  // namespace quorate::sql
