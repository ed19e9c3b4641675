#include "node/snapshot/snapshot_source.h"

#include <spdlog/spdlog.h>

#include "node/format_versions.h"
#include "node/snapshot/restart_turn.h"
#include "storage/bad_sectors.h"
#include "storage/damage_state.h"
#include "storage/records/record_data_file.h"
#include "storage/records/record_delta.h"
#include "transport/transport.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;
namespace protocol = snapshot_protocol;

// Long enough for the receiver to restart and resume.
constexpr Duration kSessionIdleTimeout = std::chrono::minutes(5);
constexpr Duration kMaxCheckpointStall = std::chrono::seconds(10);
// Long enough for the receiver to choose another source.
constexpr Duration kStallReportDuration = std::chrono::seconds(15);

// Whether the delta that was opened for `session_base` also serves a receiver that now has `base`.
bool can_resume_delta(const protocol::DeltaBase& session_base, const protocol::DeltaBase& base) {
  if (session_base.may_have_diverged != base.may_have_diverged ||
      session_base.needs_all_records != base.needs_all_records)
    return false;
  if (!session_base.fixed_checkpoint_number)
    return storage::is_page_ancestor(session_base.checkpoint, base.checkpoint);
  return encode(session_base) == encode(base);
}

// A receiver that compares its pages may have other contents at any index.
std::optional<Index> get_base_index(const std::optional<protocol::DeltaBase>& base) {
  if (!base) return std::nullopt;
  return base->fixed_checkpoint_number ? Index() : base->checkpoint.position.index;
}

// The receiver checks the history of the last chunk itself. Until then, this node's checkpoint may be the
// older.
bool can_use_summaries(const storage::CheckpointMetadata& own, const storage::CheckpointMetadata& base) {
  return storage::is_page_ancestor(base, own) || storage::is_page_ancestor(own, base);
}

}  // namespace

SnapshotSource::Session::Session(storage::PageStore& store, fs::path path,
                                 std::optional<protocol::DeltaBase> base,
                                 storage::PageNumber last_skipped_page)
    : pages(store, protocol::kChunkBytes, get_base_index(base), last_skipped_page, path.string() + ".spool"),
      delta_base(std::move(base)),
      is_continuation(last_skipped_page != 0),
      export_path(std::move(path)) {}

SnapshotSource::Session::~Session() {
  std::error_code ignored;  // The next start removes what is left.
  fs::remove_all(export_path, ignored);
}

template <typename Body>
std::optional<typename Body::Reply> SnapshotSource::answer_peer(NodeId peer, uint64_t copy_id,
                                                                const Body& request) {
  const auto found = sessions_.find(peer);
  if (found == sessions_.end() || found->second.pages.get_copy_id() != copy_id) return std::nullopt;
  found->second.last_used_at = Clock::now();
  std::optional<typename Body::Reply> reply = handle_operation(found->second, request);
  if constexpr (std::is_same_v<Body, protocol::Close>) sessions_.erase(found);
  return reply;
}

std::string SnapshotSource::answer_request(NodeId peer, std::string_view encoded_request) {
  const auto request = decode<protocol::Request>(encoded_request);
  return std::visit(
      [&]<typename Body>(const Body& body) -> std::string {
        if (!has_consensus_ && !boost::mp11::mp_contains<protocol::PageRequests, Body>::value) return {};
        const bool is_allowed = boost::mp11::mp_contains<protocol::BackupRequests, Body>::value ||
                                !transport::has_only_backup_key(peer);
        return encode(is_allowed ? answer_peer(peer, request.copy_id, body) : std::nullopt);
      },
      request.body);
}

void SnapshotSource::close_idle_sessions() {
  std::erase_if(sessions_, [](const auto& element) {
    return Clock::now() - element.second.last_used_at > kSessionIdleTimeout;
  });
  // A peer that still polls for one of these starts another.
  std::erase_if(barriers_, [](const auto& element) {
    const std::future<bool>& has_passed = element.second.has_passed;
    return !has_passed.valid() || has_passed.wait_for(Duration()) == std::future_status::ready;
  });
}

SnapshotSource::Session& SnapshotSource::add_session(NodeId peer,
                                                     const std::optional<protocol::DeltaBase>& delta_base,
                                                     storage::PageNumber last_skipped_page) {
  sessions_.erase(peer);
  const fs::path export_path = directory_.get_outgoing_path() / std::to_string(peer.value);
  return sessions_.try_emplace(peer, replica_.get_pages(), export_path, delta_base, last_skipped_page)
      .first->second;
}

