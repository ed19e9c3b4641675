#include "node/snapshot/snapshot_fetcher.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"
#include "node/snapshot/snapshot_merge.h"
#include "node/upgrade/state_upgrade.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
using consensus::Core;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
// Also precedes the first attempt, so that a node that has just started knows all sources.
constexpr Duration kRetryDelay = std::chrono::seconds(1);
constexpr Duration kPreviousSourceTimeout = std::chrono::seconds(10);
constexpr Duration kRetentionInterval = std::chrono::seconds(5);
constexpr Duration kRestartTurnTimeout = std::chrono::seconds(60);
constexpr Duration kSpaceReportInterval = std::chrono::seconds(60);
// A merge copies the database from each source, so the delay doubles after each failure, up to 18 hours.
constexpr size_t kMaxMergeDelayExponent = 16;
constexpr uint32_t kSourceFileVersion = 1;
// The replay that goes on during an optional transfer grows the node's own files by up to the same size.
constexpr uint64_t kMinFreeBytesPerSnapshotByte = 3;
// A node that has just started may not know its peers at the first search.
constexpr int kMaxFailedSearchCount = 2;

std::string_view get_fetch_reason(const consensus::FetchSnapshot& request) {
  if (!request.has_diverged) return "no log reaches back to this node's";
  return storage::has_damage() ? "this node's data is damaged" : "this node's data has diverged";
}

}  // namespace

