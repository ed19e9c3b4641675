#include "node/upgrade/directory_upgrade.h"

#include <spdlog/spdlog.h>

#include <set>

#include "consensus/log_shape.h"
#include "node/log_replay.h"
#include "node/rpc_host.h"
#include "node/snapshot/snapshot_receiver.h"
#include "node/upgrade/log_fold.h"
#include "node/upgrade/log_tail.h"
#include "node/upgrade/state_repair.h"
#include "node/upgrade/state_upgrade.h"
#include "node/upgrade/stored_page_reader.h"
#include "sqlite/temporary_file.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace protocol = snapshot_protocol;
using storage::CheckpointMetadata;

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kReplyTimeout = std::chrono::seconds(1);
constexpr Duration kWaitReportInterval = std::chrono::seconds(60);
// A node that cannot upgrade answers for this long before it exits, so that its peers reach the same result.
constexpr Duration kExitDelay = 5 * kReplyTimeout;

constexpr std::string_view kRemedy =
    "Nothing was changed. To move the log into a checkpoint, start the earlier release on all nodes without "
    "clients, wait until pending_job_count is 0, and stop it with SIGTERM. Alternatively, take a backup with "
    "the earlier release, and restore it with this one";

bool is_voter(const consensus::Membership& membership, NodeId id) {
  return std::ranges::any_of(membership.members, [&](const consensus::Member& member) {
    return member.id == id && member.is_voter();
  });
}

bool has_data(const TailReport& report) {
  return report.history_end != LogPosition();
}

// A damaged node waits for the others to upgrade, so its checkpoint comes last. Among checkpoints at the same
// index, prefers an upgraded one.
std::pair<NodeId, CheckpointMetadata> find_latest_checkpoint(const TailReports& reports) {
  const auto& [id, report] = *std::ranges::max_element(reports, {}, [](const auto& entry) {
    const TailReport& candidate = entry.second;
    const bool is_upgraded = !is_from_earlier_release(candidate.own_checkpoint);
    return std::tuple(has_data(candidate) && (is_upgraded || !candidate.is_damaged),
                      candidate.own_checkpoint.position.index, is_upgraded, !candidate.is_damaged);
  });
  return {id, report.own_checkpoint};
}

// Returns the nodes that are to execute the log through `end`, or none if all that hold it have failed.
//
// A replayed definition may get this release's translation, while one in a checkpoint keeps its text. So only
// nodes with the same checkpoint index reach the same state. Voters come first, because the other nodes would
// not wait for a non-voter that is restarting.
std::set<NodeId> select_folding_nodes(const consensus::Membership& membership, const TailReports& reports,
                                      LogPosition end) {
  std::map<std::pair<bool, Index>, std::set<NodeId>> nodes_by_rank;
  for (const auto& entry : reports) {
    const TailReport& report = entry.second;
    if (report.history_end != end || report.has_failed_replay || report.is_damaged) continue;
    nodes_by_rank[{is_voter(membership, entry.first), report.own_checkpoint.position.index}].insert(
        entry.first);
  }
  return nodes_by_rank.empty() ? std::set<NodeId>() : nodes_by_rank.rbegin()->second;
}

// Returns the end of the most recent log. Each commit is in two sites, so damaged nodes do not count while
// all faults are in one, unless they know of a commit that the others lack.
LogPosition find_history_end(const ClusterConfig& config, const consensus::Membership& membership,
                             const TailReports& reports) {
  std::set<std::string> faulty_sites;
  for (const consensus::Member& member : membership.members) {
    if (!member.is_voter()) continue;
    const TailReport& report = reports.at(member.id);
    if (report.is_damaged || report.is_unknown || report.has_lost_data)
      faulty_sites.insert(member.config.site);
  }
  LogPosition end;
  LogPosition intact_end;
  Index commit_index;
  for (const auto& [id, report] : reports) {
    if (consensus::is_more_recent(report.history_end, end)) end = report.history_end;
    if (!report.is_damaged && consensus::is_more_recent(report.history_end, intact_end))
      intact_end = report.history_end;
    commit_index = std::max({commit_index, report.own_checkpoint.position.index,
                             report.is_tail_committed ? report.tail_start->index : Index()});
  }
  return !config.allow_single_site && faulty_sites.size() <= 1 && intact_end.index >= commit_index
             ? intact_end
             : end;
}

