#pragma once

#include <absl/container/inlined_vector.h>

#include "base/types.h"
#include "pgwire/server/client_memory_budget.h"
#include "pgwire/session/row_transfer.h"

namespace quorate::pgwire {

// What the deferred statements of a Reply returned.
struct Outcome {
  sql::CommandResult result;
  size_t first_statement_index = 0;  // The index in the transaction of result.statements[0].
  bool is_committed_write = false;
};

// The responses to a run of client messages, with slots for results that are not known yet. This lets the
// session read a whole transaction before it executes any of it.
//
// If a deferred statement fails, rendering stops at its slot, as if the later messages had been skipped.
class Reply {
 public:
  // Responses that depend on no result are appended here.
  std::string& get_bytes() { return bytes_; }

  void add_portal_description(std::shared_ptr<Portal> portal);
  // Adds up to `max_row_count` rows, or all for 0, and the completion. The portal's result is that of the
  // transaction's statement `statement_index`; without one, the portal has it by the time of rendering.
  void add_execution(std::shared_ptr<Portal> portal, size_t max_row_count,
                     std::optional<size_t> statement_index);
  // Gives the portal the result of statement `statement_index`, and adds no response unless that fails.
  void add_start(std::shared_ptr<Portal> portal, size_t statement_index);
  // Sets `*is_skipped` if rendering stops before this point.
  void add_skip_flag(std::shared_ptr<bool> is_skipped);

  bool is_empty() const { return bytes_.empty() && slots_.empty(); }
  // Whether get_bytes has the whole reply.
  bool is_complete() const { return slots_.empty() && skip_flags_.empty(); }
  bool may_return_rows() const { return may_return_rows_; }
  size_t estimate_bytes() const { return bytes_.size() + slot_bytes_; }

  // Appends the responses up to the first error, and returns that error for the caller to send. Rows for
  // which `memory` has no room are such an error.
  std::optional<Error> render(Outcome outcome, Index commit_index, std::string& output,
                              MemoryAccount& memory);
  // Null unless rendering has stopped at the rows of a stream. The caller then sends them, and calls
  // resume_rendering, which is like render.
  std::shared_ptr<RowTransfer> find_transfer() const { return pause_ ? pause_->transfer : nullptr; }
  std::optional<Error> resume_rendering(Index commit_index, std::string& output, MemoryAccount& memory);

 private:
  enum class SlotKind : uint8_t { kDescription, kExecution, kStart };

  struct Slot {
    SlotKind kind = SlotKind::kExecution;
    size_t offset = 0;  // In `bytes_`.
    std::shared_ptr<Portal> portal;
    size_t max_row_count = 0;
    std::optional<size_t> statement_index;
  };

  struct SkipFlag {
    size_t preceding_slot_count = 0;
    std::shared_ptr<bool> is_skipped;
  };

  struct Pause {
    std::shared_ptr<RowTransfer> transfer;
    size_t slot_index = 0;
    Outcome outcome;
  };

  std::optional<Error> render_slots(size_t first_index, Outcome& outcome, Index commit_index,
                                    std::string& output, MemoryAccount& memory);
  const Slot* find_failed_slot(const Outcome& outcome) const;
  void distribute_results(Outcome& outcome, const Slot* failed_slot);
  Error skip_from(const Slot& slot, Error error);

  std::string bytes_;
  absl::InlinedVector<Slot, 2> slots_;
  size_t slot_bytes_ = 0;
  bool may_return_rows_ = false;
  std::vector<SkipFlag> skip_flags_;
  std::unique_ptr<Pause> pause_;
};

}  // namespace quorate::pgwire