std::optional<uint64_t> SnapshotSource::answer_peer(NodeId peer, uint64_t, const protocol::Open&) {
  return add_session(peer, std::nullopt).pages.get_copy_id();
}

std::optional<protocol::ResumeCopy::Reply> SnapshotSource::answer_peer(NodeId peer, uint64_t,
                                                                       const protocol::ResumeCopy& request) {
  const std::optional<storage::PartialCopy>& partial = request.partial;
  const auto make_reply = [](Session& session, bool is_new_continuation) {
    session.last_used_at = Clock::now();
    return protocol::ResumeCopy::Reply{session.pages.get_copy_id(), session.pages.get_origin(),
                                       is_new_continuation};
  };
  if (const auto found = sessions_.find(peer); found != sessions_.end() && !found->second.delta_base) {
    Session& session = found->second;
    if (partial ? partial->copy_id == session.pages.get_copy_id() : !session.is_continuation)
      return make_reply(session, /*is_new_continuation=*/false);
  }
  if (partial) {
    // The session comes first, since it gets the pages of every checkpoint that ends after it.
    Session& session = add_session(peer, std::nullopt, partial->last_page);
    if (const auto pages = storage::find_outdated_pages(replica_.get_pages().get_file(), *partial)) {
      session.pages.add_pages(*pages);
      spdlog::info("continuing a full copy after its first {} MiB",
                   storage::get_page_offset(partial->last_page + 1) / kMiB);
      return make_reply(session, /*is_new_continuation=*/true);
    }
  }
  return make_reply(add_session(peer, std::nullopt), /*is_new_continuation=*/false);
}

std::optional<protocol::OpenDelta::Reply> SnapshotSource::answer_peer(NodeId peer, uint64_t,
                                                                      const protocol::OpenDelta& request) {
  const auto found = sessions_.find(peer);
  const bool resumes = !request.discards_session && found != sessions_.end() && found->second.delta_base &&
                       can_resume_delta(*found->second.delta_base, request.base);
  Session* session = resumes ? &found->second : start_delta(peer, request.base);
  if (session == nullptr) return std::make_optional<protocol::OpenDelta::Reply>();
  session->last_used_at = Clock::now();
  // A backup has no damaged pages, and could make this node list billions.
  if (!transport::has_only_backup_key(peer)) session->pages.add_pages(storage::PageSet(request.added_pages));
  const protocol::DeltaBase& base = *session->delta_base;
  return protocol::OpenDelta::Session{session->pages.get_copy_id(),
                                      {base.checkpoint, base.fixed_checkpoint_number},
                                      session->next_compared_page,
                                      session->pages.get_remaining_bytes()};
}

// Returns null if only a full copy serves `base`, and then keeps a session for one.
SnapshotSource::Session* SnapshotSource::start_delta(NodeId peer, const protocol::DeltaBase& base) {
  storage::DatabaseFile& file = replica_.get_pages().get_file();
  const auto checkpoint = file.get_checkpoint();
  if (base.checkpoint.layout_id != replica_.get_layout_id()) return nullptr;
  const Index base_index = base.checkpoint.position.index;
  if (!base.may_have_diverged && can_use_summaries(checkpoint->metadata, base.checkpoint) &&
      base_index >= checkpoint->summaries.start_index) {
    protocol::DeltaBase summarized_base = base;
    summarized_base.fixed_checkpoint_number.reset();
    // The session comes first, since it gets the pages of every checkpoint that ends after it.
    Session& session = add_session(peer, summarized_base);
    if (const std::optional<storage::PageSet> pages = file.find_pages_written_after(base_index)) {
      session.pages.add_pages(*pages);
      return &session;
    }
    sessions_.erase(peer);
  }
  if (!base.fixed_checkpoint_number) return nullptr;
  Session& session = add_session(peer, base);
  const storage::PageNumber page_count = file.get_checkpoint()->layout.page_count;
  if (base.page_count < page_count)
    session.pages.add_pages(storage::PageSet({{base.page_count + 1, page_count + 1}}));
  return &session;
}