[[noreturn]] void refuse_damaged_history(Index end_index) {
  std::this_thread::sleep_for(kExitDelay);
  throw ConfigError(
      fmt::format("every node that has the earlier release's log up to index {} is damaged. {}. "
                  "If a node cannot catch up under the earlier release, move its data directory away",
                  end_index, kRemedy));
}

class DirectoryUpgrade {
 public:
  DirectoryUpgrade(const ClusterConfig& config, const NodeConfig& self, const DataDirectory& directory,
                   storage::Log& log, CheckpointMetadata checkpoint)
      : config_(config),
        self_(self),
        directory_(directory),
        log_(log),
        checkpoint_(std::move(checkpoint)),
        has_lost_data_(is_disk_suspect(directory)),
        logged_membership_(find_last_membership(log, checkpoint_.position.index)),
        has_damaged_records_(has_peers() && has_damaged_records(directory.get_state_path())),
        is_damaged_(has_damaged_records_ || (has_peers() && has_damaged_pages(directory.get_state_path()))),
        page_reader_(directory.get_state_path()),
        host_(config, self, [this](NodeId, std::string_view request) { return answer_request(request); }) {}

  // Returns nullopt if it must wait for other nodes.
  std::optional<UpgradeResult> try_upgrade() {
    TailReports reports = collect_reports(checkpoint_);
    const auto [source_id, latest] = find_latest_checkpoint(reports);
    const bool is_source_upgraded = !is_from_earlier_release(latest) && latest.position != LogPosition();
    const bool is_source_partial = reports.at(source_id).is_damaged;
    const bool has_only_damaged_sources = !is_source_upgraded && are_all_nodes_damaged(reports);
    if (is_source_upgraded) check_history_not_forked(source_id, latest.position);
    // The first node to upgrade has allowed for disk faults.
    const auto may_have_committed =
        is_source_upgraded ? may_tail_have_committed : may_disk_faults_hide_commit;
    if (!may_have_committed(get_membership(checkpoint_), reports)) return upgrade_in_place(reports);

    const consensus::Membership membership = get_membership(latest);
    reports = collect_reports(latest);
    // A node that has connected in between may have a later checkpoint, even of another history.
    if (find_latest_checkpoint(reports).first != source_id) return std::nullopt;
    if (!may_have_committed(membership, reports)) {
      if (latest.position == checkpoint_.position) return upgrade_in_place(reports);
      if (has_only_damaged_sources) refuse_damaged_history(latest.position.index);
      // A fold from this older checkpoint could give other definitions than the source has.
      if (!is_source_upgraded || !receive_snapshot(source_id, latest, is_source_partial)) return std::nullopt;
      truncate_tail(latest);
      return install_incoming_state();
    }
    if (is_source_upgraded && has_earlier_release_committed_tail(membership, reports))
      refuse_second_attempt(source_id, latest.position);
    if (is_source_upgraded || !have_all_voters_reported(membership, reports)) return std::nullopt;
    return commit_most_recent_log(membership, reports);
  }

 private:
  bool has_peers() const { return config_.nodes.size() > 1; }

  bool have_all_nodes_reported(const TailReports& reports) const {
    return std::ranges::all_of(config_.nodes,
                               [&](const NodeConfig& node) { return reports.contains(make_node_id(node)); });
  }

  // Nodes without data do not count. An absent non-voter may have the only intact copy of a page.
  bool are_all_nodes_damaged(const TailReports& reports) const {
    return have_all_nodes_reported(reports) &&
           have_all_voters_reported(get_membership(checkpoint_), reports) &&
           std::ranges::all_of(
               reports, [](const auto& entry) { return entry.second.is_damaged || !has_data(entry.second); });
  }

  // A fold includes uncommitted batches. If the other nodes then return to the earlier release, they may
  // commit others in their place. Every later term's log would have `position` if that had committed.
  void check_history_not_forked(NodeId upgraded_id, LogPosition position) const {
    if (log_.get_end().term <= position.term || position.index < checkpoint_.position.index ||
        position == checkpoint_.position || has_position(log_, position))
      return;
    refuse_second_attempt(upgraded_id, position);
  }

