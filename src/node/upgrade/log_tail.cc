#include "node/upgrade/log_tail.h"

#include "base/codec.h"
#include "consensus/quorum.h"
#include "node/log_replay.h"

namespace quorate::node {
namespace {

std::vector<Batch> read_intact_batches(const storage::Log& log, Index first_index) {
  try {
    return log.read_batches(first_index, kMiB);
  } catch (const CorruptionError&) {
    return {};
  }
}

}  // namespace

std::optional<consensus::MembershipRecord> find_membership_record(
    const storage::CheckpointMetadata& checkpoint) {
  if (checkpoint.membership.empty()) return std::nullopt;
  return consensus::decode_membership_record(*decode<Batch>(checkpoint.membership).payload);
}

bool is_disk_suspect(const DataDirectory& directory) {
  return directory.has_lost_data() ||
         directory.read_consensus_state().value_or(consensus::DurableState{}).is_disk_suspect;
}

TailReport find_tail(const storage::Log& log, const storage::CheckpointMetadata& checkpoint,
                     TailReport report) {
  const LogPosition own_position = report.own_checkpoint.position;
  const bool is_log_overtaken = !has_position(log, own_position);
  report.history_end = is_log_overtaken ? own_position : log.get_end();
  report.is_unknown = log.has_lost_batches() || report.history_end == LogPosition() ||
                      (is_log_overtaken ? own_position : log.get_start()).index > checkpoint.position.index;
  if (report.is_unknown || !has_position(log, checkpoint.position)) return report;
  const auto record = find_membership_record(checkpoint);
  for (Index index = checkpoint.position.index; index < log.get_end().index;) {
    const std::vector<Batch> batches = read_intact_batches(log, index + 1);
    report.is_unknown = batches.empty();
    if (report.is_unknown) break;
    for (const Batch& batch : batches) {
      index = batch.last_index;
      if (batch.kind == BatchKind::kMembership) {
        if (!record || consensus::decode_membership_record(*batch.payload).membership == record->membership)
          continue;
      } else if (!execution::has_other_payload_version(batch)) {
        return report;
      }
      report.tail_start = {batch.first_index, batch.term};
      report.is_tail_committed =
          batch.first_index <= std::max(report.own_checkpoint.position.index, batches.back().commit_index);
      return report;
    }
  }
  return report;
}

bool have_all_voters_reported(const consensus::Membership& membership, const TailReports& reports) {
  return std::ranges::all_of(membership.members, [&](const consensus::Member& member) {
    return !member.is_voter() || reports.contains(member.id);
  });
}

bool may_tail_have_committed(const consensus::Membership& membership, const TailReports& reports) {
  // As in recovery, copied or damaged directories count only when no voter is left to wait for.
  const bool trusts_all_disks = have_all_voters_reported(membership, reports);
  const auto is_unknown = [&](NodeId id) {
    return !reports.contains(id) || reports.at(id).is_unknown ||
           (reports.at(id).has_lost_data && !trusts_all_disks);
  };
  const consensus::Quorum quorum({membership});
  return quorum.is_reached(is_unknown) || std::ranges::any_of(reports, [&](const auto& entry) {
           const TailReport& report = entry.second;
           const auto may_hold_tail = [&](NodeId id) {
             return is_unknown(id) || reports.at(id).tail_start == report.tail_start;
           };
           return report.tail_start && (report.is_tail_committed || quorum.is_reached(may_hold_tail));
         });
}

}  // namespace quorate::node
