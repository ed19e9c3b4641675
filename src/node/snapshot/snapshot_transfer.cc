#include "node/snapshot/snapshot_transfer.h"

#include <spdlog/spdlog.h>

#include "node/verification/byte_pacer.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

namespace protocol = snapshot_protocol;
using storage::CheckpointMetadata;
using storage::PageNumber;
using storage::PageSet;

constexpr uint32_t kSourceFileVersion = 1;
constexpr Duration kCheckpointPollInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxCheckpointStall = std::chrono::seconds(15);
constexpr PageNumber kPagesPerComparison = 8192;
// Both nodes read this much. It leaves the source's disk to its log.
constexpr uint64_t kComparedBytesPerSecond = 800 * kMiB;

std::filesystem::path get_source_path(const DataDirectory& directory) {
  return directory.get_incoming_path() / "source";
}

[[noreturn]] void throw_damaged_page(PageNumber number) {
  throw DamagedSourceError(fmt::format("no node has an intact copy of the source's page {}", number));
}

}  // namespace

std::optional<CheckpointMetadata> SnapshotTransfer::receive_delta() {
  storage::PageStore& pages = parts_.replica.get_pages();
  if (parts_.replica.get_applied_index() == Index() || storage::get_damage().has_bad_sector)
    return std::nullopt;
  protocol::OpenDelta request = make_delta_request();
  std::optional<protocol::OpenDelta::Session> session = client_.open_delta_session(request);
  if (session && session->base.compared_checkpoint_number) {
    compare_pages(session->next_compared_page, request.base.page_count);
    session = client_.open_delta_session(request);
    if (session && session->next_compared_page <= request.base.page_count)
      throw TransferError("the source has closed the session");
  }
  if (!session) return std::nullopt;
  // New pages take space twice: in the delta, and then in the database file.
  const auto measure_growth = [&] {
    const uint64_t source_bytes = client_.call_source(protocol::Describe{}).database_bytes;
    return source_bytes - std::min(source_bytes, pages.get_file_bytes());
  };
  const uint64_t required_bytes = session->remaining_page_bytes + measure_growth();
  if (required_bytes > client_.call_source(protocol::MeasureState{})) return std::nullopt;
  check_space(required_bytes);

  CheckpointMetadata result = prepare_receiver().receive_delta(
      *session,
      {.get_final_min_index = [this] { return parts_.replica.get_checkpointer().suspend_checkpoints(); },
       .on_damaged_pages =
           [this](const auto& checkpoint, auto& target) {
             check_no_intact_copy(restore_damaged_pages(checkpoint, target));
           }});
  if (const CheckpointMetadata own = pages.get_checkpoint_metadata();
      !session->base.compared_checkpoint_number &&
      !(is_page_ancestor(session->base.checkpoint, own) && is_page_ancestor(own, result))) {
    client_.close_session();
    throw TransferError("the page layout or the history has changed during the transfer");
  }
  parts_.space.check_free_space(measure_growth());
  return result;
}

protocol::OpenDelta SnapshotTransfer::make_delta_request() {
  execution::Replica& replica = parts_.replica;
  // A stalled node's latest pages may be the only intact copies, and its file can then be compared.
  const bool is_file_fixed = options_.is_stalled &&
                             wait_for_checkpoint(replica, replica.get_applied_index()) &&
                             wait_for_checkpoint(replica, replica.get_checkpointer().suspend_checkpoints());
  const auto checkpoint = replica.get_pages().get_file().get_checkpoint();
  storage::Damage damage = storage::get_damage();
  damage.unrepaired_pages.insert(damage.new_pages);
  damage.unrepaired_pages.insert(damage.differing_pages);
  return {{.checkpoint = checkpoint->metadata,
           .fixed_checkpoint_number = is_file_fixed ? std::optional(checkpoint->number) : std::nullopt,
           .page_count = checkpoint->layout.page_count,
           .may_have_diverged = options_.may_have_diverged,
           .needs_all_records = options_.may_have_diverged || damage.has_damaged_records ||
                                replica.get_record_store().has_had_legacy_requests()},
          damage.unrepaired_pages.get_ranges()};
}

// This node hashes each range while the source hashes the one before.
void SnapshotTransfer::compare_pages(PageNumber first_number, PageNumber page_count) {
  if (first_number > page_count) return;
  spdlog::info("comparing {} MiB of pages with the source's",
               uint64_t{page_count + 1 - first_number} * storage::kPageBytes / kMiB);
  std::future<std::string> reply;
  BytePacer pacer;
  for (PageNumber begin = first_number; begin <= page_count; begin += kPagesPerComparison) {
    protocol::ComparePages request{
        begin, storage::hash_stored_pages(parts_.replica.get_pages().get_file(),
                                          {begin, std::min(begin + kPagesPerComparison, page_count + 1)})};
    if (reply.valid()) client_.wait_for_reply<protocol::ComparePages>(std::move(reply));
    client_.report_needed_log(options_.min_index);
    std::this_thread::sleep_for(
        pacer.add_bytes(request.hashes.size() * storage::kPageBytes, kComparedBytesPerSecond));
    reply = client_.send_request(std::move(request));
  }
  client_.wait_for_reply<protocol::ComparePages>(std::move(reply));
}

