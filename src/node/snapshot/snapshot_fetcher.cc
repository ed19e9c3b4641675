#include "node/snapshot/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "node/snapshot/page_correction.h"
#include "node/snapshot/state_delta.h"
#include "node/upgrade/earlier_log.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
using consensus::Core;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// Also follows the node's start, so that it knows all sources.
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kPreviousSourceTimeout = std::chrono::seconds(10);
// A transfer that has less does not wait for its source to return.
constexpr uint64_t kMinAwaitedTransferBytes = 64 * kMiB;
// A larger one waits for a lost source about as long as it would take another to send that much.
constexpr uint64_t kResentBytesPerSecond = 200 * kMiB;
constexpr Duration kMaxLostSourceTimeout = std::chrono::minutes(5);
constexpr Duration kRetentionInterval = std::chrono::seconds(5);
constexpr Duration kRestartTurnTimeout = std::chrono::seconds(60);
constexpr Duration kSpaceReportInterval = std::chrono::seconds(60);
constexpr Duration kRepairCheckpointInterval = std::chrono::seconds(60);
// A node that diverges again this soon after a correction may have many wrong pages.
constexpr Duration kMinCorrectionInterval = std::chrono::seconds(60);
// A repair from a damaged source may be a full copy, so the delay doubles after each failure, up to 18 hours.
constexpr size_t kMaxRepairDelayExponent = 16;
// The replay that goes on during an optional transfer grows the node's own files by up to the same size.
constexpr uint64_t kMinFreeBytesPerSnapshotByte = 3;
// A node that has just started may not know its peers at the first search.
constexpr int kMaxFailedSearchCount = 2;

// Whether known damage may be why this node has refused an entry.
bool has_failed_on_damage() {
  const storage::Damage damage = storage::get_damage();
  return damage.has_failed_page_read || damage.has_damaged_records;
}

// Whether only pages are damaged, and the received snapshot has them as free. A checkpoint then suffices.
bool is_all_damage_freed(const DataDirectory& directory, storage::LayoutId layout_id) {
  storage::Damage damage = storage::get_damage();
  if (damage.has_damaged_records || damage.has_bad_sector || !damage.differing_pages.is_empty()) return false;
  const fs::path path = directory.get_incoming_path();
  const auto manifest = storage::read_manifest(
      directory.get_file_system(),
      path / (is_state_delta(path) ? kPageDeltaDirectoryName : execution::kPagesDirectoryName));
  // With another layout, the page numbers mean other pages.
  if (manifest.value().metadata.layout_id != layout_id) return false;
  damage.unrepaired_pages.erase(storage::PageSet::deserialize(manifest->free_pages));
  return damage.unrepaired_pages.is_empty();
}

std::string_view get_fetch_reason(const consensus::FetchSnapshot& request) {
  if (!request.has_diverged) return "no log reaches back to this node's";
  if (has_received_earlier_command) return "the log begins with the commands of an earlier release";
  return has_failed_on_damage() ? "this node's data is damaged" : "this node's data has diverged";
}

}  // namespace

SnapshotFetcher::SnapshotFetcher(RpcEndpoint& rpc, const DataDirectory& directory, execution::Engine& engine,
                                 PeerLister list_peers, DriverVisitor visit_driver,
                                 std::function<void()> restart_process, NodeId self_id,
                                 Duration layout_copy_delay)
    : rpc_(rpc),
      directory_(directory),
      engine_(engine),
      visit_driver_(std::move(visit_driver)),
      restart_process_(std::move(restart_process)),
      self_id_(self_id),
      layout_copy_delay_(layout_copy_delay),
      transfer_parts_{rpc, directory, engine.get_replica(), space_, std::move(list_peers)},
      thread_(start_thread("snapshot", [this] {
        while (wakeup_.wait(kPollInterval)) {
          if (const auto request = get_requirement()) return fetch_required_snapshot(*request);
          restart_if_refusal_is_repaired();
          if (storage::has_damage()) {
            repair_damage();
          } else if (std::exchange(failed_search_count_, 0) >= kMaxFailedSearchCount) {
            storage::set_is_repair_possible(true);  // A peer has supplied the pages after all.
          } else if (Clock::now() >= next_layout_check_at_) {
            copy_master_layout();
            next_layout_check_at_ = Clock::now() + layout_copy_delay_;
          } else {
            consider_optional_snapshot();
          }
        }
      })) {}

