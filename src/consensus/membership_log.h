#pragma once

#include <deque>
#include <vector>

#include "consensus/output.h"
#include "consensus/quorum.h"

namespace quorate::consensus {

// The membership batches of the log. A membership takes effect when it is appended, jointly with its
// predecessor until it commits. A master makes one change at a time, so at most two are in effect. One that
// an operator has forced takes effect alone.
class MembershipLog {
 public:
  // `initial` applies until a record commits.
  explicit MembershipLog(Membership initial);

  // `self` is set for the batches that are on disk at the start: see readdress_sole_voter.
  void append_batch(const Batch& batch, const NodeConfig* self = nullptr);
  void truncate_after(Index index);
  // Returns the dropped commands that the newly committed records name.
  std::vector<CommandDropped> commit_through(Index index);

  const Quorum& get_quorum() const { return quorum_; }
  // Increases whenever the quorum changes.
  uint64_t get_version() const { return version_; }
  const MembershipRecord& get_committed() const { return committed_; }
  const MembershipRecord& get_latest() const {
    return pending_.empty() ? committed_ : pending_.back().record;
  }
  // The last committed record that differed from its predecessor.
  LogPosition get_committed_change() const { return committed_change_; }

 private:
  struct Entry {
    LogPosition position;
    MembershipRecord record;
  };

  void update_quorum();

  MembershipRecord committed_;
  LogPosition committed_change_;
  std::deque<Entry> pending_;
  Quorum quorum_;
  uint64_t version_ = 1;
};

}  // namespace quorate::consensus