  [[noreturn]] void refuse_second_attempt(NodeId upgraded_id, LogPosition position) const {
    std::this_thread::sleep_for(kExitDelay);
    const auto has_id = [&](const NodeConfig& node) { return make_node_id(node) == upgraded_id; };
    throw ConfigError(fmt::format(
        "node {} was upgraded at index {} of term {}, but the cluster has since run the earlier release "
        "without it. Nothing was changed. Move away the data directories of the nodes that were upgraded "
        "first, and start this release on all nodes again",
        std::ranges::find_if(config_.nodes, has_id)->name, position.index, position.term));
  }

  // Requires that the checkpoint holds all commits.
  std::optional<UpgradeResult> upgrade_in_place(const TailReports& reports) {
    truncate_tail(checkpoint_);
    if (is_damaged_) {
      if (!try_replace_damaged_state(reports) && !try_repair_state(reports)) return std::nullopt;
      return install_incoming_state();
    }
    try {
      upgrade_state(directory_.get_state_path(), /*tolerates_damage=*/!has_peers());
      return UpgradeResult::kReady;
    } catch (const CorruptionError& error) {
      if (!has_peers()) throw;
      storage::report_damage(error);
      is_damaged_ = has_failed_replay_ = true;
      return std::nullopt;
    }
  }

  // Whether the checkpoint of `report` holds every command of this node's.
  bool has_own_commands(const TailReport& report) const {
    const LogPosition position = report.own_checkpoint.position;
    if (position.index >= checkpoint_.position.index) return true;
    const TailReport own_report = make_report(report.own_checkpoint);
    return has_data(report) && !own_report.is_unknown && has_position(log_, position) &&
           !own_report.tail_start;
  }

  // Returns whether the incoming path holds the snapshot of an upgraded peer.
  bool try_replace_damaged_state(TailReports reports) {
    for (auto& [id, report] : reports) report.is_damaged |= damaged_source_ids_.contains(id);
    const bool accepts_damage = are_all_nodes_damaged(reports);
    for (const bool is_damaged : {false, true}) {
      for (const auto& [id, report] : reports) {
        if (report.is_damaged == is_damaged && (accepts_damage || !is_damaged) &&
            !is_from_earlier_release(report.own_checkpoint) && has_own_commands(report) &&
            receive_snapshot(id, report.own_checkpoint, is_damaged))
          return true;
      }
    }
    return false;
  }

  // If all nodes are damaged, one of them combines the intact pages of all and migrates the result, and the
  // others receive its snapshot. Returns whether that is this node, and the incoming path holds that state.
  bool try_repair_state(const TailReports& reports) {
    if (!are_all_nodes_damaged(reports)) return false;
    std::vector<NodeId> ids;
    for (const auto& [id, report] : reports) {
      if (!has_data(report)) continue;
      // A node that is behind refuses the upgrade.
      if (!has_own_commands(report) || !is_from_earlier_release(report.own_checkpoint)) return false;
      ids.push_back(id);
    }
    std::ranges::sort(ids, std::greater(), [&](NodeId id) {
      const TailReport& report = reports.at(id);
      return std::tuple(!report.has_failed_repair, !report.has_damaged_records,
                        report.own_checkpoint.position.index, id);
    });
    if (ids.front() != make_node_id(self_)) return false;
    if (has_damaged_records_ && try_fold_whole_log()) return true;
    spdlog::warn("all voters are damaged; combining the intact pages of {} nodes", ids.size());
    try {
      upgrade_repaired_state(directory_, host_, std::span(ids).subspan(1));
      return true;
    } catch (const TransferError& error) {
      spdlog::warn("cannot combine the pages: {}", error.what());
    } catch (const CorruptionError& error) {  // As for a damaged schema. The next node takes over.
      if (has_failed_repair_.exchange(true)) throw;
      spdlog::warn("cannot combine the pages on this node: {}", error.what());
    }
    std::filesystem::remove_all(directory_.get_incoming_path());
    return false;
  }

