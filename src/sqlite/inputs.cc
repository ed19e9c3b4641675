#include "sqlite/inputs.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "sqlite/memory_budget.h"
#include "sqlite/nondeterministic_error.h"

namespace quorate::sql {
namespace {

// A choice is stored as a value of a sequence whose name has this prefix, and negated if it claims the
// preceding draw.
constexpr char kChoicePrefix = '=';

// Starts the name of a sequence value that holds a text. Its own name and a space follow, and then the text.
constexpr std::string_view kTextPrefix = "~t";

std::string make_text_prefix(std::string_view name) {
  return std::string(kTextPrefix).append(name).append(" ");
}

std::string make_choice_name(std::string_view key) {
  return std::string(1, kChoicePrefix).append(key);
}

}  // namespace

void Inputs::reset(Environment* environment) {
  environment_ = environment;
  environment_time_us_.reset();
  time_us_.reset();
  transaction_generator_.reset();
  end_statement();
}

void Inputs::record_statement(Expectation& expectation) {
  recording_ = &expectation;
  if (!time_us_) time_us_ = expectation.time_us;
  statement_time_us_ = expectation.statement_time_us;
  if (expectation.random_seed) statement_generator_.emplace(*expectation.random_seed);
}

void Inputs::replay_statement(const Expectation& expectation) {
  replayed_ = &expectation;
  if (expectation.time_us) time_us_ = expectation.time_us;
  statement_time_us_ = expectation.statement_time_us;
  if (expectation.random_seed) statement_generator_.emplace(*expectation.random_seed);
  bool is_claimed = false;
  for (const SequenceValue& drawn : std::views::reverse(expectation.sequence_values)) {
    if (!is_claimed) replayed_sequence_values_[drawn.sequence_name].push_back(drawn.value);
    is_claimed = drawn.value < 0;
  }
}

void Inputs::end_statement() {
  recording_ = nullptr;
  replayed_ = nullptr;
  statement_time_us_.reset();
  statement_generator_.reset();
  clock_call_count_ = 0;
  replayed_sequence_values_.clear();
}

int64_t Inputs::get_time_us() {
  if (!time_us_) time_us_ = get_environment_time_us();
  if (recording_) recording_->time_us = time_us_;
  return *time_us_;
}

int64_t Inputs::get_statement_time_us() {
  if (!statement_time_us_) {
    // The master runs a statement that came with its block's COMMIT at its own time.
    const int64_t transaction_time_us = get_time_us();
    statement_time_us_ =
        is_replaying() ? transaction_time_us : std::max(transaction_time_us, get_local_time_us());
  }
  if (recording_) recording_->statement_time_us = statement_time_us_;
  return *statement_time_us_;
}

int64_t Inputs::get_local_time_us() {
  const std::optional<int64_t> time_us = environment_->find_statement_time_us();
  return time_us ? *time_us : get_environment_time_us();
}

int64_t Inputs::get_environment_time_us() {
  if (!environment_time_us_) {
    ++call_count_;
    environment_time_us_ = call_external([&] { return environment_->get_time_us(); });
  }
  return *environment_time_us_;
}

void Inputs::fill_random_bytes(std::span<uint8_t> output) {
  if (recording_ && !statement_generator_) {
    RandomSeed& seed = recording_->random_seed.emplace();
    get_transaction_generator().fill_bytes(seed);
    statement_generator_.emplace(seed);
  }
  (statement_generator_ ? *statement_generator_ : get_transaction_generator()).fill_bytes(output);
}

int64_t Inputs::draw_sequence_value(std::string_view name, std::optional<KeyDraw> key) {
  if (const std::optional<int64_t> replayed = take_replayed_value(name)) return *replayed;
  ++call_count_;
  const int64_t value = call_external(
      [&] { return key ? environment_->draw_key(name, *key) : environment_->draw_sequence_value(name); });
  if (recording_) record_value({std::string(name), value});
  return value;
}

SequenceRange Inputs::discard_cached_values(std::string_view name) {
  return call_external([&] { return environment_->discard_cached_values(name); });
}

std::string Inputs::get_master_answer(absl::FunctionRef<std::string()> compute) {
  ++call_count_;
  return call_external([&] { return environment_->get_master_answer(compute); });
}

void Inputs::record_value(SequenceValue value) {
  MemoryBudget::charge_bytes(sizeof value + value.sequence_name.size());
  recording_->sequence_values.push_back(std::move(value));
}

void Inputs::record_text(std::string_view name, std::string_view text) {
  record_value({make_text_prefix(name).append(text)});
}

std::optional<std::string_view> Inputs::find_text(std::string_view name) const {
  const std::string prefix = make_text_prefix(name);
  for (const SequenceValue& entry : (recording_ != nullptr ? recording_ : replayed_)->sequence_values) {
    if (entry.sequence_name.starts_with(prefix))
      return std::string_view(entry.sequence_name).substr(prefix.size());
  }
  return std::nullopt;
}

bool Inputs::is_text(const SequenceValue& value) {
  return value.sequence_name.starts_with(kTextPrefix);
}

void Inputs::record_choice(std::string_view key, Choice choice) {
  if (recording_) record_value({make_choice_name(key), choice.is_drawn ? -choice.value : choice.value});
}

std::optional<Inputs::Choice> Inputs::take_choice(std::string_view key) {
  if (replayed_sequence_values_.empty()) return std::nullopt;
  const std::optional<int64_t> value = take_replayed_value(make_choice_name(key));
  return value ? std::optional(Choice{std::abs(*value), *value < 0}) : std::nullopt;
}

void Inputs::release_unseen_choices(std::span<const Value> returned_values) {
  if (recording_->sequence_values.empty()) return;
  absl::flat_hash_set<int64_t> returned_integers;
  for (const Value& value : returned_values) {
    if (const auto* integer = std::get_if<int64_t>(&value)) returned_integers.insert(*integer);
  }
  std::erase_if(recording_->sequence_values, [&](const SequenceValue& entry) {
    return entry.sequence_name.starts_with(kChoicePrefix) &&
           !returned_integers.contains(std::abs(entry.value));
  });
}

std::optional<int64_t> Inputs::take_replayed_value(std::string_view name) {
  const auto found = replayed_sequence_values_.find(name);
  if (found == replayed_sequence_values_.end() || found->second.empty()) return std::nullopt;
  const int64_t value = found->second.back();
  found->second.pop_back();
  return value;
}

bool Inputs::try_begin_stream(size_t batch_bytes) {
  if (is_replaying()) return true;
  return (recording_ == nullptr || recording_->sequence_values.empty()) &&
         environment_->try_begin_stream(batch_bytes);
}

Inputs Inputs::fork_statement() {
  get_statement_time_us();
  if (recording_) fill_random_bytes({});
  Inputs fork;
  fork.time_us_ = time_us_;
  fork.statement_time_us_ = statement_time_us_;
  fork.clock_call_count_ = clock_call_count_;
  fork.statement_generator_ = std::exchange(statement_generator_, std::nullopt);
  return fork;
}

void Inputs::check_interrupt() {
  if (environment_) call_external([&] { environment_->check_interrupt(); });
}

RandomGenerator& Inputs::get_transaction_generator() {
  if (!transaction_generator_) {
    ++call_count_;
    transaction_generator_.emplace(call_external([&] { return environment_->get_random_seed(); }));
  }
  return *transaction_generator_;
}

}  // namespace quorate::sql
