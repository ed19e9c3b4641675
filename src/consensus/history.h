// A cluster that resumes from an old copy of a disk may lose commits that absent nodes still hold. Its
// history then forks. A fork always begins at a resumption, so the list of resumptions identifies a history.
#pragma once

#include <span>

#include "base/batch.h"

namespace quorate::consensus {

// The first batch after a skip of terms. See kTrustTermGap.
struct Resumption {
  LogPosition start;
  Term previous_term;  // Of the index before `start`.
  // The master's wall clock, rising within a history. It only decides which of two histories a node joins.
  uint64_t time_ms = 0;
  bool is_forced = false;  // An operator has replaced the membership without a quorum.

  bool operator==(const Resumption&) const = default;
};

// What a node, or a snapshot, has committed.
struct History {
  LogPosition committed;
  std::span<const Resumption> resumptions;  // All up to `committed`, in order.

  // Returns position 0 if there is none.
  LogPosition get_last_resumption() const {
    return resumptions.empty() ? LogPosition() : resumptions.back().start;
  }
};

// Whether no log can hold both positions, in which terms never decrease as indexes increase.
bool are_incompatible(LogPosition left, LogPosition right);

// Whether each has committed a batch that the other will never have.
bool have_diverged(const History& left, const History& right);
// The same for a history of which only `committed` and its `last_resumption` are known. It finds every
// conflict unless `last_resumption` is beyond left.committed.
bool have_diverged(const History& left, LogPosition committed, LogPosition last_resumption);

// A total order. Within one history it is that of the commit indexes. Of two that have diverged, the later
// one has resumed last, and so is the one that clients have used since.
bool is_later(const History& left, const History& right);

}  // namespace quorate::consensus