SnapshotFetcher::~SnapshotFetcher() {
  wakeup_.close();
}

template <typename Function>
auto SnapshotFetcher::query_core(Function function) {
  std::invoke_result_t<Function, const Core&> result{};
  visit_driver_([&](ConsensusDriver& driver) { result = std::invoke(function, driver.get_core()); });
  return result;
}

void SnapshotFetcher::require_snapshot(const consensus::FetchSnapshot& request) {
  const std::lock_guard lock(mutex_);
  requirement_ = request;
  wakeup_.notify();
}

std::optional<consensus::FetchSnapshot> SnapshotFetcher::get_requirement() {
  const std::lock_guard lock(mutex_);
  return requirement_;
}

void SnapshotFetcher::fetch_required_snapshot(const consensus::FetchSnapshot& request) {
  std::this_thread::sleep_until(started_at_ + kRetryDelay);
  if (request.has_diverged && !has_failed_on_damage()) {
    record_wrong_data();
    restart_if_divergence_is_corrected();
  }
  spdlog::warn("fetching a snapshot at or above index {}, because {}", request.min_index,
               get_fetch_reason(request));
  const TimePoint switch_time = Clock::now() + kPreviousSourceTimeout;
  TimePoint source_used_at = Clock::now();
  SnapshotTransfer::Options options{.min_index = request.min_index,
                                    .is_stalled = true,
                                    .may_have_diverged = request.has_diverged && !has_failed_on_damage()};
  for (bool has_lost_source = false;;
       std::this_thread::sleep_for(has_lost_source ? Duration() : kRetryDelay)) {
    const bool is_overdue = Clock::now() >= switch_time;
    const Duration resend_time = std::chrono::seconds(measure_received_bytes() / kResentBytesPerSecond);
    const bool can_switch =
        !has_much_to_resume() ||
        (is_overdue && Clock::now() >= source_used_at + std::min(resend_time, kMaxLostSourceTimeout));
    const Sources sources =
        choose_source(request.min_index, can_switch) ? find_sources(request.min_index) : Sources();
    options.accepts_loss = false;
    if (sources.intact) try_transfer(*sources.intact, CopyKinds::kAny, options);
    if (sources.intact) source_used_at = Clock::now();
    has_lost_source = sources.intact && !is_reachable(*sources.intact);
    restart_if_refusal_is_repaired();
    for (const NodeId source : sources.damaged) try_transfer(source, CopyKinds::kDelta, options);
    if (!is_overdue || sources.damaged.empty()) continue;
    restart_if_refusal_is_repaired();
    // This node cannot go on without a snapshot, and a page that no node has should cost only its own rows.
    options.accepts_loss = true;
    const bool have_all_refused =
        std::ranges::all_of(sources.damaged, [this](NodeId id) { return refusing_source_ids_.contains(id); });
    try_transfer(sources.damaged[damaged_attempt_count_++ % sources.damaged.size()],
                 have_all_refused ? CopyKinds::kFullWithDamagedRecords : CopyKinds::kFull, options);
  }
}

// A refusal is final for this run. The next one executes the entry again, with the pages that it has lacked.
void SnapshotFetcher::restart_if_refusal_is_repaired() {
  if (!storage::get_damage().has_repaired_failed_page) return;
  bool is_refusing = false;
  visit_driver_([&](ConsensusDriver&) { is_refusing = engine_.is_refusing(); });
  if (!is_refusing) return;
  spdlog::warn("restarting to execute the log again, since its damaged pages are repaired");
  restart_process_();
}

