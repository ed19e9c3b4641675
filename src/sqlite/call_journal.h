#pragma once

#include <absl/container/inlined_vector.h>

#include <exception>
#include <utility>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/memory_size.h"
#include "dialect/types/value.h"

namespace quorate::sql {

// Lets a statement run twice although its functions have side effects, as nextval and enqueue do. Both runs
// follow the same bytecode, so the calls of the first are a prefix of those of the second, which gets their
// outcomes without calling the functions again. Not thread-safe.
class CallJournal {
 public:
  // `function` identifies what `call` invokes. The result is valid until the next change of the journal.
  // During a replay, it returns the recorded outcome instead.
  const Value& record_call(const void* function, auto call) {
    if (has_unreplayed_call()) [[unlikely]]
      return take_result(function);
    try {
      const Value& result = calls_.emplace_back(Call{function, call()}).result;
      byte_count_ += sizeof(Call) + count_content_bytes({&result, 1});
      return result;
    } catch (const SqlException&) {
      calls_.push_back({function, Null(), std::current_exception()});
      throw;
    }
  }
  // Of the calls since the last start_replay.
  size_t get_byte_count() const { return byte_count_; }

  void start_replay() {
    unreplayed_count_ = calls_.size();
    byte_count_ = 0;
  }
  bool has_unreplayed_call() const { return unreplayed_count_ != 0; }
  Value replay_call(const void* function) { return std::move(take_result(function)); }

  void clear() {
    if (calls_.empty()) return;
    calls_.clear();
    byte_count_ = unreplayed_count_ = 0;
  }

 private:
  struct Call {
    const void* function = nullptr;
    Value result;
    std::exception_ptr error;
  };

  Value& take_result(const void* function) {
    Call& call = calls_[calls_.size() - unreplayed_count_--];
    if (call.function != function)
      throw SqlException(sqlstate::kInternalError, "the two runs of a statement call different functions");
    if (call.error) std::rethrow_exception(call.error);
    return call.result;
  }

  absl::InlinedVector<Call, 8> calls_;
  size_t byte_count_ = 0;
  size_t unreplayed_count_ = 0;
};

}  // namespace quorate::sql
