#include "node/verification/copy_check.h"

#include <spdlog/spdlog.h>

#include "node/verification/byte_pacer.h"

namespace quorate::node {
namespace {

using Reply = snapshot_protocol::HashState::Reply;
using storage::PageNumber;

constexpr PageNumber kPagesPerStep = 4096;
constexpr uint64_t kBytesPerSecond = 400 * kMiB;
constexpr Duration kPollInterval = std::chrono::milliseconds(20);
constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
constexpr Duration kReplyTimeout = std::chrono::seconds(1);
// A master that reaches no peer for this long is the only voter.
constexpr Duration kPeerTimeout = std::chrono::seconds(5);
constexpr int kRetriesPerWarning = 20;

// Counts the nodes that have each version of the page at `offset` of the compared range.
std::map<uint64_t, size_t> count_versions(std::span<const Reply* const> replies, size_t offset) {
  std::map<uint64_t, size_t> counts;
  for (const Reply* reply : replies) ++counts[reply->page_hashes.at(offset)];
  counts.erase(storage::kUnknownPageHash);
  return counts;
}

}  // namespace

CopyCheck::Result CopyCheck::compare_pages(PageNumber page_count) {
  Result result;
  BytePacer pacer;
  int retry_count = 0;
  for (PageNumber begin = 1; begin <= page_count;) {
    const storage::PageRange range{begin, begin + std::min(kPagesPerStep, page_count + 1 - begin)};
    std::optional<Result> step = original_id_ ? compare_range(range, {*original_id_}) : std::nullopt;
    if (!step || !step->is_complete || !step->wrong_pages.is_empty()) {
      if (!wait_for_peer()) {
        spdlog::warn(
            "no peer can check the pages of this copy. If it was made while the node ran, it may mix pages "
            "of "
            "different times; restore a backup instead");
        return result;
      }
      step = compare_range(range, list_peers_());
    }
    if (!step) {
      if (++retry_count % kRetriesPerWarning == 0) {
        spdlog::warn(
            "this copy serves no clients, since no peer can confirm its pages from page {} on. Start the "
            "other nodes, or empty this node's data directory",
            begin);
      }
      wait_(kRetryDelay);
      continue;
    }
    if (!step->is_complete) {
      step->wrong_pages = std::move(result.wrong_pages);
      return std::move(*step);
    }
    result.wrong_pages.insert(step->wrong_pages);
    wait_(pacer.add_bytes(uint64_t{range.end - begin} * storage::kPageBytes, kBytesPerSecond));
    begin = range.end;
  }
  return result;
}

// Waits until this node has caught up. Returns false if it commits without any peer.
bool CopyCheck::wait_for_peer() {
  for (TimePoint deadline = Clock::now() + kPeerTimeout;;) {
    wait_(kPollInterval);
    snapshot_protocol::SourceState state;
    try {
      state = SnapshotClient(rpc_, RpcEndpoint::kSelf, {.reply_timeout = kReplyTimeout})
                  .call_source(snapshot_protocol::Describe{});
    } catch (const TransferError&) {
      state.is_current = false;
    }
    if (state.is_current && !list_peers_().empty()) return true;
    if (!state.is_current || !state.is_master) {
      deadline = Clock::now() + kPeerTimeout;
    } else if (state.member_names.size() == 1 || Clock::now() > deadline) {
      return false;
    }
  }
}

// A peer that is no copy decides. Without one, most of the copies do. Returns nullopt if neither can.
std::optional<CopyCheck::Result> CopyCheck::compare_range(storage::PageRange range, std::vector<NodeId> ids) {
  ids.push_back(RpcEndpoint::kSelf);
  const StateHashes hashes = sampler_.collect_hashes(ids, range, kBytesPerSecond);
  const Reply& own_reply = hashes.at(RpcEndpoint::kSelf);
  original_id_.reset();
  if (!own_reply.error.empty()) return std::nullopt;
  std::vector<const Reply*> originals;
  std::vector<const Reply*> copies;  // Includes this node.
  std::vector<storage::LayoutId> other_layouts;
  bool has_unchecked_peer = false;
  for (const auto& [id, reply] : hashes) {
    if (!reply.error.empty()) continue;
    if (reply.layout_id != own_reply.layout_id) {
      has_unchecked_peer |= reply.is_unchecked_copy;
      other_layouts.push_back(reply.layout_id);
    } else if (reply.is_unchecked_copy) {
      copies.push_back(&reply);
    } else {
      originals.push_back(&reply);
      original_id_ = id;
    }
  }
  if (originals.empty() && copies.size() == 1) {
    // Waiting cannot help then. Such peers may be copies that have already confirmed each other.
    if (other_layouts.empty() || other_layouts.size() + 1 != hashes.size()) return std::nullopt;
    // Each case holds for one node at most. Several that gave up their pages together could end the quorum.
    const bool is_only_outlier =
        other_layouts.size() > 1 &&
        std::ranges::count(other_layouts, other_layouts[0]) == std::ssize(other_layouts);
    return Result{.is_complete = false, .has_confirmed_peer_layout = !has_unchecked_peer || is_only_outlier};
  }
  Result result;
  for (PageNumber number = range.begin; number < range.end; ++number) {
    const uint64_t own_hash = own_reply.page_hashes.at(number - range.begin);
    if (own_hash == storage::kUnknownPageHash) continue;
    std::map<uint64_t, size_t> counts =
        count_versions(originals.empty() ? copies : originals, number - range.begin);
    if (originals.empty() && counts.size() > 1) {
      std::erase_if(counts, [&](const auto& entry) { return 2 * entry.second <= copies.size(); });
      if (counts.empty()) return std::nullopt;
    }
    if (!counts.empty() && !counts.contains(own_hash)) result.wrong_pages.insert(number);
  }
  return result;
}

}  // namespace quorate::node