// A delta would have to compare all pages, and copy all records.
void SnapshotFetcher::restart_if_divergence_is_corrected() {
  if (directory_.is_unconfirmed_copy() && Clock::now() < started_at_ + kMinCorrectionInterval) return;
  if (!correct_pages(transfer_parts_, storage::get_damage().suspect_pages, /*needs_all=*/false)) return;
  storage::count_damage();
  spdlog::error(
      "this node's data has diverged; restarting to execute the log again with the corrected pages");
  restart_process_();
}

// A restart forgets all damage, so a delta follows instead if any remains.
void SnapshotFetcher::restart_if_differences_are_corrected() {
  const storage::Damage damage = storage::get_damage();
  if (damage.differing_pages.is_empty() || damage.has_damaged_records ||
      !damage.unrepaired_pages.is_empty() ||
      !correct_pages(transfer_parts_, damage.differing_pages, /*needs_all=*/true))
    return;
  const RestartTurn turn =
      wait_for_repair_turn(engine_.get_replica().get_checkpointer().get_checkpoint_index());
  record_wrong_data();
  spdlog::warn("restarting to use the corrected pages");
  restart_process_();
}

// An unchecked copy has given no backup.
void SnapshotFetcher::record_wrong_data() {
  if (!storage::is_awaiting_copy_check())
    directory_.record_wrong_data(engine_.get_replica().get_commit_index());
}

// A stalled node has no vote to lose.
RestartTurn SnapshotFetcher::wait_for_repair_turn(Index needed_log_index) {
  const auto list_voters = [this](const Core& core) {
    std::vector<RestartTurn::Voter> voters;
    if (!core.get_membership().has_voter(self_id_) || engine_.is_refusing()) return voters;
    for (const consensus::Member& member : core.get_membership().members) {
      if (member.is_voter() && member.id != self_id_)
        voters.push_back({member.id, core.get_round_trip(member.id).has_value()});
    }
    return voters;
  };
  return {rpc_, self_id_, [&] {
            retain_peer_logs(needed_log_index);
            return get_requirement() ? std::vector<RestartTurn::Voter>() : query_core(list_voters);
          }};
}

// A page that the peers have freed or overwritten is mostly one that this node's next checkpoint changes too.
void SnapshotFetcher::forget_overwritten_pages() {
  const storage::PageSet pages = storage::get_damage().unrepaired_pages;
  if (pages.is_empty()) return;
  execution::Replica& replica = engine_.get_replica();
  wait_for_checkpoint(replica, replica.get_applied_index());
  storage::end_page_repair(pages, storage::find_damaged_pages(replica.get_pages().get_file(), pages));
  next_repair_checkpoint_at_ = Clock::now() + kRepairCheckpointInterval;
}

// The node keeps its damaged state, and serves from it, until all that it lacks has arrived intact.
void SnapshotFetcher::repair_damage() {
  if (Clock::now() >= next_repair_checkpoint_at_) forget_overwritten_pages();
  const Index min_index = query_core(&Core::get_commit_index);
  std::this_thread::sleep_for(kRetryDelay);
  if (!storage::has_damage() || get_requirement()) return;
  restart_if_differences_are_corrected();
  const Sources sources = find_sources(min_index);
  // A source that was damaged before may only have freed the page.
  if (!std::exchange(had_intact_source_, sources.intact.has_value()) && sources.intact)
    forget_overwritten_pages();
  if (!storage::has_damage()) return;
  if (sources.intact) {
    const auto on_started = [&] {
      failed_search_count_ = 0;
      storage::set_is_repair_possible(true);
      spdlog::warn("fetching a snapshot at or above index {}, because this node's data is damaged",
                   min_index);
    };
    if (try_transfer(*sources.intact, CopyKinds::kAny, {.min_index = min_index, .on_started = on_started}) ==
        Failure::kNoSpace)
      report_failed_repair("this node cannot store an intact copy");
    return;
  }
  report_failed_repair("no reachable node has an intact copy");
  if (failed_search_count_ <= kMaxFailedSearchCount || sources.damaged.empty() ||
      (sources.damaged.size() <= damaged_source_count_ && Clock::now() < next_damaged_attempt_at_))
    return;
  // The node goes on voting meanwhile, since all others may be doing the same.
  try_transfer(sources.damaged[damaged_attempt_count_++ % sources.damaged.size()], CopyKinds::kAny,
               {.min_index = min_index});
  damaged_source_count_ = sources.damaged.size();
  next_damaged_attempt_at_ =
      Clock::now() + kRetryDelay * (1 << std::min(damaged_attempt_count_, kMaxRepairDelayExponent));
}