CheckpointMetadata SnapshotTransfer::receive_full_copy() {
  parts_.replica.get_checkpointer().resume_checkpoints();
  check_space(client_.call_source(protocol::MeasureState{}));
  bool has_loss = client_.accepts_damaged_records();
  CheckpointMetadata result = prepare_receiver().receive_snapshot(
      {.prefetches_records = options_.prefetches_records,
       .on_damaged_pages = [&](const auto& checkpoint, auto& target) {
         const std::optional<PageNumber> number =
             restore_damaged_pages(checkpoint, target).find_at_or_after(0);
         if (number && !options_.accepts_loss) throw_damaged_page(*number);
         has_loss |= number.has_value();
       }});
  if (has_loss) parts_.directory.mark_incoming_snapshot_partial();
  return result;
}

void SnapshotTransfer::check_space(uint64_t required_bytes) const {
  required_bytes = parts_.space.get_required_bytes(required_bytes);
  if (required_bytes > parts_.space.measure_usable_bytes()) throw NoSpaceError(required_bytes);
  options_.on_started();
}

SnapshotReceiver SnapshotTransfer::prepare_receiver() const {
  const DataDirectory& directory = parts_.directory;
  FileSystem& file_system = directory.get_file_system();
  file_system.create_directory(directory.get_incoming_path());
  write_checked_file(file_system, get_source_path(directory), kSourceFileVersion,
                     encode(client_.get_source()));
  return {client_, file_system, directory.get_incoming_path(), options_.min_index};
}

// Returns the pages that stay damaged. The source itself may have repaired some meanwhile.
PageSet SnapshotTransfer::restore_damaged_pages(const storage::DatabaseFile::Checkpoint& checkpoint,
                                                storage::DatabaseCopyTarget& target) {
  spdlog::warn("the source has {} damaged pages; asking all nodes for them",
               target.get_damaged_pages().get_page_count());
  std::vector<NodeId> donor_ids = parts_.list_peers();
  donor_ids.push_back(RpcEndpoint::kSelf);
  PageSet unrestored_pages;
  for (std::vector<PageNumber> numbers{0};
       !(numbers = target.get_damaged_pages().list_pages(numbers.back() + 1, kMaxFetchedPageCount))
            .empty();) {
    std::vector<PageNumber> used_numbers;
    std::ranges::copy_if(numbers, std::back_inserter(used_numbers),
                         [&](PageNumber number) { return checkpoint.layout.is_in_use(number); });
    std::vector<storage::AlignedPage> pages =
        fetch_replacements(parts_.rpc, client_.get_source(), checkpoint, donor_ids, used_numbers).pages;
    append_trunk_pages(checkpoint.layout, numbers, pages);
    target.restore_pages(checkpoint, pages);
    for (const PageNumber number : used_numbers) {
      if (target.get_damaged_pages().contains(number)) unrestored_pages.insert(number);
    }
  }
  return unrestored_pages;
}

// A node that can go on takes a delta with damaged pages only if that repairs something else.
void SnapshotTransfer::check_no_intact_copy(const PageSet& damaged_pages) const {
  storage::DatabaseFile& file = parts_.replica.get_pages().get_file();
  const auto checkpoint = file.get_checkpoint();
  const PageSet own_damaged_pages = storage::find_damaged_pages(file, damaged_pages);
  storage::Damage damage = storage::get_damage();
  damage.unrepaired_pages.erase(damaged_pages);
  const bool has_gain = options_.is_stalled || damage.has_damaged_records ||
                        !damage.differing_pages.is_empty() || !damage.unrepaired_pages.is_empty();
  for (const PageNumber number : damaged_pages.list_pages()) {
    if (!has_gain || (checkpoint->layout.is_in_use(number) && !own_damaged_pages.contains(number)))
      throw_damaged_page(number);
  }
}

bool wait_for_checkpoint(execution::Replica& replica, Index index) {
  execution::Checkpointer& checkpointer = replica.get_checkpointer();
  std::pair<Index, double> progress;
  for (TimePoint deadline; checkpointer.get_checkpoint_index() < index;
       std::this_thread::sleep_for(kCheckpointPollInterval)) {
    checkpointer.request_checkpoint();
    const std::pair latest_progress(checkpointer.get_checkpoint_index(),
                                    replica.get_pages().get_checkpoint_progress());
    if (std::exchange(progress, latest_progress) != latest_progress || deadline == TimePoint())
      deadline = Clock::now() + kMaxCheckpointStall;
    if (Clock::now() > deadline) return false;
  }
  return true;
}

std::optional<NodeId> read_previous_source(const DataDirectory& directory) {
  try {
    const auto stored =
        read_checked_file(directory.get_file_system(), get_source_path(directory), kSourceFileVersion);
    return stored ? std::optional(decode<NodeId>(*stored)) : std::nullopt;
  } catch (const CorruptionError&) {
    return std::nullopt;  // The next transfer replaces the file.
  }
}

void remove_previous_source(const DataDirectory& directory) {
  directory.get_file_system().remove_file(get_source_path(directory));
}

}  // namespace quorate::node