std::optional<storage::DonatedPages> SnapshotSource::answer_peer(NodeId, uint64_t,
                                                                 const protocol::DonatePages& request) {
  std::vector<storage::PageNumber> numbers = request.numbers;
  const storage::PageSet differing_pages = storage::get_damage().differing_pages;
  // The check of a copy reports all of its wrong pages at once. Until then, any page may be an earlier one.
  if (storage::is_awaiting_copy_check() && differing_pages.is_empty()) numbers.clear();
  std::erase_if(numbers, [&](storage::PageNumber number) { return differing_pages.contains(number); });
  return storage::donate_pages(replica_.get_pages().get_file(), request.checkpoint, std::move(numbers));
}

std::optional<std::vector<storage::PageNumber>> SnapshotSource::answer_peer(
    NodeId, uint64_t, const protocol::FindUnchangedPages& request) {
  return storage::find_unchanged_pages(replica_.get_pages().get_file(), request.earlier_checkpoint,
                                       request.numbers);
}

std::optional<protocol::SourceState> SnapshotSource::answer_peer(NodeId, uint64_t,
                                                                 const protocol::Describe&) {
  return describe_state();
}

std::optional<std::vector<std::string>> SnapshotSource::answer_peer(
    NodeId, uint64_t, const protocol::ReadStoredPages& request) {
  if (request.numbers.size() > protocol::kChunkBytes / storage::kPageBytes) return std::nullopt;
  return storage::read_unchecked_pages(replica_.get_pages().get_file(), request.numbers);
}

std::optional<protocol::DescribeRepairs::Reply> SnapshotSource::answer_peer(
    NodeId peer, uint64_t, const protocol::DescribeRepairs&) {
  if (!transport::has_only_backup_key(peer)) RestartTurn::record_request(peer);
  return {{describe_state().is_current, RestartTurn::is_announced(), directory_.read_wrong_data_index()}};
}

std::optional<protocol::ReadLog::Reply> SnapshotSource::answer_peer(NodeId, uint64_t,
                                                                    const protocol::ReadLog& request) {
  protocol::ReadLog::Reply reply{describe_state()};
  try {
    if (request.previous_first_index && request.first_index - 1 <= reply.state.readable_index) {
      const std::vector<Batch> batches = log_.read_batches(*request.previous_first_index, /*max_bytes=*/0);
      if (*request.previous_first_index > log_.get_start().index)
        reply.previous_hash = batches.empty() ? 0 : protocol::hash_batch(batches.front());
    }
    reply.batches = log_.read_batches(request.first_index, protocol::kChunkBytes);
  } catch (const CorruptionError& error) {
    // If this node needs that part itself, its next start finds the damage.
    storage::count_damage();
    spdlog::error("{}; a backup cannot read it", error.what());
  }
  std::erase_if(reply.batches,
                [&](const Batch& batch) { return batch.last_index > reply.state.readable_index; });
  const Index previous_index = std::min(request.first_index - 1, reply.state.readable_index);
  if (const std::optional<Term> term = log_.find_term(previous_index))
    reply.previous_position = {previous_index, *term};
  return reply;
}

std::optional<uint64_t> SnapshotSource::answer_peer(NodeId, uint64_t, const protocol::MeasureState& request) {
  storage::PageStore& pages = replica_.get_pages();
  const auto checkpoint = pages.get_file().get_checkpoint();
  if (request.base && can_use_summaries(checkpoint->metadata, *request.base)) {
    if (const auto page_count =
            storage::estimate_pages_written_after(checkpoint->summaries, request.base->position.index))
      return std::min(*page_count * storage::kPageBytes, pages.get_file_bytes()) + pages.get_dirty_bytes();
  }
  return pages.get_file_bytes() + pages.get_dirty_bytes() + replica_.get_record_store().get_request_bytes();
}

std::optional<protocol::QueryDamage::Reply> SnapshotSource::answer_peer(NodeId, uint64_t,
                                                                        const protocol::QueryDamage&) {
  using enum protocol::QueryDamage::Reply;
  if (Clock::now() < stalled_until_ || replica_.get_checkpointer().get_disk_wait() > kMaxCheckpointStall)
    return kStalled;
  return storage::has_damage() || storage::is_awaiting_copy_check() ? kDamaged : kIntact;
}

std::optional<bool> SnapshotSource::answer_peer(NodeId, uint64_t, const protocol::RetainLog& request) {
  log_.retain_batches_after(request.index);
  return true;
}

