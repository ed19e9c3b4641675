#include "node/verification/verifier.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "base/metrics.h"
#include "base/thread.h"
#include "node/verification/copy_check.h"
#include "storage/damage_state.h"
#include "storage/loading/page_loader.h"

namespace quorate::node {
namespace {

using snapshot_protocol::StatePart;
using storage::PageNumber;

// The first pass leaves the disk to the replay and the catch-up: for 30 s, or longer if passes are over a day
// apart.
constexpr Duration kMinFirstPassDelay = std::chrono::seconds(30);
constexpr int kFirstPassDelaysPerInterval = 2880;
constexpr uint64_t kMinBytesPerSecond = 4 * kMiB;
constexpr uint64_t kMaxBytesPerSecond = 200 * kMiB;
constexpr PageNumber kPagesPerStep = 1024;
constexpr double kBurstEntriesPerSecond = 10'000;
constexpr Duration kMaxRateSampleAge = std::chrono::seconds(10);
constexpr Duration kRequestPollInterval = std::chrono::milliseconds(200);

// One of them may be the source of the copy.
constexpr int kMinConfirmingPeerCount = 2;

struct VerifierClosed : std::exception {};

bool has_confirming_peers(const StateHashes& hashes) {
  const auto& own_reply = hashes.at(RpcEndpoint::kSelf);
  return own_reply.error.empty() && std::ranges::count_if(std::views::values(hashes), [&](const auto& reply) {
                                      return reply.error.empty() && reply.layout_id == own_reply.layout_id;
                                    }) > kMinConfirmingPeerCount;
}

}  // namespace

Verifier::Verifier(RpcEndpoint& rpc, const DataDirectory& directory, execution::Replica& replica,
                   PeerLister list_peers, Duration interval)
    : rpc_(rpc),
      directory_(directory),
      replica_(replica),
      list_peers_(std::move(list_peers)),
      interval_(interval),
      sampler_(
          [this](NodeId id, SnapshotClient::Options options) {
            return SnapshotClient(rpc_, id, std::move(options));
          },
          std::bind_front(&Verifier::wait_for, this)),
      thread_(start_thread("verify", [this] {
        try {
          if (directory_.is_unchecked_copy()) check_copied_pages();
          run_passes();
        } catch (const VerifierClosed&) {
          return;
        }
      })) {}

Verifier::~Verifier() {
  wakeup_.close();
}

void Verifier::request_comparison(const StatePart& part) {
  requested_parts_.push(part);
}

// The repair of wrong pages restarts the node, which then compares all pages again.
void Verifier::check_copied_pages() {
  const uint64_t byte_count = replica_.get_pages().get_file_bytes();
  spdlog::info("the data directory is a copy; comparing {} MiB of pages with a peer's before serving clients",
               byte_count / kMiB);
  const auto [wrong_pages, is_complete, has_confirmed_peer_layout] =
      CopyCheck(rpc_, sampler_, list_peers_, std::bind_front(&Verifier::wait_for, this))
          .compare_pages(static_cast<PageNumber>(byte_count / storage::kPageBytes));
  if (!wrong_pages.is_empty()) {
    spdlog::warn("{} pages of this copy differ from those of its peers", wrong_pages.get_page_count());
    return storage::report_differing_pages(wrong_pages);
  }
  // Wrong pages themselves cause another layout at an upgrade. A node that has one even after its snapshot
  // has other libraries, so a further snapshot would not help.
  if (has_confirmed_peer_layout && !directory_.has_installed_snapshot()) {
    spdlog::warn("this copy has another page layout than its peers, so it takes a peer's pages");
    // No delta or single page crosses layouts, so the repair is a full snapshot.
    return storage::report_differing_pages(storage::PageSet({{1, 2}}));
  }
  if (is_complete) {
    directory_.clear_unchecked_copy();
  } else {
    spdlog::warn("all peers have other page layouts, so none can check the pages of this copy");
  }
  storage::set_is_awaiting_copy_check(false);
}

// A pass over a large file can outlast the process, so it starts at a random page.
void Verifier::run_passes() {
  auto& pass_count = metrics::get_counter("quorate_verify_passes_total", "Passes over all pages and records");
  const Duration first_delay = std::max(kMinFirstPassDelay, interval_ / kFirstPassDelaysPerInterval);
  for (TimePoint start_time = Clock::now() + std::min(first_delay, interval_);; pass_count.Increment()) {
    for (; Clock::now() < start_time; wait_for(kRequestPollInterval)) run_requested_comparisons();
    start_time = Clock::now() + interval_;
    is_confirming_copy_ = directory_.is_unconfirmed_copy();
    const uint64_t step_count =
        replica_.get_pages().get_file_bytes() / storage::kPageBytes / kPagesPerStep + 1;
    const uint64_t first_step = std::random_device()();
    const uint64_t record_step = std::random_device()() % step_count;
    const TimePoint record_deadline = start_time - interval_ / 2;
    bool has_verified_records = false;
    // The records that a burst has buffered take a third of a second to sort, which delays its writes.
    const auto verify_records_if_quiet = [&] {
      if (has_verified_records || (has_write_burst() && Clock::now() < record_deadline)) return;
      has_verified_records = true;
      verify_record_files();
      verify_part(std::nullopt, /*asks_all_peers=*/false);
    };
    for (uint64_t step = 0; step < step_count || !has_verified_records; ++step) {
      if (step >= record_step) verify_records_if_quiet();
      if (step < step_count) {
        const auto number = static_cast<PageNumber>((first_step + step) % step_count * kPagesPerStep + 1);
        verify_pages({number, number + kPagesPerStep}, /*asks_all_peers=*/false);
      } else {
        wait_for(kRequestPollInterval);
      }
      run_requested_comparisons();
    }
    if (std::exchange(is_confirming_copy_, false)) directory_.clear_unconfirmed_copy();
  }
}

// Judges by the time since the last call. If that is long ago, it assumes one.
bool Verifier::has_write_burst() {
  const Index index = replica_.get_applied_index();
  const TimePoint now = Clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(rate_sampled_at_, now);
  const uint64_t entry_count = index - std::exchange(sampled_index_, index);
  return elapsed > kMaxRateSampleAge ||
         static_cast<double>(entry_count) > kBurstEntriesPerSecond * elapsed.count();
}

void Verifier::verify_record_files() {
  storage::RecordStore& records = replica_.get_record_store();
  std::vector<std::filesystem::path> paths = records.list_data_files();
  std::ranges::shuffle(paths, std::random_device());
  for (const std::filesystem::path& path : paths) {
    storage::run_tolerating_damage([&] {
      records.verify_data_file(path, [this, rate = get_bytes_per_second()](size_t byte_count) {
        wait_for(pacer_.add_bytes(byte_count, rate));
      });
    });
  }
}

void Verifier::verify_pages(storage::PageRange range, bool asks_all_peers) {
  for (PageNumber begin = std::max(range.begin, PageNumber{1});
       begin < range.end && storage::get_page_offset(begin) < replica_.get_pages().get_file_bytes();
       begin += kPagesPerStep) {
    verify_part(storage::PageRange{begin, std::min(range.end, begin + kPagesPerStep)}, asks_all_peers);
    wait_for(pacer_.add_bytes(kPagesPerStep * storage::kPageBytes,
                              asks_all_peers ? kMaxBytesPerSecond : get_bytes_per_second()));
  }
}

// Only a difference that two comparisons find counts. The second includes all peers.
void Verifier::verify_part(const StatePart& part, bool asks_all_peers) {
  std::vector<NodeId> ids = list_peers_();
  is_confirming_copy_ &= std::ssize(ids) >= kMinConfirmingPeerCount;
  if (ids.empty() && !part) return;
  // A node may have copied its neighbor's wrong page, so the peer is a random one.
  std::ranges::shuffle(ids, std::random_device());
  ids.insert(ids.begin(), RpcEndpoint::kSelf);
  const auto compare_nodes = [&](size_t node_count) {
    const StateHashes hashes = sampler_.collect_hashes(std::span(ids).first(std::min(node_count, ids.size())),
                                                       part, get_bytes_per_second());
    std::map<NodeId, Dissent> dissents = find_dissents(hashes, part);
    is_confirming_copy_ &= dissents.empty() && has_confirming_peers(hashes);
    return dissents;
  };
  const std::map<NodeId, Dissent> first_dissents =
      compare_nodes(asks_all_peers ? ids.size() : 1 + (is_confirming_copy_ ? kMinConfirmingPeerCount : 1));
  if (!first_dissents.contains(RpcEndpoint::kSelf)) return;
  const std::map<NodeId, Dissent> dissents = compare_nodes(ids.size());
  if (!dissents.empty()) directory_.record_wrong_data(replica_.get_commit_index());
  for (const auto& [id, dissent] : dissents) {
    if (id == RpcEndpoint::kSelf) {
      report_dissent(dissent, first_dissents.at(id));
    } else if (!asks_all_peers) {
      SnapshotClient(rpc_, id, {}).send_request(snapshot_protocol::StartVerification{part});
    }
  }
}

void Verifier::report_dissent(const Dissent& dissent, const Dissent& earlier_dissent) {
  storage::PageSet pages;
  storage::PageSet outvoted_pages;
  for (const PageNumber number : dissent.pages.list_pages()) {
    if (!earlier_dissent.pages.contains(number)) continue;
    (dissent.outvoted_pages.contains(number) ? outvoted_pages : pages).insert(number);
  }
  if (!keep_outvoted_data(outvoted_pages, dissent.has_outvoted_records)) return storage::count_damage();
  if (!outvoted_pages.is_empty()) {
    spdlog::error("this node's data is damaged: {} pages from page {} on differ from those of most nodes",
                  outvoted_pages.get_page_count(), *outvoted_pages.find_at_or_after(0));
    unreported_pages_.insert(outvoted_pages);
  }
  if (dissent.has_outvoted_records) {
    storage::report_damage(CorruptionError(
        fmt::format("its {} differ from those of most nodes", fmt::join(dissent.record_parts, " and "))));
  } else if (!pages.is_empty() || !dissent.record_parts.empty()) {
    storage::count_damage();
    spdlog::error(
        "the nodes differ in {}, and no version has a majority of independent copies; run `quorate verify`",
        pages.is_empty() ? dissent.record_parts.front() : fmt::format("page {}", *pages.find_at_or_after(0)));
  }
}

// Skips what an earlier call has kept. Returns false if it fails, and the data must then stay as it is.
bool Verifier::keep_outvoted_data(const storage::PageSet& pages, bool includes_records) {
  const storage::Damage damage = storage::get_damage();
  storage::PageSet new_pages = pages;
  new_pages.erase(damage.differing_pages);
  new_pages.erase(unreported_pages_);
  const std::filesystem::path pages_path = directory_.get_outgoing_path() / "outvoted_pages";
  const std::filesystem::path records_path = directory_.get_outgoing_path() / "outvoted_records";
  includes_records &= !damage.has_damaged_records;
  if (new_pages.is_empty() && !includes_records) return true;
  try {
    std::filesystem::create_directories(directory_.get_outgoing_path());
    std::filesystem::remove(pages_path);
    std::filesystem::remove_all(records_path);
    if (!new_pages.is_empty()) {
      storage::DatabaseFile& file = replica_.get_pages().get_file();
      const auto checkpoint = file.get_checkpoint();
      const std::unique_ptr<File> output =
          directory_.get_file_system().open_file(pages_path, Caching::kBuffered);
      new_pages.visit_ranges([&](storage::PageRange range) {
        file.visit_stored_pages(checkpoint->layout, range, [&](PageNumber, const storage::PageBytes* page) {
          if (page != nullptr) output->write_at(output->get_size(), *page);
        });
      });
      output->flush();
    }
    if (includes_records) replica_.get_record_store().export_to(records_path);
    directory_.get_quarantine().move_files(std::array{pages_path, records_path}, std::nullopt);
    return true;
  } catch (const std::runtime_error& error) {
    spdlog::error("this node's data differs from that of most nodes, and stays until it can be saved: {}",
                  error.what());
    return false;
  }
}

// The repair of the reported pages restarts the node, which would forget the other requests.
void Verifier::run_requested_comparisons() {
  std::vector<StatePart> compared_parts;
  for (std::vector<StatePart> parts; !(parts = requested_parts_.take_all()).empty();) {
    for (const StatePart& part : parts) {
      if (std::ranges::count(compared_parts, part) != 0) continue;
      compared_parts.push_back(part);
      if (part) {
        verify_pages(*part, /*asks_all_peers=*/true);
      } else {
        verify_part(part, /*asks_all_peers=*/true);
      }
    }
  }
  if (unreported_pages_.is_empty()) return;
  storage::count_damage();
  storage::report_differing_pages(std::exchange(unreported_pages_, {}));
}

// The request IDs are read twice: for their checksums, and for the comparison.
uint64_t Verifier::get_bytes_per_second() const {
  if (replica_.get_pages().get_loader().is_disk_busy(Clock::now())) return kMinBytesPerSecond;
  const uint64_t pass_bytes =
      replica_.get_pages().get_file_bytes() + 2 * replica_.get_record_store().get_request_bytes();
  return std::clamp<uint64_t>(pass_bytes / std::chrono::ceil<std::chrono::seconds>(interval_).count(),
                              kMinBytesPerSecond, kMaxBytesPerSecond);
}

void Verifier::wait_for(Duration duration) {
  if (!wakeup_.wait(duration)) throw VerifierClosed();
}

}  // namespace quorate::node
