// A step of an index build logs the entries that the master has computed. They are foreign to a process with
// other libraries, whose queries may compute other keys and then miss rows.
#pragma once

#include <cstdint>

namespace quorate::sql {

struct TransactionContext;

enum class ForeignEntryPolicy : uint8_t {
  kRefuse,  // The step fails, so the log's entry is not reproduced.
  kCount,   // The caller rebuilds the indexes after the replay.
};

// `semantics_hash` identifies the libraries of this process.
void set_foreign_entry_policy(uint64_t semantics_hash, ForeignEntryPolicy policy);

// Precedes the insertion of entries that a function has computed.
void check_foreign_entries(TransactionContext& context);

// Of all steps that this process has executed.
uint64_t count_foreign_steps();

}  // namespace quorate::sql