  // Rebuilds the checkpoint from an empty state, which takes an untrimmed log and exact digests. Returns
  // whether the incoming path holds that state.
  bool try_fold_whole_log() {
    if (log_.get_start().index != Index() || !has_position(log_, checkpoint_.position)) return false;
    spdlog::warn("all voters have damaged records; executing the log from its start to index {}",
                 checkpoint_.position.index);
    // No digest covers the migration that an earlier upgrade ran.
    const auto precedes_upgrade = [&](const Batch& batch) {
      return batch.kind == BatchKind::kCommands &&
             static_cast<uint8_t>(batch.payload->at(0)) < checkpoint_.semantics.version;
    };
    const auto read_batches = [&](Index index) {
      std::vector<Batch> batches = make_batch_reader(log_)(index);
      if (std::ranges::any_of(batches, precedes_upgrade))
        throw ReplayError("the log begins before an earlier upgrade");
      return batches;
    };
    try {
      fold_log(directory_, read_batches, checkpoint_.position.index, /*accepts_new_translations=*/false,
               /*starts_empty=*/true);
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
      return false;
    }
  }

  UpgradeResult install_incoming_state() {
    directory_.complete_incoming_snapshot();
    return UpgradeResult::kRestartRequired;
  }

  // The most recent log of all holds every commit, and any master could commit the rest of it. The nodes of
  // select_folding_nodes execute it, and the others wait for their snapshot.
  std::optional<UpgradeResult> commit_most_recent_log(const consensus::Membership& checkpoint_membership,
                                                      const TailReports& reports) {
    const LogPosition end = find_history_end(config_, checkpoint_membership, reports);
    // Voters that this log has added may have committed more without it.
    for (const auto& [id, report] : reports) {
      if (report.history_end != end || !report.logged_membership) continue;
      consensus::Membership membership = *report.logged_membership;
      consensus::readdress_sole_voter(membership, self_);
      if (!have_all_voters_reported(membership, reports)) return std::nullopt;
    }
    if (end == checkpoint_.position) return upgrade_in_place(reports);
    const std::set<NodeId> folding_nodes = select_folding_nodes(checkpoint_membership, reports, end);
    const bool is_node_absent = !have_all_nodes_reported(reports);
    if (folding_nodes.contains(make_node_id(self_)) && try_fold(end, is_node_absent))
      return install_incoming_state();
    if (!folding_nodes.empty()) return std::nullopt;
    if (std::ranges::all_of(reports, [&](const auto& entry) {
          return entry.second.is_damaged || entry.second.history_end != end;
        })) {
      if (is_node_absent) return std::nullopt;
      refuse_damaged_history(end.index);
    }
    if (reports.size() > 1) std::this_thread::sleep_for(kExitDelay);
    throw ConfigError(
        fmt::format("this release cannot reproduce the earlier release's log up to index {}. {}{}", end.index,
                    kRemedy, suggest_upgrade_program(checkpoint_.semantics)));
  }

  // Returns whether the incoming path holds the state of `position`.
  //
  // An absent non-voter may have the log's definitions in its checkpoint, where they keep their text. So a
  // replay that changes such a text must wait for it.
  bool try_fold(LogPosition position, bool is_node_absent) {
    if (is_node_absent && needs_all_nodes_) return false;
    if (has_failed_replay_ || !has_position(log_, checkpoint_.position) || !has_position(log_, position))
      return false;
    spdlog::warn("executing the earlier release's log from index {} to {}, on a copy of the state",
                 checkpoint_.position.index + 1, position.index);
    try {
      fold_log(directory_, make_batch_reader(log_), position.index,
               /*accepts_new_translations=*/!is_node_absent);
      if (has_peers()) discard_damaged_fold();
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
      needs_all_nodes_ = true;
      is_damaged_ = storage::has_damage() || dynamic_cast<const CorruptionError*>(&error) != nullptr;
      has_failed_replay_ = is_damaged_ || !is_node_absent;
      return false;
    }
  }

  // Throws CorruptionError if the migration has skipped a damaged table.
  void discard_damaged_fold() const {
    if (!storage::has_damage()) return;
    std::filesystem::remove_all(directory_.get_incoming_path());
    throw CorruptionError("a damaged page prevents the upgrade of its table");
  }

  consensus::Membership get_membership(const CheckpointMetadata& checkpoint) const {
    auto record = find_membership_record(checkpoint);
    if (!record) return consensus::make_membership(config_.nodes);
    consensus::readdress_sole_voter(record->membership, self_);
    return record->membership;
  }

