#include "backup/restore.h"

#include <xxhash.h>

#include "backup/archive_segment.h"
#include "backup/backup_chain.h"
#include "backup/files.h"
#include "backup/progress.h"
#include "node/data_directory.h"
#include "node/format_versions.h"
#include "node/upgrade/offline_replica.h"
#include "sqlite/temporary_file.h"

namespace quorate::backup {
namespace {

// A restore to a time may leave out the commands that committed up to this long before it.
constexpr int64_t kMaxTimeUncertaintyUs = 5'000'000;

// Whether a restore to `time_us` ends before `segment`.
bool is_past_time(const ArchiveSegment& segment, int64_t time_us) {
  if (segment.latest_time_us <= time_us) return false;
  if (segment.earliest_time_us >= time_us - kMaxTimeUncertaintyUs) return true;
  throw ConfigError(fmt::format(
      "archiving was interrupted at {}, or clocks disagreed, so it is unknown which commands from index {} "
      "on had committed by then; give an index, or a time from {} on",
      format_time(time_us), segment.batches.front().first_index, format_time(segment.latest_time_us)));
}

void check_targets(const Manifest& manifest, const RestoreOptions& options) {
  if (options.until_index && *options.until_index < manifest.position.index) {
    throw ConfigError(fmt::format("the backup is at index {}, after index {}; restore an older one",
                                  manifest.position.index, *options.until_index));
  }
  if (options.until_time_us && *options.until_time_us < manifest.time_us) {
    throw ConfigError(fmt::format("the backup is from {}, after {}; restore an older one",
                                  format_time(manifest.time_us), format_time(*options.until_time_us)));
  }
}

// An index identifies a command only together with its term: a deposed master's log, or a cluster that has
// lost commits, has other commands at the same indexes. Throws unless `segment` is in the history of
// `position`.
void check_same_history(const ArchiveSegment& segment, LogPosition position) {
  const auto check_term = [&](bool is_same_history, Index index, Term term) {
    if (is_same_history) return;
    throw CorruptionError(fmt::format(
        "the archive is of another history: it has term {} at index {}, but the restore has reached index {} "
        "in term {}. A stopped node's backup may end with writes that never committed, and a cluster that "
        "has "
        "lost commits uses their indexes again; restore another backup, or none of the archive from there on",
        term, index, position.index, position.term));
  };
  for (const Batch& batch : segment.batches) {
    if (batch.last_index < position.index) {
      check_term(batch.term <= position.term, batch.last_index, batch.term);
    } else if (batch.first_index <= position.index) {
      check_term(batch.term == position.term, position.index, batch.term);
    }
  }
  const Batch& first = segment.batches.front();
  if (first.first_index != position.index + 1) return;
  if (segment.previous_term)
    check_term(*segment.previous_term == position.term, position.index, *segment.previous_term);
  // Every term starts with a membership batch.
  check_term(first.term == position.term || first.kind == BatchKind::kMembership, first.first_index,
             first.term);
}

// Replays the batches that follow the replica's position, through `last_index`.
void replay_segment(ArchiveSegment segment, Index last_index, node::OfflineReplica& replica) {
  const std::string differences = describe_differences(segment.semantics, node::get_current_semantics());
  try {
    for (Batch& batch : segment.batches) {
      if (batch.last_index <= replica.get_position().index || batch.first_index > last_index) continue;
      replica.replay_batch(std::move(batch), last_index);
    }
    if (!differences.empty()) replica.finish_replay();
  } catch (const node::ReplayError& error) {
    if (differences.empty()) throw;
    throw node::ReplayError(fmt::format(
        "{}; the archive has {}. With the earlier release and libraries, run this `quorate restore`, and "
        "then `quorate backup --data-dir` on its result. This release restores that backup{}",
        error.what(), differences, node::suggest_upgrade_program(segment.semantics)));
  }
}

// Replays the archive's segments, and returns whether it has reached a target.
bool replay_segments(const Manifest& manifest, const RestoreOptions& options, node::OfflineReplica& replica) {
  const Index last_index = options.until_index.value_or(Index{std::numeric_limits<uint64_t>::max()});
  const std::vector<Index> segments = list_segments(options.archive_directory);
  if (segments.empty())
    throw ConfigError(fmt::format("{} holds no archive segment", options.archive_directory.string()));
  auto entry = std::ranges::upper_bound(segments, manifest.position.index);
  if (entry != segments.begin()) --entry;
  for (; entry != segments.end() && replica.get_position().index < last_index; ++entry) {
    ArchiveSegment segment = read_segment(options.archive_directory, *entry, manifest.cluster_id);
    check_same_history(segment, replica.get_position());
    const Index next_index = replica.get_position().index + 1;
    if (segment.batches.back().last_index < next_index) continue;
    if (segment.batches.front().first_index > next_index) {
      throw CorruptionError(fmt::format(
          "the archive has a gap: it lacks the indexes {} to {}; the last index that can be restored is {}",
          next_index, segment.batches.front().first_index - 1, next_index - 1));
    }
    if (options.until_time_us && is_past_time(segment, *options.until_time_us)) return true;
    replay_segment(std::move(segment), last_index, replica);
  }
  return replica.get_position().index == last_index;
}

void replay_archive(const Manifest& manifest, const RestoreOptions& options, node::OfflineReplica& replica) {
  report_step("replaying the archive from index {}", manifest.position.index + 1);
  if (replay_segments(manifest, options, replica) || (!options.until_index && !options.until_time_us)) return;
  throw ConfigError(
      fmt::format("the archive ends at index {}, before the target; give no target to restore all of it",
                  replica.get_position().index));
}

// The batch that replaces the old cluster's ID and members. It is the last one of the restored checkpoint.
Batch make_founding_batch(LogPosition position, const consensus::MembershipRecord& record) {
  return {.kind = BatchKind::kMembership,
          .term = position.term + 1,
          .first_index = position.index + 1,
          .last_index = position.index + 1,
          .commit_index = position.index,
          .payload = consensus::encode_membership_record(record)};
}

// Returns a replica in `directory` that has executed the archive, if there is one.
std::unique_ptr<node::OfflineReplica> open_restored_replica(const BackupChain& chain,
                                                            const RestoreOptions& options,
                                                            const std::filesystem::path& directory) {
  const Manifest& manifest = chain.get_manifest();
  // Neither a backup of 279b3df nor its archive shows whether 2843095 ran in between without a command. The
  // cluster then has other stored forms, which only the digests of later commands reveal.
  for (bool is_second_attempt = false;; std::filesystem::remove_all(directory)) {
    report_step("copying {} MiB at index {}", chain.get_total_bytes() / kMiB, manifest.position.index);
    chain.write_state(directory);
    auto replica = std::make_unique<node::OfflineReplica>(directory, make_replay_reporter());
    const bool is_untyped_backup = replica->has_untyped_state();
    if (is_second_attempt) replica->assume_intermediate_release();
    try {
      if (!options.archive_directory.empty()) replay_archive(manifest, options, *replica);
      replica->finish_replay();
      return replica;
    } catch (const node::ReplayError& error) {
      if (std::exchange(is_second_attempt, true) || !is_untyped_backup || replica->has_untyped_state()) throw;
      report_step("{}; starting over with an upgrade through release 0.2.0", error.what());
    }
  }
}

Index restore_state(const BackupChain& chain, const consensus::Membership& membership,
                    const RestoreOptions& options, const node::DataDirectory& directory) {
  const auto replica = open_restored_replica(chain, options, directory.get_restoring_path());
  const LogPosition position = replica->get_position();
  const std::string description = encode(chain.get_manifest()) + encode(position) + encode(membership);
  const consensus::ClusterId cluster_id =
      consensus::make_restored_id(XXH3_64bits(description.data(), description.size()));
  replica->replay_batch(make_founding_batch(position, {cluster_id, membership}));
  replica->write_checkpoint();
  // The disk stays suspect: if this restore replaces a node of a running cluster, it has forgotten its votes.
  directory.write_consensus_state({.node_name = options.node_name, .cluster_id = cluster_id});
  return position.index;
}

}  // namespace

Index restore_node(const ClusterConfig& config, const RestoreOptions& options) {
  const std::string& node_name = config.get_node(options.node_name).name;
  const consensus::Membership membership = consensus::make_membership(config.nodes);
  if (const auto error = consensus::find_membership_error(membership, config.allow_single_site))
    throw ConfigError(*error);
  const BackupChain chain(options.backup_directory, options.base_directories);
  check_targets(chain.get_manifest(), options);

  OutputDirectory output(options.data_directory);
  const node::DataDirectory directory(get_posix_file_system(), output.get_path(), config.name, node_name);
  sql::set_default_temporary_directory(output.get_path());
  const Index index = restore_state(chain, membership, options, directory);
  directory.complete_restore();
  output.keep_contents();
  return index;
}

}  // namespace quorate::backup
