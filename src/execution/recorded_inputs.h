// The inputs of an entry are the encoded answers of the master's sql::Environment, in call order.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/codec.h"
#include "execution/conflict_table.h"
#include "execution/record_state.h"
#include "sqlite/environment.h"
#include "storage/pages/page_transaction.h"

namespace quorate::execution {

class Replica;

// What the master's and the followers' environments share.
class EntryEnvironment : public sql::Environment {
 public:
  // `check_interrupt` must outlive the environment.
  explicit EntryEnvironment(absl::FunctionRef<void()> check_interrupt) : check_interrupt_(check_interrupt) {}

  int64_t draw_sequence_value(std::string_view name) final { return draw_sequence_values(name, 1); }
  void check_interrupt() final;

  // Returns the last of `count` consecutive values.
  int64_t draw_sequence_values(std::string_view name, int64_t count);
  std::vector<DrawnValue> take_drawn_values() { return std::move(drawn_values_); }

  // The transaction of the attempt that uses this environment. Valid only during its execution.
  const storage::PageTransaction& get_transaction() const { return *transaction_; }
  void set_transaction(storage::PageTransaction& transaction) { transaction_ = &transaction; }
  // Whether the transaction delays a checkpoint, and cannot move on because a page that it read has changed.
  bool is_stale() const { return is_stale_; }

 private:
  virtual int64_t get_last_drawn_value(std::string_view name, int64_t count) = 0;

  absl::FunctionRef<void()> check_interrupt_;
  std::vector<DrawnValue> drawn_values_;
  storage::PageTransaction* transaction_ = nullptr;
  bool is_stale_ = false;
};

// The inputs that a later attempt of the same work may use again.
struct ReusableInputs {
  std::optional<int64_t> time_us;
  std::optional<sql::RandomSeed> random_seed;
};

// Answers from the clock, the random generator and the installed records, and records the answers.
class RecordingEnvironment final : public EntryEnvironment {
 public:
  // Prefers the answers in `reusable_inputs`, and adds the missing ones to it.
  RecordingEnvironment(RecordState& records, ReusableInputs& reusable_inputs,
                       absl::FunctionRef<void()> check_interrupt)
      : EntryEnvironment(check_interrupt), records_(records), reusable_inputs_(reusable_inputs) {}

  // Without this call, try_adopt_reads returns false.
  void allow_adopted_reads(Replica& replica) { replica_ = &replica; }

  // The execution then appends the first rows that it updates or deletes to `rows`.
  void list_updated_rows(sql::UpdatedRows& rows) { updated_rows_ = &rows; }
  // The keys of a small sequence then leave its counter alone, so that an attempt that fails validation
  // wastes none. The caller must pass `ranges` to RecordState::try_claim_values before it installs the
  // attempt.
  void allow_unclaimed_draws(std::vector<UnclaimedValues>& ranges) { unclaimed_values_ = &ranges; }

  sql::UpdatedRows* find_updated_rows() override { return updated_rows_; }
  int64_t draw_key(std::string_view name, sql::KeyDraw draw) override;
  bool is_first_execution() const override { return true; }
  bool try_adopt_reads(const sql::PageReadSet& read_set) override;
  int64_t get_time_us() override;
  sql::RandomSeed get_random_seed() override;
  std::optional<std::string> read_record(std::string_view key) override;
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) override;
  std::string get_master_answer(absl::FunctionRef<std::string()> compute) override;

  const std::string& get_inputs() const { return inputs_; }
  std::string take_inputs() { return std::move(inputs_); }
  // The least time of the request IDs that were looked up, if any has a time.
  std::optional<int64_t> get_oldest_request_time_ms() const { return oldest_request_time_ms_; }
  void add_read_set_to(ResourceSet& read_set) const {
    read_set.insert(read_set.end(), read_set_.begin(), read_set_.end());
  }

 private:
  int64_t get_last_drawn_value(std::string_view name, int64_t count) override;
  template <typename T>
  T record_answer(T answer);

  RecordState& records_;
  Replica* replica_ = nullptr;
  sql::UpdatedRows* updated_rows_ = nullptr;
  std::vector<UnclaimedValues>* unclaimed_values_ = nullptr;
  std::optional<uint64_t> layout_id_;
  ReusableInputs& reusable_inputs_;
  std::string inputs_;
  ResourceSet read_set_;
  std::optional<int64_t> oldest_request_time_ms_;
};

// Throws DecodeError if the execution asks for other inputs than the master's did.
class ReplayingEnvironment final : public EntryEnvironment {
 public:
  ReplayingEnvironment(std::string_view inputs, size_t max_working_memory_bytes,
                       absl::FunctionRef<void()> check_interrupt)
      : EntryEnvironment(check_interrupt),
        inputs_(inputs),
        max_working_memory_bytes_(max_working_memory_bytes) {}

  bool is_log_replay() const override { return true; }
  size_t get_max_working_memory_bytes() const override { return max_working_memory_bytes_; }
  int64_t get_time_us() override { return inputs_.read<int64_t>(); }
  sql::RandomSeed get_random_seed() override { return inputs_.read<sql::RandomSeed>(); }
  std::optional<std::string> read_record(std::string_view) override {
    return inputs_.read<std::optional<std::string>>();
  }
  std::vector<storage::Record> scan_records(std::string_view, std::string_view, size_t) override {
    return inputs_.read<std::vector<storage::Record>>();
  }
  std::string get_master_answer(absl::FunctionRef<std::string()>) override {
    return inputs_.read<std::string>();
  }

 private:
  int64_t get_last_drawn_value(std::string_view, int64_t) override { return inputs_.read<int64_t>(); }

  Decoder inputs_;
  const size_t max_working_memory_bytes_;
};

sql::RandomSeed generate_random_seed();

}  // namespace quorate::execution