  TailReport make_report(const CheckpointMetadata& checkpoint) const {
    return find_tail(log_, checkpoint,
                     {.own_checkpoint = checkpoint_,
                      .has_lost_data = has_lost_data_,
                      .has_failed_replay = has_failed_replay_,
                      .logged_membership = logged_membership_,
                      .is_damaged = is_damaged_,
                      .has_damaged_records = has_damaged_records_,
                      .has_failed_repair = has_failed_repair_});
  }

  // Only a damaged node serves its pages: an intact one may be migrating them.
  std::string answer_request(std::string_view encoded_request) const {
    const std::string refusal = encode(std::optional<bool>());
    return std::visit(
        Overloaded{[&](const protocol::FindTail& body) {
                     return encode(std::optional(make_report(body.checkpoint)));
                   },
                   [&](const protocol::Open&) {
                     return is_damaged_ ? encode(std::optional(StoredPageReader::kCopyId)) : refusal;
                   },
                   [&](const protocol::ReadPages& body) {
                     if (!is_damaged_) return std::string(refusal);
                     return encode(std::optional(
                         protocol::ReadPages::Reply{.chunk = page_reader_.read_chunk(body.sequence_number)}));
                   },
                   [&](const auto&) { return std::string(refusal); }},
        decode<protocol::Request>(encoded_request).body);
  }

  bool is_other_cluster(const CheckpointMetadata& checkpoint) const {
    const auto record = find_membership_record(checkpoint);
    const auto state = directory_.read_consensus_state();
    return record && state && record->cluster_id != state->cluster_id &&
           !consensus::can_become(record->cluster_id, state->cluster_id) &&
           !consensus::can_become(state->cluster_id, record->cluster_id);
  }

  TailReports collect_reports(const CheckpointMetadata& checkpoint) {
    std::map<NodeId, std::future<std::optional<TailReport>>> replies;
    for (const NodeConfig& node : config_.nodes) {
      replies[make_node_id(node)] = std::async(std::launch::async, [&] {
        return node.name == self_.name
                   ? make_report(checkpoint)
                   : host_.try_call(make_node_id(node), protocol::FindTail{checkpoint}, kReplyTimeout);
      });
    }
    TailReports reports;
    for (auto& [id, reply] : replies) {
      std::optional<TailReport> report = reply.get();
      if (report && (id == make_node_id(self_) || !is_other_cluster(report->own_checkpoint)))
        reports.emplace(id, std::move(*report));
    }
    add_removed_voters(get_membership(checkpoint), reports);
    return reports;
  }

  // A voter that the most recent log has removed, and that has left the cluster file, can never report. It
  // counts as one that has started on an empty directory.
  void add_removed_voters(const consensus::Membership& membership, TailReports& reports) const {
    const auto is_older = [](const auto& left, const auto& right) {
      return consensus::is_more_recent(right.second.history_end, left.second.history_end);
    };
    const TailReport& latest = std::ranges::max_element(reports, is_older)->second;
    consensus::Membership latest_membership =
        latest.logged_membership.value_or(get_membership(latest.own_checkpoint));
    consensus::readdress_sole_voter(latest_membership, self_);
    for (const consensus::Member& member : membership.members) {
      if (member.is_voter() && !is_voter(latest_membership, member.id) &&
          std::ranges::count(config_.nodes, member.config.name, &NodeConfig::name) == 0)
        reports.emplace(member.id, TailReport{.has_lost_data = true, .is_unknown = true});
    }
  }

  // Requires that the tail after `checkpoint` has not committed.
  void truncate_tail(const CheckpointMetadata& checkpoint) {
    if (const auto tail_start = make_report(checkpoint).tail_start) {
      spdlog::warn("dropping the indexes {} to {} of the log, which never committed", tail_start->index,
                   log_.get_end().index);
      // Undetectably rolled-back disks in several sites would have denied a tail that they had voted for.
      directory_.keep_log_tail(log_, tail_start->index - 1);
      log_.truncate_after(tail_start->index - 1);
    }
  }

