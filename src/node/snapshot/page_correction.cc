#include "node/snapshot/page_correction.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "storage/pages/page_format.h"

namespace quorate::node {
namespace {

using storage::AlignedPage;
using storage::PageNumber;

// Every peer sends them. For more, one delta is cheaper.
constexpr size_t kMaxSuspectCount = 4096;

// Adds the pages among `numbers` that this node has wrong at `checkpoint` to `corrections`. Returns the
// number of pages that it has received.
size_t find_corrections(const SnapshotTransfer::Parts& parts, const storage::CheckpointMetadata& checkpoint,
                        const std::vector<PageNumber>& numbers,
                        std::map<PageNumber, AlignedPage>& corrections) {
  struct Version {
    AlignedPage page;
    int node_count = 0;
  };
  std::map<PageNumber, std::map<uint64_t, Version>> versions;  // By hash_page.
  size_t received_count = 0;
  for (const NodeId donor_id : parts.list_peers()) {
    for (const AlignedPage& page :
         fetch_pages(parts.rpc, RpcEndpoint::kSelf, checkpoint, {&donor_id, 1}, numbers)) {
      ++received_count;
      const PageNumber number = storage::verify_page(page.bytes)->number;
      ++versions[number].try_emplace(storage::hash_page(number, page.bytes), page).first->second.node_count;
    }
  }
  for (auto& [number, by_hash] : versions) {
    const uint64_t own_hash =
        storage::hash_stored_pages(parts.replica.get_pages().get_file(), {number, number + 1}).front();
    const int own_count = ++by_hash[own_hash].node_count;
    const auto candidates = std::views::values(by_hash);
    const Version& best = *std::ranges::max_element(candidates, {}, &Version::node_count);
    if (own_hash != storage::kUnknownPageHash && best.node_count > own_count)
      corrections.emplace(number, best.page);
  }
  return received_count;
}

}  // namespace

bool correct_pages(const SnapshotTransfer::Parts& parts, const storage::PageSet& suspects, bool needs_all) {
  const size_t min_count = needs_all ? std::max<size_t>(suspects.get_page_count(), 1) : 1;
  if (suspects.get_page_count() > kMaxSuspectCount) return false;
  storage::DatabaseFile& file = parts.replica.get_pages().get_file();
  execution::Checkpointer& checkpointer = parts.replica.get_checkpointer();
  // The peers' next checkpoints may replace their copies, so this does not wait for a running checkpoint yet.
  const storage::CheckpointMetadata checkpoint = file.get_checkpoint()->metadata;
  std::map<PageNumber, AlignedPage> corrections;
  size_t received_count = 0;
  for (std::vector<PageNumber> numbers{0};
       !(numbers = suspects.list_pages(numbers.back() + 1, kMaxFetchedPageCount)).empty();)
    received_count += find_corrections(parts, checkpoint, numbers, corrections);
  if (corrections.size() < min_count) return false;

  // A checkpoint may fill a gap between its writes with a cached page.
  std::vector<AlignedPage> pages;
  if (wait_for_checkpoint(parts.replica, checkpointer.suspend_checkpoints())) {
    const auto numbers = std::views::keys(corrections);
    for (const PageNumber number :
         storage::find_unchanged_pages(file, checkpoint, {numbers.begin(), numbers.end()}))
      pages.push_back(corrections.at(number));
  }
  if (pages.size() < min_count) {
    checkpointer.resume_checkpoints();
    return false;
  }
  parts.directory.mark_unconfirmed_copy();
  spdlog::warn("received {} KiB, and overwrote {} pages with the contents that more nodes have",
               received_count * storage::kPageBytes / kKiB,
               file.restore_pages(*file.get_checkpoint(), pages).get_page_count());
  return true;
}

}  // namespace quorate::node
