// Decides whether a checkpoint holds all that an earlier release committed. A running node executes none of
// its commands, so it may continue from a checkpoint only if those after it have provably not committed.
//
// The *tail* of a log begins with the first batch after the checkpoint that has an earlier release's commands
// or changes the members. Logs commit in order, so that batch decides for the whole tail.
#pragma once

#include <map>

#include "consensus/membership.h"
#include "node/data_directory.h"
#include "storage/checkpoint/checkpoint_manifest.h"
#include "storage/log/log.h"

namespace quorate::node {

// What one node's log holds after the checkpoint in question.
struct TailReport {
  storage::CheckpointMetadata own_checkpoint;
  bool has_lost_data = false;      // The log is missing, or is_disk_suspect.
  bool has_failed_replay = false;  // It could not reproduce its log.
  // The last in the log. It may have more voters than any checkpoint.
  std::optional<consensus::Membership> logged_membership;
  LogPosition history_end;  // Of the log, or of a checkpoint that has overtaken it.
  bool is_unknown = false;  // The log is damaged or starts later, or the node has no data.
  std::optional<LogPosition> tail_start;
  bool is_tail_committed = false;  // False if this node does not know.
  // Before its upgrade, it has found damage. Afterwards, it may lack a page that was intact on no node.
  bool is_damaged = false;
  bool has_damaged_records = false;
  bool has_failed_repair = false;  // Its state cannot be migrated, even with the intact pages of its peers.
};

using TailReports = std::map<NodeId, TailReport>;

// Returns nullopt for the checkpoint of an empty database.
std::optional<consensus::MembershipRecord> find_membership_record(
    const storage::CheckpointMetadata& checkpoint);

// Whether `directory` is a copy or was damaged, and the node has not recovered since.
bool is_disk_suspect(const DataDirectory& directory);

// Reads all of `log` after `index`, up to any damage. Returns nullopt if no batch there has the members.
std::optional<consensus::Membership> find_last_membership(const storage::Log& log, Index index);

// Returns `report` with what `log` holds after `checkpoint`.
TailReport find_tail(const storage::Log& log, const storage::CheckpointMetadata& checkpoint,
                     TailReport report);

bool have_all_voters_reported(const consensus::Membership& membership, const TailReports& reports);

// Whether the nodes that have not been upgraded prove that a tail has committed.
bool has_earlier_release_committed_tail(const consensus::Membership& membership, TailReports reports);

// Whether a quorum of `membership`, that of the checkpoint, may have held the same tail.
bool may_tail_have_committed(const consensus::Membership& membership, const TailReports& reports);

// The same, if the suspect disks, and undetectably those of any one site, may have lost the tail. Further
// reports never turn false into true, so nodes that see different subsets of them do not decide differently.
bool may_disk_faults_hide_commit(const consensus::Membership& membership, const TailReports& reports);

}  // namespace quorate::node