void SnapshotFetcher::report_failed_repair(std::string_view reason) {
  if (++failed_search_count_ != kMaxFailedSearchCount) return;
  storage::set_is_repair_possible(false);
  spdlog::error("{}; statements that need the damaged data fail", reason);
}

// Does not return if the transfer succeeds.
SnapshotFetcher::Failure SnapshotFetcher::try_transfer(NodeId source, CopyKinds kinds,
                                                       SnapshotTransfer::Options options) {
  const bool is_stalled = options.is_stalled;
  bool has_started = false;
  options.on_started = [&has_started, on_started = std::move(options.on_started)] {
    has_started = true;
    on_started();
  };
  const auto check_progress = [&](uint64_t) {
    if (!has_started) return;
    space_.check_free_space();
    if (!is_stalled && (get_requirement() || !storage::has_damage()))
      throw TransferError("the damage is repaired, or has stalled this node");
  };
  SnapshotClient client(rpc_, source,
                        {.on_progress = check_progress,
                         .accepts_damaged_pages = true,
                         .accepts_damaged_records = kinds == CopyKinds::kFullWithDamagedRecords,
                         .on_log_needed = std::bind_front(&SnapshotFetcher::retain_peer_logs, this),
                         .on_wait = [&] { check_source(source); }});
  try {
    // The source's last checkpoint may be older than the master's, up to which that trims its log.
    const snapshot_protocol::SourceState state = client.call_source(snapshot_protocol::Describe{});
    if (state.is_current) options.min_index = std::max(options.min_index, state.commit_index);
    SnapshotTransfer transfer(transfer_parts_, client, std::move(options));
    std::optional<storage::CheckpointMetadata> snapshot;
    if (kinds == CopyKinds::kAny || kinds == CopyKinds::kDelta) snapshot = transfer.receive_delta();
    if (!snapshot && kinds != CopyKinds::kDelta) snapshot = transfer.receive_full_copy();
    if (!snapshot) return Failure::kOther;
    if (!is_stalled && is_all_damage_freed(directory_, engine_.get_replica().get_layout_id())) {
      client.close_session();
      discard_transfer();
      next_repair_checkpoint_at_ = Clock::now();
      return Failure::kOther;
    }
    if (!is_stalled) check_log_reaches(snapshot->position.index);
    const RestartTurn turn = wait_for_repair_turn(snapshot->position.index);
    if (!is_stalled) {
      if (!storage::has_damage()) throw TransferError("the damage is repaired");
      check_log_reaches(snapshot->position.index);
      storage::set_is_repair_possible(true);  // Ends the trimming of the log.
    }
    if (!storage::get_damage().differing_pages.is_empty()) record_wrong_data();
    install_snapshot(client, *snapshot);
  } catch (const NoSpaceError& error) {
    report_missing_space(error.required_bytes);
    return Failure::kNoSpace;
  } catch (const DamagedSourceError& error) {
    spdlog::warn("snapshot transfer broke off: {}", error.what());
    if (kinds == CopyKinds::kFull) refusing_source_ids_.insert(source);
    if (is_stalled) return Failure::kOther;
    client.close_session();
    discard_transfer();
  } catch (const TransferError& error) {
    spdlog::warn("snapshot transfer broke off: {}", error.what());
  } catch (const CorruptionError& error) {
    spdlog::warn("restarting the snapshot transfer: {}", error.what());
    discard_transfer();
  }
  return Failure::kOther;
}