std::optional<Index> SnapshotSource::answer_peer(NodeId peer, uint64_t,
                                                 const protocol::PollReadIndex& request) {
  auto& [id, has_passed] = barriers_[peer];
  if (std::exchange(id, request.barrier_id) != request.barrier_id || !has_passed.valid()) {
    const auto promise = std::make_shared<std::promise<bool>>();
    has_passed = promise->get_future();
    reads_.wait({}, [promise](const std::optional<Error>& error) { promise->set_value(!error); });
  }
  // After a failure, the next request starts another barrier.
  if (has_passed.wait_for(Duration()) != std::future_status::ready || !has_passed.get()) return std::nullopt;
  return replica_.get_applied_index();
}

std::optional<TailReport> SnapshotSource::answer_peer(NodeId, uint64_t, const protocol::FindTail& request) {
  return find_tail(log_, request.checkpoint,
                   {.own_checkpoint = replica_.get_pages().get_checkpoint_metadata(),
                    .has_lost_data = is_disk_suspect(directory_),
                    .is_damaged = directory_.may_lack_pages()});
}

std::optional<consensus::OperatorReply> SnapshotSource::answer_peer(
    NodeId, uint64_t, const protocol::RunOperatorAction& request) {
  consensus::OperatorReply reply;
  visit_core_([&](consensus::Core& core) { reply = core.run_operator_action(request.action); });
  return reply;
}

protocol::SourceState SnapshotSource::describe_state() const {
  protocol::SourceState state;
  visit_core_([&](const consensus::Core& core) {
    state = {.cluster_id = core.get_cluster_id(),
             .is_master = core.get_role() == consensus::Role::kMaster,
             .is_current = core.can_serve_reads() && core.get_master(),
             .commit_index = core.get_commit_index(),
             // Above the flushed index, the disk may still hold the batches of a deposed master.
             .readable_index = std::min(core.get_commit_index(), core.get_flushed_index()),
             .quorum_time_us = static_cast<int64_t>(core.get_quorum_time_ms()) * 1000};
    for (const consensus::Member& member : core.get_committed_membership().members)
      state.member_names.push_back(member.config.name);
  });
  state.log_start_index = log_.get_start().index;
  state.time_us = get_wall_time_us();
  state.database_bytes = replica_.get_pages().get_file_bytes();
  state.semantics = get_current_semantics();
  state.layout_id = replica_.get_layout_id();
  return state;
}

std::optional<bool> SnapshotSource::handle_operation(Session&, const protocol::Close&) {
  return true;
}

std::optional<protocol::ReadPages::Reply> SnapshotSource::handle_operation(
    Session& session, const protocol::ReadPages& request) {
  if (!session.pages.can_read_chunk(request.sequence_number)) return {{.is_in_window = false}};
  // The checkpoint that ends the copy then runs beside its first pass.
  if (request.sequence_number == 0 && replica_.get_checkpointer().get_checkpoint_index() < request.min_index)
    replica_.get_checkpointer().request_checkpoint();
  std::optional<storage::DatabaseChunk> chunk =
      session.pages.read_chunk(request.sequence_number, [&](const storage::CheckpointMetadata& checkpoint) {
        if (checkpoint.position.index >= request.min_index && export_records(session, checkpoint))
          return true;
        replica_.get_checkpointer().request_checkpoint();
        return false;
      });
  if (chunk) session.waiting_since.reset();
  if (!chunk && has_stalled_checkpoint(session)) {
    stalled_until_ = Clock::now() + kStallReportDuration;
    return std::nullopt;
  }
  const std::optional<Index> spooled_index = session.pages.get_spooled_index();
  if (spooled_index) log_.retain_batches_after(*spooled_index);
  protocol::ReadPages::Reply reply{.chunk = std::move(chunk), .spooled_index = spooled_index};
  if (reply.chunk && reply.chunk->manifest) {
    session.last_manifest = {.checkpoint_number = reply.chunk->manifest->checkpoint_number,
                             .free_pages = std::exchange(reply.chunk->manifest->free_pages, {})};
    reply.free_page_bytes = session.last_manifest->free_pages.size();
  }
  return reply;
}

std::optional<std::string> SnapshotSource::handle_operation(Session& session,
                                                            const protocol::ReadFreePages& request) {
  const std::optional<storage::CheckpointManifest>& manifest = session.last_manifest;
  if (!manifest || manifest->checkpoint_number != request.checkpoint_number ||
      request.offset >= manifest->free_pages.size())
    return std::nullopt;
  return manifest->free_pages.substr(request.offset, protocol::kChunkBytes);
}

