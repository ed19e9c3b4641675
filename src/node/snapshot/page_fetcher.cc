#include "node/snapshot/page_fetcher.h"

#include <list>

namespace quorate::node {
namespace {

namespace protocol = snapshot_protocol;
using storage::AlignedPage;
using storage::PageNumber;

constexpr Duration kReplyTimeout = std::chrono::seconds(1);
// After it, the next donor is asked too.
constexpr Duration kHedgeDelay = std::chrono::milliseconds(100);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);

struct PendingDonation {
  NodeId donor_id;
  std::future<std::string> reply;
};

// Appends the donated pages that are among `missing_numbers`, and removes them from there.
void take_donation(RpcEndpoint& rpc, NodeId owner_id, const storage::CheckpointMetadata& checkpoint,
                   PendingDonation& pending, std::vector<PageNumber>& missing_numbers,
                   std::vector<AlignedPage>& pages) {
  const storage::DonatedPages donation =
      SnapshotClient(rpc, pending.donor_id, {.reply_timeout = kReplyTimeout})
          .wait_for_reply<protocol::DonatePages>(std::move(pending.reply));
  if (donation.pages.empty()) return;
  std::vector<PageNumber> usable_numbers = missing_numbers;
  if (donation.checkpoint.position.index < checkpoint.position.index) {
    usable_numbers = SnapshotClient(rpc, owner_id, {.reply_timeout = kReplyTimeout})
                         .call_source(protocol::FindUnchangedPages{donation.checkpoint, missing_numbers});
  }
  for (size_t offset = 0; offset + storage::kPageBytes <= donation.pages.size();
       offset += storage::kPageBytes) {
    const storage::ConstPageSpan page(&donation.pages[offset], storage::kPageBytes);
    const std::optional<storage::PageTrailer> trailer = storage::verify_page(page);
    if (trailer && std::ranges::count(usable_numbers, trailer->number) != 0 &&
        std::erase(missing_numbers, trailer->number) != 0)
      storage::copy_page(page, pages.emplace_back().bytes);
  }
}

// Returns the ReadStoredPages of each of `ids`, whose entries are empty for a node that does not answer.
std::vector<std::vector<std::string>> read_stored_pages(RpcEndpoint& rpc, std::span<const NodeId> ids,
                                                        const std::vector<PageNumber>& numbers) {
  std::vector<std::future<std::string>> replies;
  for (const NodeId id : ids)
    replies.push_back(SnapshotClient(rpc, id, {}).send_request(protocol::ReadStoredPages{numbers}));
  const TimePoint deadline = Clock::now() + kReplyTimeout;
  std::vector<std::vector<std::string>> pages(ids.size());
  for (size_t node = 0; node < ids.size(); ++node) {
    try {
      if (replies[node].wait_until(deadline) == std::future_status::ready) {
        pages[node] = SnapshotClient(rpc, ids[node], {.reply_timeout = kReplyTimeout})
                          .wait_for_reply<protocol::ReadStoredPages>(std::move(replies[node]));
      }
    } catch (const TransferError&) {
      pages[node].clear();
    }
    pages[node].resize(numbers.size());
  }
  return pages;
}

std::optional<storage::ConstPageSpan> view_page(const std::string& bytes) {
  if (bytes.size() != storage::kPageBytes) return std::nullopt;
  return storage::ConstPageSpan(bytes.data(), storage::kPageBytes);
}

}  // namespace

std::vector<AlignedPage> fetch_pages(RpcEndpoint& rpc, NodeId owner_id,
                                     const storage::CheckpointMetadata& checkpoint,
                                     std::span<const NodeId> donor_ids, std::vector<PageNumber> numbers) {
  std::vector<AlignedPage> pages;
  std::list<PendingDonation> donations;
  const TimePoint deadline = Clock::now() + 2 * kReplyTimeout;
  for (TimePoint hedge_time; !numbers.empty() && Clock::now() < deadline;) {
    if (!donor_ids.empty() && (donations.empty() || Clock::now() >= hedge_time)) {
      const NodeId donor_id = donor_ids.front();
      donor_ids = donor_ids.subspan(1);
      donations.push_back(
          {donor_id,
           SnapshotClient(rpc, donor_id, {}).send_request(protocol::DonatePages{checkpoint, numbers})});
      hedge_time = Clock::now() + kHedgeDelay;
    }
    if (donations.empty()) break;
    donations.front().reply.wait_for(kPollInterval);
    donations.remove_if([&](PendingDonation& pending) {
      if (pending.reply.wait_for(Duration()) != std::future_status::ready) return false;
      try {
        take_donation(rpc, owner_id, checkpoint, pending, numbers, pages);
      } catch (const TransferError&) {
        hedge_time = Clock::now();
      }
      return true;
    });
  }
  return pages;
}

Replacements fetch_replacements(RpcEndpoint& rpc, NodeId owner_id,
                                const storage::DatabaseFile::Checkpoint& checkpoint,
                                std::span<const NodeId> donor_ids, std::vector<PageNumber> numbers) {
  Replacements result{fetch_pages(rpc, owner_id, checkpoint.metadata, donor_ids, numbers)};
  for (const AlignedPage& page : result.pages) std::erase(numbers, storage::verify_page(page.bytes)->number);
  if (numbers.empty() || donor_ids.empty()) return result;
  std::vector<NodeId> ids{owner_id};
  std::ranges::remove_copy(donor_ids, std::back_inserter(ids), owner_id);
  const std::vector<std::vector<std::string>> stored_pages = read_stored_pages(rpc, ids, numbers);
  for (size_t offset = 0; offset < numbers.size(); ++offset) {
    const std::optional<storage::ConstPageSpan> damaged_page = view_page(stored_pages.front()[offset]);
    std::optional<AlignedPage> match;
    bool is_lost = true;
    for (const std::vector<std::string>& donor_pages : std::span(stored_pages).subspan(1)) {
      const std::optional<storage::ConstPageSpan> candidate = view_page(donor_pages[offset]);
      is_lost &= candidate && !storage::verify_page(*candidate);
      if (damaged_page && candidate && !match)
        match = storage::match_damaged_page(checkpoint, numbers[offset], *damaged_page, *candidate);
    }
    if (match) result.pages.push_back(*match);
    if (!match && is_lost) result.lost_pages.insert(numbers[offset]);
  }
  return result;
}

}  // namespace quorate::node