bool SnapshotFetcher::is_reachable(NodeId id) {
  return query_core([&](const Core& core) { return core.get_round_trip(id).has_value(); });
}

uint64_t SnapshotFetcher::measure_received_bytes() const {
  uint64_t byte_count = 0;
  std::error_code error;  // There may be no transfer.
  for (const auto& entry : fs::recursive_directory_iterator(directory_.get_incoming_path(), error))
    byte_count += entry.is_regular_file() ? entry.file_size() : 0;
  return byte_count;
}

bool SnapshotFetcher::has_much_to_resume() const {
  return measure_received_bytes() >= kMinAwaitedTransferBytes;
}

// All writes may be waiting for this node, so another source is better than the timeout of a reply.
void SnapshotFetcher::check_source(NodeId source) {
  if (!is_reachable(source) && !has_much_to_resume()) throw TransferError("the source is unreachable");
}

void SnapshotFetcher::report_missing_space(uint64_t required_bytes) {
  discard_transfer();
  if (Clock::now() < next_space_report_at_) return;
  next_space_report_at_ = Clock::now() + kSpaceReportInterval;
  spdlog::error(
      "the disk of {} needs {} MiB of free space for a snapshot, but has {} MiB; this node keeps its data, "
      "and fetches the snapshot once you add space",
      directory_.get_state_path().string(), required_bytes / kMiB + 1, space_.measure_usable_bytes() / kMiB);
}

// After the restart this node needs the log from `index` on, from whichever node is master then.
void SnapshotFetcher::retain_peer_logs(Index index) {
  if (Clock::now() < next_retention_at_) return;
  next_retention_at_ = Clock::now() + kRetentionInterval;
  SnapshotClient(rpc_, RpcEndpoint::kSelf, {}).send_request(snapshot_protocol::RetainLog{index});
  for (const consensus::Member& member :
       query_core([](const Core& core) { return core.get_membership(); }).members) {
    if (query_core([&](const Core& core) { return core.get_round_trip(member.id); }))
      SnapshotClient(rpc_, member.id, {}).send_request(snapshot_protocol::RetainLog{index});
  }
}

// Only the same source can resume a transfer, also one of an earlier run.
std::optional<NodeId> SnapshotFetcher::choose_source(Index min_index, bool can_switch) {
  const std::optional<NodeId> previous = read_previous_source(directory_);
  const auto source = query_core(
      [&](const Core& core) { return core.get_snapshot_source(min_index, previous.value_or(NodeId())); });
  return !previous || can_switch || source == previous ? source : std::nullopt;
}

// Asks the best source first, and stops at one that knows of no damage in its own state.
SnapshotFetcher::Sources SnapshotFetcher::find_sources(Index min_index) {
  const std::optional<NodeId> best_source = choose_source(min_index, /*can_switch=*/true);
  if (!best_source) return {};
  const std::vector<NodeId> sources = query_core([&](const Core& core) {
    std::vector<NodeId> ids{*best_source};
    for (const consensus::Member& member : core.get_membership().members) {
      if (member.id != best_source && core.get_snapshot_source(min_index, member.id) == member.id)
        ids.push_back(member.id);
    }
    return ids;
  });
  std::vector<NodeId> damaged;
  for (const NodeId source : sources) {
    try {
      using enum snapshot_protocol::QueryDamage::Reply;
      const auto reply = SnapshotClient(rpc_, source, {.on_wait = [&] { check_source(source); }})
                             .call_source(snapshot_protocol::QueryDamage{});
      if (reply == kIntact) return {.intact = source};
      if (reply == kDamaged) damaged.push_back(source);
    } catch (const TransferError& error) {
      spdlog::warn("skipping a snapshot source: {}", error.what());
    }
  }
  return {.damaged = std::move(damaged)};
}