std::optional<bool> SnapshotSource::handle_operation(Session& session,
                                                     const protocol::ComparePages& request) {
  if (request.first_number > session.next_compared_page) return std::nullopt;
  const storage::PageRange range{
      request.first_number, static_cast<storage::PageNumber>(request.first_number + request.hashes.size())};
  const std::vector<uint64_t> hashes = storage::hash_stored_pages(replica_.get_pages().get_file(), range);
  storage::PageSet differing_pages;
  for (size_t offset = 0; offset < hashes.size(); ++offset) {
    if (hashes[offset] != request.hashes[offset] || hashes[offset] == storage::kUnknownPageHash)
      differing_pages.insert(static_cast<storage::PageNumber>(range.begin + offset));
  }
  session.pages.add_pages(differing_pages);
  session.next_compared_page = std::max(session.next_compared_page, range.end);
  return true;
}

// A checkpoint that runs is always in some step, so a disk wait of zero means that none has started.
bool SnapshotSource::has_stalled_checkpoint(Session& session) {
  const Duration disk_wait = replica_.get_checkpointer().get_disk_wait();
  if (disk_wait > Duration() || !session.waiting_since) session.waiting_since = Clock::now();
  if (std::max(disk_wait, Clock::now() - *session.waiting_since) < kMaxCheckpointStall) return false;
  session.waiting_since.reset();
  return true;
}

// Returns false if the records have left `checkpoint`. With damaged ones, a copy still gets its pages.
bool SnapshotSource::export_records(Session& session, const storage::CheckpointMetadata& checkpoint) {
  const Index index = checkpoint.position.index;
  if (session.exported_index == index) return true;
  session.exported_index.reset();
  fs::remove_all(session.export_path);
  fs::create_directories(directory_.get_outgoing_path());
  session.is_export_damaged = false;
  try {
    if (!replica_.get_record_store().export_checkpoint(index, session.export_path)) return false;
    const std::optional<protocol::DeltaBase>& base = session.delta_base;
    if (base && !base->needs_all_records && storage::is_ancestor(base->checkpoint, checkpoint))
      storage::trim_record_export(session.export_path, base->checkpoint.position.index);
  } catch (const CorruptionError& error) {
    storage::report_damage(error);
    session.is_export_damaged = true;
  }
  session.exported_index = index;
  return true;
}

std::optional<std::vector<protocol::RecordFile>> SnapshotSource::handle_operation(
    Session& session, const protocol::ExportRecords& request) {
  if (!request.index && !export_records(session, replica_.get_pages().get_checkpoint_metadata()))
    return std::vector<protocol::RecordFile>();
  if (session.is_export_damaged || (request.index && request.index != session.exported_index))
    return std::nullopt;
  std::vector<protocol::RecordFile> files;
  for (const fs::directory_entry& entry : fs::directory_iterator(session.export_path)) {
    files.push_back({entry.path().filename(), entry.file_size()});
  }
  return files;
}

std::optional<std::string> SnapshotSource::handle_operation(Session& session,
                                                            const protocol::ReadRecordFile& request) {
  FileSystem& file_system = directory_.get_file_system();
  const fs::path path = session.export_path / request.name;
  if (!protocol::is_plain_file_name(request.name) || !file_system.has_file(path)) return std::nullopt;
  // RocksDB checks a block only when it reads it, so corruption would spread to the receiver unnoticed.
  if (!request.accepts_damage && storage::is_record_data_file(request.name) &&
      !session.verified_file_names.contains(request.name)) {
    try {
      storage::verify_record_data_file(path);
    } catch (const CorruptionError& error) {
      storage::report_damage(error);
      return std::nullopt;
    }
    session.verified_file_names.insert(request.name);
  }
  std::string bytes(protocol::kChunkBytes, '\0');
  const std::unique_ptr<File> file = file_system.open_file(path, Caching::kBuffered);
  try {
    bytes.resize(request.accepts_damage ? storage::read_around_bad_sectors(*file, request.offset, bytes)
                                        : file->read_at(request.offset, bytes));
  } catch (const CorruptionError& error) {
    storage::report_damage(error);
    return std::nullopt;
  }
  return bytes;
}

}  // namespace quorate::node
