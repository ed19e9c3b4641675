#include "node/verification/state_comparison.h"

#include <random>
#include <ranges>
#include <set>

namespace quorate::node {
namespace {

namespace protocol = snapshot_protocol;
using Reply = protocol::HashState::Reply;

constexpr int kMaxAttemptCount = 12;
// Each costs seconds.
constexpr int kMaxFailedAttemptCount = 3;
constexpr storage::PageNumber kMinPiecePageCount = 4;
constexpr storage::PageNumber kPieceCount = 4;
constexpr Duration kMinPollInterval = std::chrono::milliseconds(2);
constexpr Duration kMaxPollInterval = std::chrono::seconds(1);
constexpr Duration kMaxIndexWait = std::chrono::milliseconds(300);
// For a node that hangs. Hashing the records can take hours.
constexpr Duration kPositionTimeout = std::chrono::seconds(10);
constexpr Duration kPageJobTimeout = std::chrono::seconds(60);
const SnapshotClient::Options kClientOptions{.reply_timeout = std::chrono::seconds(5),
                                             .counts_received_bytes = false};

bool has_different_positions(const StateHashes& hashes) {
  std::optional<LogPosition> position;
  return std::ranges::any_of(std::views::values(hashes), [&](const Reply& reply) {
    return reply.position &&
           std::exchange(position, reply.position).value_or(*reply.position) != reply.position;
  });
}

// Whether the node has reached the position, but a checkpoint has passed that while it read the pages.
bool is_overtaken(const Reply& reply) {
  return reply.position && !reply.error.empty();
}

// Calls `visitor` with each node whose value is not that of a majority, and with whether there is one even
// without the unconfirmed copies.
template <typename Value>
void visit_minority(const StateHashes& hashes, const std::vector<std::pair<NodeId, Value>>& values,
                    auto visitor) {
  const auto has_majority = [&](const auto& candidate) {
    return 2 * std::ranges::count(std::views::values(values), candidate.second) > std::ssize(values);
  };
  const auto majority = std::ranges::find_if(values, has_majority);
  const auto is_witness = [&](const auto& entry) {
    return majority != values.end() && entry.second == majority->second &&
           !hashes.at(entry.first).is_unconfirmed_copy;
  };
  for (const auto& [id, value] : values) {
    if (majority == values.end() || value != majority->second)
      visitor(id, 2 * std::ranges::count_if(values, is_witness) > std::ssize(values));
  }
}

void find_page_dissents(const StateHashes& hashes, storage::LayoutId layout_id, storage::PageRange range,
                        std::map<NodeId, Dissent>& dissents) {
  std::vector<std::pair<NodeId, uint64_t>> values;
  for (storage::PageNumber number = range.begin; number < range.end; ++number, values.clear()) {
    bool is_unknown = false;
    for (const auto& [id, reply] : hashes) {
      if (!reply.error.empty() || reply.layout_id != layout_id) continue;
      values.emplace_back(id, reply.page_hashes.at(number - range.begin));
      is_unknown |= values.back().second == storage::kUnknownPageHash;
    }
    // The other nodes may have outdated contents of a free page.
    if (is_unknown) continue;
    visit_minority(hashes, values, [&](NodeId id, bool is_outvoted) {
      dissents[id].pages.insert(number);
      if (is_outvoted) dissents[id].outvoted_pages.insert(number);
    });
  }
}

void find_record_dissents(const StateHashes& hashes, std::map<NodeId, Dissent>& dissents) {
  std::set<std::string> parts;
  for (const Reply& reply : std::views::values(hashes)) {
    for (const NamedDigest& digest : reply.record_digests) parts.insert(digest.part);
  }
  for (const std::string& part : parts) {
    std::vector<std::pair<NodeId, PartDigest>> values;
    for (const auto& [id, reply] : hashes) {
      const auto found = std::ranges::find(reply.record_digests, part, &NamedDigest::part);
      if (reply.error.empty())
        values.emplace_back(id, found != reply.record_digests.end() ? found->digest : PartDigest());
    }
    visit_minority(hashes, values, [&](NodeId id, bool is_outvoted) {
      dissents[id].record_parts.push_back(part);
      dissents[id].has_outvoted_records |= is_outvoted;
    });
  }
}

}  // namespace

StateHashes StateSampler::collect_hashes(std::span<const NodeId> ids, const protocol::StatePart& part,
                                         uint64_t max_bytes_per_second) {
  std::random_device random;
  StateHashes hashes;
  for (int attempt_count = 0, failure_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const Index min_index = find_latest_index(ids) + index_margin_;
    hashes = run_jobs(
        ids, {std::uniform_int_distribution<uint64_t>()(random), min_index, part, max_bytes_per_second});
    if (has_different_positions(hashes)) {
      for (const Reply& reply : std::views::values(hashes)) {
        if (reply.position) index_margin_ = std::max(index_margin_, reply.position->index - min_index);
      }
      index_margin_ = 2 * index_margin_ + 1;
      continue;
    }
    if (std::ranges::none_of(std::views::values(hashes),
                             [](const Reply& reply) { return reply.position.has_value(); }))
      index_margin_ = 0;  // The writes have ended.
    if (part && std::ranges::any_of(std::views::values(hashes), is_overtaken)) {
      if (part->end - part->begin > kMinPiecePageCount)
        return collect_piecewise(ids, *part, max_bytes_per_second);
      if (attempt_count + 1 < kMaxAttemptCount) continue;
      return hashes;
    }
    if (std::ranges::all_of(std::views::values(hashes), &std::string::empty, &Reply::error) ||
        ++failure_count == kMaxFailedAttemptCount)
      return hashes;
  }
  for (Reply& reply : std::views::values(hashes)) {
    if (reply.error.empty()) reply.error = "the nodes have not reached a common index";
  }
  return hashes;
}

// However frequent the checkpoints are, a small enough range fits between two of them.
StateHashes StateSampler::collect_piecewise(std::span<const NodeId> ids, storage::PageRange range,
                                            uint64_t max_bytes_per_second) {
  const storage::PageNumber piece_size = (range.end - range.begin + kPieceCount - 1) / kPieceCount;
  std::vector<NodeId> remaining_ids(ids.begin(), ids.end());
  StateHashes hashes;
  for (storage::PageRange piece{range.begin, range.begin}; piece.end < range.end;) {
    piece = {piece.end, piece.end + std::min(piece_size, range.end - piece.end)};
    for (const auto& [id, reply] : collect_hashes(remaining_ids, piece, max_bytes_per_second)) {
      const auto [whole, is_first] = hashes.try_emplace(id, reply);
      if (!reply.error.empty()) {
        whole->second = reply;
        std::erase(remaining_ids, id);
      } else if (!is_first) {
        // Its pages are then comparable with no other node's.
        if (reply.layout_id != whole->second.layout_id)
          whole->second.layout_id = storage::generate_layout_id();
        std::ranges::copy(reply.page_hashes, std::back_inserter(whole->second.page_hashes));
      }
    }
  }
  return hashes;
}

Index StateSampler::find_latest_index(std::span<const NodeId> ids) {
  std::vector<std::future<std::string>> replies;
  for (const NodeId id : ids)
    replies.push_back(make_client_(id, kClientOptions).send_request(protocol::Describe{}));
  Index index;
  for (auto reply = replies.begin(); const NodeId id : ids) {
    try {
      index = std::max(index, make_client_(id, kClientOptions)
                                  .wait_for_reply<protocol::Describe>(std::move(*reply++))
                                  .commit_index);
    } catch (const TransferError&) {
      continue;  // Its job fails too.
    }
  }
  return index;
}

// Returns early if the nodes have different positions.
StateHashes StateSampler::run_jobs(std::span<const NodeId> ids, const protocol::HashState& request) {
  StateHashes hashes;
  const TimePoint started_at = Clock::now();
  for (bool has_position = false;;) {
    std::map<NodeId, std::future<std::string>> replies;
    for (const NodeId id : ids) {
      if (!hashes[id].is_finished)
        replies.emplace(id, make_client_(id, kClientOptions).send_request(request));
    }
    for (auto& [id, reply] : replies) {
      try {
        hashes[id] = make_client_(id, kClientOptions).wait_for_reply<protocol::HashState>(std::move(reply));
      } catch (const TransferError& error) {
        hashes[id] = {.is_finished = true, .error = error.what()};
      }
      const Duration timeout = !hashes[id].position ? kPositionTimeout
                               : request.part       ? kPageJobTimeout
                                                    : Duration::max();
      if (!hashes[id].is_finished && Clock::now() - started_at > timeout)
        hashes[id] = {.is_finished = true, .error = "it makes no progress"};
      if (hashes[id].position && !std::exchange(has_position, true) &&
          Clock::now() - started_at > kMaxIndexWait)
        index_margin_ /= 2;
    }
    if (has_different_positions(hashes) ||
        std::ranges::all_of(std::views::values(hashes), &Reply::is_finished))
      return hashes;
    wait_(std::clamp((Clock::now() - started_at) / 4, kMinPollInterval, kMaxPollInterval));
  }
}

std::map<NodeId, Dissent> find_dissents(const StateHashes& hashes, const protocol::StatePart& part) {
  std::map<NodeId, Dissent> dissents;
  if (!part) find_record_dissents(hashes, dissents);
  std::set<storage::LayoutId> layout_ids;
  for (const Reply& reply : std::views::values(hashes)) {
    if (part && layout_ids.insert(reply.layout_id).second)
      find_page_dissents(hashes, reply.layout_id, *part, dissents);
  }
  return dissents;
}

}  // namespace quorate::node