void SnapshotFetcher::check_log_reaches(Index index) {
  SnapshotClient self(rpc_, RpcEndpoint::kSelf, {});
  self.call_source(snapshot_protocol::RetainLog{index});
  if (self.call_source(snapshot_protocol::Describe{}).log_start_index > index)
    throw TransferError("this node's log no longer reaches back to the snapshot");
}

std::optional<MemberLayout> SnapshotFetcher::find_layout_source() {
  std::vector<MemberLayout> members = query_core([](const Core& core) {
    std::vector<MemberLayout> layouts;
    for (const consensus::Member& member : core.get_membership().members)
      layouts.push_back(
          {member.id, member.is_voter(), core.get_round_trip(member.id).value_or(Duration::max())});
    return layouts;
  });
  for (MemberLayout& member : members) {
    if (member.id != self_id_ && member.round_trip == Duration::max()) continue;
    try {
      member.state = SnapshotClient(rpc_, member.id == self_id_ ? RpcEndpoint::kSelf : member.id, {})
                         .call_source(snapshot_protocol::Describe{});
    } catch (const TransferError&) {
      continue;
    }
  }
  const MemberLayout* source = node::find_layout_source(self_id_, members);
  return source != nullptr ? std::optional(*source) : std::nullopt;
}

// The node serves and votes meanwhile. Does not return if it installs a snapshot.
void SnapshotFetcher::copy_master_layout() {
  const std::optional<MemberLayout> source = find_layout_source();
  if (!source) return;
  const auto check_progress = [this](uint64_t) {
    space_.check_free_space();
    if (get_requirement() || storage::has_damage()) throw TransferError("this node needs another snapshot");
  };
  SnapshotClient client(rpc_, source->id,
                        {.on_progress = check_progress,
                         .accepts_damaged_pages = true,
                         .on_log_needed = std::bind_front(&SnapshotFetcher::retain_peer_logs, this)});
  const auto on_started = [] {
    spdlog::info("fetching a snapshot, because this node's page layout differs from the master's");
  };
  storage::CheckpointMetadata snapshot;
  try {
    snapshot = SnapshotTransfer(transfer_parts_, client,
                                {.min_index = source->state->commit_index, .on_started = on_started})
                   .receive_full_copy();
    if (!wait_for_restart_turn(snapshot))
      throw TransferError("a voter is missing, or the master has changed");
    check_log_reaches(snapshot.position.index);
  } catch (const NoSpaceError& error) {
    return report_missing_space(error.required_bytes);
  } catch (const std::runtime_error& error) {  // Also a full disk, since the node's own state is unharmed.
    spdlog::warn("cannot copy the master's page layout: {}", error.what());
    client.close_session();
    return discard_transfer();
  }
  install_snapshot(client, snapshot);
}

// Returns whether this node may restart, and `snapshot` still has the master's layout.
bool SnapshotFetcher::wait_for_restart_turn(const storage::CheckpointMetadata& snapshot) {
  const TimePoint deadline = Clock::now() + kRestartTurnTimeout;
  for (; Clock::now() < deadline && !get_requirement(); std::this_thread::sleep_for(kRetryDelay)) {
    retain_peer_logs(snapshot.position.index);
    if (const std::optional<MemberLayout> source = find_layout_source())
      return source->state->layout_id == snapshot.layout_id;
  }
  return false;
}