SnapshotFetcher::SnapshotFetcher(RpcEndpoint& rpc, const DataDirectory& directory, DriverVisitor visit_driver,
                                 std::function<void()> restart_process, NodeId self_id,
                                 Duration layout_copy_delay)
    : rpc_(rpc),
      directory_(directory),
      visit_driver_(std::move(visit_driver)),
      restart_process_(std::move(restart_process)),
      self_id_(self_id),
      layout_copy_delay_(layout_copy_delay),
      thread_(start_thread("snapshot", [this] {
        while (wakeup_.wait(kPollInterval)) {
          if (const auto request = get_requirement()) return fetch_required_snapshot(*request);
          if (storage::has_damage()) {
            repair_damage();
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
  spdlog::warn("fetching a snapshot at or above index {}, because {}", request.min_index,
               get_fetch_reason(request));
  const TimePoint switch_time = Clock::now() + kPreviousSourceTimeout;
  while (true) {
    std::this_thread::sleep_for(kRetryDelay);
    const std::optional<NodeId> source = choose_source(request.min_index, Clock::now() >= switch_time);
    if (!source) continue;
    const Sources sources = find_sources(request.min_index);
    if (sources.intact) {
      if (check_space(*sources.intact)) try_transfer(*sources.intact, request.min_index);
    } else if (Clock::now() >= switch_time && !sources.damaged.empty()) {
      // This node cannot go on without a snapshot, and a damaged page should cost only its own rows.
      try_merged_transfer(sources.damaged, request.min_index, /*accepts_damaged_pages=*/true);
    }
  }
}

// The node keeps its damaged state, and serves from it, until a whole intact one has arrived.
void SnapshotFetcher::repair_damage() {
  // The log is not trimmed while a repair is awaited, so it then reaches back to any snapshot above this
  // index.
  const bool is_log_kept = storage::is_awaiting_repair();
  const Index min_index = query_core(&Core::get_commit_index);
  std::this_thread::sleep_for(kRetryDelay);
  Sources sources = find_sources(min_index);
  sources.damaged.push_back(RpcEndpoint::kSelf);  // It may have the pages that every peer lacks.
  if (sources.intact && check_space(*sources.intact)) {
    failed_search_count_ = 0;
    storage::set_is_repair_possible(true);
    if (!is_log_kept) return;
    spdlog::warn("fetching a snapshot at or above index {}, because this node's data is damaged", min_index);
    try_transfer(*sources.intact, min_index);
  } else if (++failed_search_count_ == kMaxFailedSearchCount) {
    storage::set_is_repair_possible(false);
    spdlog::error(
        "{}; statements that need the damaged data fail",
        sources.intact ? "this node cannot store an intact copy" : "no reachable node has an intact copy");
  } else if (failed_search_count_ > kMaxFailedSearchCount && sources.damaged.size() > 1 &&
             (sources.damaged.size() > merged_source_count_ || Clock::now() >= next_merge_at_)) {
    // The node goes on voting meanwhile, since all others may be doing the same.
    try_merged_transfer(sources.damaged, min_index, /*accepts_damaged_pages=*/false);
    merged_source_count_ = sources.damaged.size();
    next_merge_at_ = Clock::now() + kRetryDelay * (1 << std::min(merge_count_, kMaxMergeDelayExponent));
  }
}

// Returns whether a snapshot of `source` fits beside this node's state. Logs the required space if not.
bool SnapshotFetcher::check_space(NodeId source) {
  uint64_t required_bytes = 0;
  try {
    required_bytes = space_.get_required_bytes(
        SnapshotClient(rpc_, source, {}).call_source(snapshot_protocol::MeasureState{}));
  } catch (const TransferError& error) {
    spdlog::warn("cannot measure the snapshot: {}", error.what());
    return false;
  }
  const uint64_t usable_bytes = space_.measure_usable_bytes();
  if (required_bytes <= usable_bytes) return true;
  discard_transfer();
  if (Clock::now() >= next_space_report_at_) {
    next_space_report_at_ = Clock::now() + kSpaceReportInterval;
    spdlog::error(
        "the disk of {} needs {} MiB of free space for a snapshot, but has {} MiB; this node keeps its data, "
        "and fetches the snapshot once you add space",
        directory_.get_state_path().string(), required_bytes / kMiB + 1, usable_bytes / kMiB);
  }
  return false;
}

// Does not return if the transfer succeeds.
void SnapshotFetcher::try_transfer(NodeId source, Index min_index) {
  try {
    SnapshotClient client(rpc_, source,
                          {.on_progress = [this](uint64_t) { space_.check_free_space(); },
                           .on_log_needed = std::bind_front(&SnapshotFetcher::retain_peer_logs, this)});
    // The source's last checkpoint may be older than the master's, up to which that trims its log.
    const snapshot_protocol::SourceState state = client.call_source(snapshot_protocol::Describe{});
    if (state.is_current) min_index = std::max(min_index, state.commit_index);
    prepare_receiver(client, min_index).receive_snapshot();
    install_snapshot(client);
  } catch (const TransferError& error) {
    spdlog::warn("snapshot transfer broke off: {}", error.what());
  } catch (const CorruptionError& error) {
    spdlog::warn("restarting the snapshot transfer: {}", error.what());
    discard_transfer();
  }
}

// Does not return if it installs a snapshot.
void SnapshotFetcher::try_merged_transfer(std::vector<NodeId> sources, Index min_index,
                                          bool accepts_damaged_pages) {
  // Only the first source's schema and records are used, so each attempt starts with another.
  std::ranges::rotate(sources, sources.begin() + static_cast<ptrdiff_t>(merge_count_++ % sources.size()));
  if (!check_space(sources.front())) return;
  spdlog::warn("all {} reachable sources are damaged; combining their intact pages", sources.size());
  SnapshotClient::Options options = make_merge_options(min_index);
  options.accepts_damaged_records = accepts_damaged_pages && std::ranges::all_of(sources, [this](NodeId id) {
                                      return refusing_source_ids_.contains(id);
                                    });
  SnapshotClient client(rpc_, sources.front(), std::move(options));
  try {
    if (!receive_merged_snapshot(client, std::span(sources).subspan(1), min_index) ||
        client.accepts_damaged_records()) {
      if (!accepts_damaged_pages) throw TransferError("some page is intact on no source");
      directory_.mark_incoming_snapshot_partial();
    }
    check_log_reaches_snapshot();
  } catch (const std::runtime_error& error) {  // Also a full disk, since the node's own state is unharmed.
    spdlog::warn("cannot combine the sources: {}", error.what());
    return discard_transfer();
  }
  storage::set_is_repair_possible(true);  // Ends the trimming of the log.
  install_snapshot(client);
}

// Returns whether the snapshot is intact.
bool SnapshotFetcher::receive_merged_snapshot(SnapshotClient& client, std::span<const NodeId> donors,
                                              Index min_index) {
  discard_transfer();
  client.open_session(/*discards_session=*/true);
  try {
    prepare_receiver(client, min_index).receive_snapshot();
  } catch (const DamagedSourceError&) {
    refusing_source_ids_.insert(client.get_source());
    throw;
  }
  client.close_session();
  return std::ranges::any_of(donors, [&](NodeId id) {
    SnapshotClient donor(rpc_, id, make_merge_options(min_index));
    return merge_snapshot(directory_.get_incoming_path(), client, donor);
  });
}

SnapshotClient::Options SnapshotFetcher::make_merge_options(Index min_index) {
  return {.on_progress =
              [this, min_index](uint64_t) {
                space_.check_free_space();
                retain_peer_logs(min_index);
              },
          .accepts_damaged_pages = true};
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
  const std::optional<NodeId> previous = read_previous_source();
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
      const auto reply = SnapshotClient(rpc_, source, {}).call_source(snapshot_protocol::QueryDamage{});
      if (reply == kIntact) return {.intact = source};
      if (reply == kDamaged) damaged.push_back(source);
    } catch (const TransferError& error) {
      spdlog::warn("skipping a snapshot source: {}", error.what());
    }
  }
  return {.damaged = std::move(damaged)};
}

std::optional<NodeId> SnapshotFetcher::read_previous_source() {
  try {
    const auto stored =
        read_checked_file(directory_.get_file_system(), get_source_path(), kSourceFileVersion);
    return stored ? std::optional(decode<NodeId>(*stored)) : std::nullopt;
  } catch (const CorruptionError&) {
    return std::nullopt;  // The next transfer replaces the file.
  }
}

void SnapshotFetcher::check_log_reaches_snapshot() {
  SnapshotClient self(rpc_, RpcEndpoint::kSelf, {});
  const Index index = read_checkpoint_metadata(directory_.get_incoming_path()).position.index;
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
  if (!source || !check_space(source->id)) return;
  spdlog::info("fetching a snapshot, because this node's page layout differs from the master's");
  const auto check_progress = [this](uint64_t) {
    space_.check_free_space();
    if (get_requirement() || storage::has_damage()) throw TransferError("this node needs another snapshot");
  };
  SnapshotClient client(rpc_, source->id,
                        {.on_progress = check_progress,
                         .on_log_needed = std::bind_front(&SnapshotFetcher::retain_peer_logs, this)});
  try {
    prepare_receiver(client, source->state->commit_index).receive_snapshot();
    if (!wait_for_restart_turn()) throw TransferError("a voter is missing, or the master has changed");
    check_log_reaches_snapshot();
  } catch (const std::runtime_error& error) {  // Also a full disk, since the node's own state is unharmed.
    spdlog::warn("cannot copy the master's page layout: {}", error.what());
    client.close_session();
    return discard_transfer();
  }
  install_snapshot(client);
}

// Returns whether this node may restart, and the snapshot still has the master's layout.
bool SnapshotFetcher::wait_for_restart_turn() {
  const storage::CheckpointMetadata snapshot = read_checkpoint_metadata(directory_.get_incoming_path());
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
  bool is_accepted = false;
  try {
    is_accepted = fetch_optional_snapshot(*proposal);
  } catch (const TransferError& error) {
    spdlog::info("the snapshot transfer ended, and the replay goes on: {}", error.what());
  } catch (const StorageError& error) {
    spdlog::warn("cannot store a snapshot, and the replay goes on: {}", error.what());
    has_storage_failed_ = true;
    discard_transfer();
  }
  if (is_accepted) install_snapshot(*optional_client_);
}

// Returns whether a snapshot is complete and the driver has accepted it.
bool SnapshotFetcher::fetch_optional_snapshot(const consensus::SnapshotProposal& proposal) {
  const uint64_t size_bytes =
      SnapshotClient(rpc_, proposal.source, {}).call_source(snapshot_protocol::MeasureState{});
  if (size_bytes > proposal.max_bytes ||
      size_bytes > fs::space(directory_.get_state_path()).available / kMinFreeBytesPerSnapshotByte) {
    return false;
  }
  spdlog::info("fetching a snapshot of {} MiB at or above index {}, because that is faster than the replay",
               size_bytes / kMiB, proposal.min_index);
  const auto check_need = [this](uint64_t) {
    if (!query_core(&Core::is_far_behind)) throw TransferError("the snapshot would no longer be faster");
  };
  SnapshotClient& client =
      optional_client_.emplace(rpc_, proposal.source, SnapshotClient::Options{.on_progress = check_need});
  const Index index =
      prepare_receiver(client, proposal.min_index).receive_snapshot(/*prefetches_records=*/true);
  bool is_accepted = false;
  visit_driver_([&](ConsensusDriver& driver) { is_accepted = driver.accept_snapshot(index); });
  if (is_accepted) return true;
  spdlog::info("discarding the snapshot at index {}: a restart would not be faster than the replay", index);
  discard_transfer();
  return false;
}

SnapshotReceiver SnapshotFetcher::prepare_receiver(SnapshotClient& client, Index min_index) const {
  FileSystem& file_system = directory_.get_file_system();
  file_system.create_directory(directory_.get_incoming_path());
  write_checked_file(file_system, get_source_path(), kSourceFileVersion, encode(client.get_source()));
  return {client, file_system, directory_.get_incoming_path(), min_index};
}

fs::path SnapshotFetcher::get_source_path() const {
  return directory_.get_incoming_path() / "source";
}

// Returns only if the snapshot is of another history, or this node has conflicting commits.
void SnapshotFetcher::install_snapshot(SnapshotClient& client) {
  const storage::CheckpointMetadata snapshot = read_checkpoint_metadata(directory_.get_incoming_path());
  std::future<bool> is_admitted;
  visit_driver_([&](ConsensusDriver& driver) { is_admitted = driver.admit_snapshot(snapshot); });
  if (!is_admitted.get()) {
    spdlog::warn("discarding the snapshot at index {} of term {}: this node must keep to another history",
                 snapshot.position.index, snapshot.position.term);
    client.close_session();
    return discard_transfer();
  }
  directory_.get_file_system().remove_file(get_source_path());
  directory_.complete_incoming_snapshot();
  client.close_session();
  spdlog::info("received a snapshot; the last attempt copied {} MiB", client.get_received_bytes() / kMiB);
  visit_driver_(&ConsensusDriver::prepare_restart);
  restart_process_();
}

void SnapshotFetcher::discard_transfer() {
  if (optional_client_) optional_client_->close_session();
  optional_client_.reset();
  fs::remove_all(directory_.get_incoming_path());
}

}  // namespace quorate::node
