#include "node/upgrade/log_tail.h"

#include <ranges>

#include "base/codec.h"
#include "consensus/quorum.h"
#include "node/log_replay.h"
#include "node/upgrade/state_upgrade.h"

namespace quorate::node {
namespace {

std::vector<Batch> read_intact_batches(const storage::Log& log, Index first_index) {
  try {
    return log.read_batches(first_index, kMiB);
  } catch (const CorruptionError&) {
    return {};
  }
}

// Whether a batch from `index` on, which starts a batch, records that `index` has committed.
bool is_commit_logged(const storage::Log& log, Index index) {
  for (Index next_index = index;;) {
    const std::vector<Batch> batches = read_intact_batches(log, next_index);
    if (batches.empty()) return false;
    if (std::ranges::any_of(batches, [&](const Batch& batch) { return batch.commit_index >= index; }))
      return true;
    next_index = batches.back().last_index + 1;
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

std::optional<consensus::Membership> find_last_membership(const storage::Log& log, Index index) {
  std::optional<consensus::Membership> membership;
  for (std::vector<Batch> batches; !(batches = read_intact_batches(log, index + 1)).empty();) {
    for (const Batch& batch : batches) {
      if (batch.kind == BatchKind::kMembership)
        membership = consensus::decode_membership_record(*batch.payload).membership;
    }
    index = batches.back().last_index;
  }
  return membership;
}

TailReport find_tail(const storage::Log& log, const storage::CheckpointMetadata& checkpoint,
                     TailReport report) {
  const LogPosition own_position = report.own_checkpoint.position;
  const bool is_log_overtaken = !has_position(log, own_position);
  report.history_end = is_log_overtaken ? own_position : log.get_end();
  report.has_lost_data |= log.get_end() == LogPosition();
  report.is_unknown = log.has_lost_batches() || report.history_end == LogPosition() ||
                      (is_log_overtaken ? own_position : log.get_start()).index > checkpoint.position.index;
  if (report.is_unknown && own_position.index > checkpoint.position.index) {
    // The log no longer shows what follows `checkpoint`, but a checkpoint holds only commits.
    report.tail_start = {checkpoint.position.index + 1, own_position.term};
    report.is_tail_committed = true;
  }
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
          batch.first_index <= own_position.index || is_commit_logged(log, batch.first_index);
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

bool has_earlier_release_committed_tail(const consensus::Membership& membership, TailReports reports) {
  std::erase_if(reports, [](const auto& entry) {
    return !entry.second.tail_start || !is_from_earlier_release(entry.second.own_checkpoint);
  });
  return std::ranges::any_of(std::views::values(reports), [&](const TailReport& report) {
    return report.is_tail_committed || consensus::Quorum({membership}).is_reached([&](NodeId id) {
      return reports.contains(id) && reports.at(id).tail_start == report.tail_start;
    });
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

bool may_disk_faults_hide_commit(const consensus::Membership& membership, const TailReports& reports) {
  const auto all_reports = std::views::values(reports);
  if (have_all_voters_reported(membership, reports) &&
      std::ranges::none_of(all_reports,
                           [](const TailReport& report) { return report.tail_start.has_value(); }))
    return may_tail_have_committed(membership, reports);
  // If all directories are copies, as after a move to other hosts, that singles out none of them.
  const bool is_cluster_copied =
      have_all_voters_reported(membership, reports) &&
      std::ranges::all_of(membership.members, [&](const consensus::Member& member) {
        return !member.is_voter() || reports.at(member.id).has_lost_data;
      });
  return std::ranges::any_of(membership.members, [&](const consensus::Member& faulty_member) {
    TailReports assumed_reports = reports;
    for (const consensus::Member& member : membership.members) {
      if (!reports.contains(member.id)) continue;
      TailReport& report = assumed_reports.at(member.id);
      report.is_unknown |=
          member.config.site == faulty_member.config.site || (report.has_lost_data && !is_cluster_copied);
    }
    return may_tail_have_committed(membership, assumed_reports);
  });
}

}  // namespace quorate::node