void SnapshotFetcher::consider_optional_snapshot() {
  std::optional<consensus::SnapshotProposal> proposal;
  if (!has_storage_failed_)
    visit_driver_([&](ConsensusDriver& driver) { proposal = driver.propose_snapshot(); });
  if (!proposal) {
    // A transfer that broke off, also in an earlier run, is kept while it may be resumed.
    if (query_core([](const Core& core) { return core.can_serve_reads() && !core.is_far_behind(); }))
      discard_transfer();
    return;
  }
  try {
    fetch_optional_snapshot(*proposal);
  } catch (const TransferError& error) {
    spdlog::info("the snapshot transfer ended, and the replay goes on: {}", error.what());
  } catch (const StorageError& error) {
    spdlog::warn("cannot store a snapshot, and the replay goes on: {}", error.what());
    has_storage_failed_ = true;
    discard_transfer();
  }
}

// Does not return if it installs a snapshot.
void SnapshotFetcher::fetch_optional_snapshot(const consensus::SnapshotProposal& proposal) {
  // The source may be lost, and writes may then wait for a required snapshot from another.
  const auto check_need = [this] {
    if (!query_core(&Core::is_far_behind)) throw TransferError("the snapshot would no longer be faster");
  };
  uint64_t size_bytes = 0;
  const auto is_worthwhile = [&](std::optional<storage::CheckpointMetadata> base) {
    size_bytes = SnapshotClient(rpc_, proposal.source, {.on_wait = check_need})
                     .call_source(snapshot_protocol::MeasureState{std::move(base)});
    return size_bytes <= proposal.max_bytes &&
           size_bytes <= fs::space(directory_.get_state_path()).available / kMinFreeBytesPerSnapshotByte;
  };
  if (!is_worthwhile(engine_.get_replica().get_pages().get_checkpoint_metadata())) return;
  const auto on_started = [&] {
    spdlog::info("fetching a snapshot of {} MiB at or above index {}, because that is faster than the replay",
                 size_bytes / kMiB, proposal.min_index);
  };
  SnapshotClient& client = optional_client_.emplace(
      rpc_, proposal.source,
      SnapshotClient::Options{.on_progress = [check_need](uint64_t) { check_need(); },
                              .accepts_damaged_pages = true,
                              .on_wait = check_need});
  SnapshotTransfer transfer(
      transfer_parts_, client,
      {.min_index = proposal.min_index, .prefetches_records = true, .on_started = on_started});
  std::optional<storage::CheckpointMetadata> snapshot = transfer.receive_delta();
  if (!snapshot && !is_worthwhile(std::nullopt)) return;
  if (!snapshot) snapshot = transfer.receive_full_copy();
  const Index index = snapshot->position.index;
  bool is_accepted = false;
  visit_driver_([&](ConsensusDriver& driver) { is_accepted = driver.accept_snapshot(index); });
  if (is_accepted) return install_snapshot(client, *snapshot);
  spdlog::info("discarding the snapshot at index {}: a restart would not be faster than the replay", index);
  discard_transfer();
}

// Returns only if the snapshot is of another history, or this node has conflicting commits.
void SnapshotFetcher::install_snapshot(SnapshotClient& client, const storage::CheckpointMetadata& snapshot) {
  std::future<bool> is_admitted;
  visit_driver_([&](ConsensusDriver& driver) { is_admitted = driver.admit_snapshot(snapshot); });
  if (!is_admitted.get()) {
    spdlog::warn("discarding the snapshot at index {} of term {}: this node must keep to another history",
                 snapshot.position.index, snapshot.position.term);
    client.close_session();
    return discard_transfer();
  }
  const bool is_delta = is_state_delta(directory_.get_incoming_path());
  remove_previous_source(directory_);
  directory_.mark_incoming_snapshot_unconfirmed();
  directory_.complete_incoming_snapshot();
  client.close_session();
  spdlog::info("received a snapshot; the last attempt copied {} MiB, as {}",
               client.get_received_bytes() / kMiB, is_delta ? "a delta" : "a full copy");
  visit_driver_(&ConsensusDriver::prepare_restart);
  restart_process_();
}

void SnapshotFetcher::discard_transfer() {
  if (optional_client_) optional_client_->close_session();
  optional_client_.reset();
  fs::remove_all(directory_.get_incoming_path());
}

}  // namespace quorate::node