  // With `accepts_damage`, this node's own state goes into quarantine.
  bool receive_snapshot(NodeId source_id, const CheckpointMetadata& checkpoint, bool accepts_damage) {
    spdlog::warn(
        "the checkpoint at index {} is damaged or lacks commits of an earlier release; receiving a snapshot",
        checkpoint_.position.index);
    try {
      // A node that can use its own records keeps them, since their damaged blocks differ from the source's.
      SnapshotClient client = host_.make_snapshot_client(
          source_id, {.accepts_damaged_pages = accepts_damage,
                      .accepts_damaged_records = accepts_damage && has_failed_replay_});
      SnapshotReceiver(client, directory_.get_file_system(), directory_.get_incoming_path(),
                       checkpoint.position.index)
          .receive_snapshot();
      client.close_session();
      if (accepts_damage) directory_.mark_incoming_snapshot_partial();
    } catch (const DamagedSourceError& error) {
      spdlog::warn("the snapshot is interrupted: {}", error.what());
      damaged_source_ids_.insert(source_id);
      return try_fold_source_log(source_id, checkpoint.position.index);
    } catch (const TransferError& error) {
      spdlog::warn("the snapshot is interrupted: {}", error.what());
      return false;
    }
    return true;
  }

  // Reaches the state of a damaged source from this node's own checkpoint, which takes exact digests. Returns
  // whether the incoming path holds that state.
  bool try_fold_source_log(NodeId source_id, Index last_index) {
    if (has_failed_replay_) return false;
    spdlog::warn("executing the source's log from index {} to {}", checkpoint_.position.index + 1,
                 last_index);
    SnapshotClient client = host_.make_snapshot_client(source_id);
    const auto read_batches = [&](Index index) {
      return client.call_source(protocol::ReadLog{index}).batches;
    };
    try {
      fold_log(directory_, read_batches, last_index, /*accepts_new_translations=*/false);
      discard_damaged_fold();
      return true;
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
      has_failed_replay_ = dynamic_cast<const TransferError*>(&error) == nullptr;
      return false;
    }
  }

  const ClusterConfig& config_;
  const NodeConfig& self_;
  const DataDirectory& directory_;
  storage::Log& log_;
  const CheckpointMetadata checkpoint_;
  const bool has_lost_data_;
  const std::optional<consensus::Membership> logged_membership_;
  std::atomic<bool> has_failed_replay_ = false;
  std::atomic<bool> has_failed_repair_ = false;
  const bool has_damaged_records_;
  std::atomic<bool> is_damaged_;
  const StoredPageReader page_reader_;
  std::set<NodeId> damaged_source_ids_;
  bool needs_all_nodes_ = false;
  RpcHost host_;
};

}  // namespace

UpgradeResult upgrade_directory(const ClusterConfig& config, const NodeConfig& self,
                                const DataDirectory& directory) {
  sql::set_default_temporary_directory(directory.get_state_path());
  const CheckpointMetadata checkpoint = read_checkpoint_metadata(directory.get_state_path());
  std::optional<storage::Log> log;
  if (is_from_earlier_release(checkpoint) && !std::filesystem::is_empty(directory.get_state_path()))
    log.emplace(directory.get_file_system(), directory.get_log_path());
  if (!log || (log->get_end() == LogPosition() && checkpoint.position == LogPosition())) {
    record_library_change(directory.get_state_path());
    upgrade_state(directory.get_state_path());
    return UpgradeResult::kReady;
  }

  if (checkpoint.semantics.version < kFirstProgramVersion)
    UpgradeProgram::check_first_installed(directory.get_state_path().string());
  DirectoryUpgrade upgrade(config, self, directory, *log, checkpoint);
  for (TimePoint report_at = Clock::now();;) {
    std::this_thread::sleep_for(kPollInterval);  // The first also lets the links connect.
    if (const auto result = upgrade.try_upgrade()) return *result;
    if (Clock::now() < report_at) continue;
    report_at = Clock::now() + kWaitReportInterval;
    spdlog::warn(
        "the data is from an earlier release; waiting for the other nodes to start this release, "
        "to learn which checkpoint holds all commits. Every peer_address must be the one that its node "
        "joined "
        "with. If they cannot start: {}",
        kRemedy);
  }
}

}  // namespace quorate::node
