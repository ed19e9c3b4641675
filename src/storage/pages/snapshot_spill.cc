#include "storage/pages/snapshot_spill.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/read_queue.h"
#include "base/sqlstate.h"
#include "storage/damage_state.h"

namespace quorate::storage {
namespace {

// The versions that are read and written together.
constexpr size_t kBatchVersionCount = 64;
constexpr size_t kPagesBetweenPaceCalls = 4096;
constexpr Duration kReadPollInterval = std::chrono::milliseconds(100);

}  // namespace

void SpilledSnapshot::cancel(std::string cause) {
  cancellation_cause_ = std::move(cause);
  is_cancelled_ = true;
}

void SpilledSnapshot::check_not_cancelled() const {
  if (!is_cancelled_) return;
  // As on a PostgreSQL standby, so that clients' retry loops handle it.
  throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                           .message = "snapshot too old",
                           .detail = fmt::format("The pages that have changed since the transaction began "
                                                 "could not be kept: {}.",
                                                 cancellation_cause_),
                           .hint = "Raise that limit, or retry with a shorter transaction."});
}

// The work of one checkpoint.
class SnapshotSpill::Pass {
 public:
  Pass(SnapshotSpill& spill, const Changes& changes) : spill_(spill), changes_(changes) {}

  // Takes in the readers that precede the checkpoint, and forgets those that have closed.
  void update_readers() {
    for (const std::weak_ptr<SpilledSnapshot>& known : spill_.readers_) {
      if (std::shared_ptr<SpilledSnapshot> reader = known.lock(); reader && !reader->is_cancelled())
        readers_.push_back(std::move(reader));
    }
    // A cancelled reader may keep the earlier file open.
    if (!readers_.empty()) pages_ = readers_.front()->pages;
    if (pages_ && readers_.size() < spill_.readers_.size()) remove_unused_versions();
    if (!pages_) spill_.last_ordinal_ = 0;
    spill_.snapshots_.spill_readers(changes_.index, [&](Index index) {
      if (!pages_) pages_ = std::make_shared<SpilledPages>();
      return readers_.emplace_back(
          std::make_shared<SpilledSnapshot>(index, ++spill_.last_ordinal_, changes_.page_count, pages_));
    });
    spill_.readers_.assign(readers_.begin(), readers_.end());
    spill_.pages_ = pages_;
  }

  void preserve_pages(const PaceFunction& pace) {
    size_t page_count = 0;
    const auto preserve = [&](PageNumber number) {
      if (readers_.empty()) return;
      add_page(number);
      if (versions_.size() >= kBatchVersionCount) write_batch();
      if (++page_count % kPagesBetweenPaceCalls == 0) pace(0);
    };
    if (readers_.empty()) return;
    for (const PageNumber number : changes_.written) preserve(number);
    changes_.freed.visit_ranges([&](PageRange range) {
      for (PageNumber number = range.begin; number < range.end; ++number) {
        if (!std::ranges::binary_search(changes_.written, number)) preserve(number);
      }
    });
    write_batch();
  }

 private:
  // Adds the page's versions that a reader sees and the checkpoint lacks to the batch.
  void add_page(PageNumber number) {
    SpilledPages::Ordinal served_ordinal = pages_->get_last_ordinal(number);
    // `contents` is null for the version in the database file.
    const auto add_version = [&](const PageBytes* contents, Index end_index) {
      const auto end = std::ranges::lower_bound(readers_, end_index, {}, &SpilledSnapshot::index);
      if (end == readers_.begin() || end[-1]->ordinal <= served_ordinal) return;
      served_ordinal = end[-1]->ordinal;
      if (number > end[-1]->page_count) return;
      if (contents == nullptr) stored_positions_.push_back(versions_.size());
      versions_.push_back({number, served_ordinal});
      buffers_.push_back(allocate_page_buffer());
      if (contents != nullptr) copy_page(*contents, *buffers_.back());
    };
    const PageCache::ReadGuard guard(spill_.cache_.get_reclaimer());
    absl::InlinedVector<const PageVersion*, 4> newer_versions;  // Than the previous checkpoint. Descending.
    const PageVersion* version =
        spill_.cache_.find_guarded_version(number, changes_.index, PageCache::SearchFrom::kCommitted);
    for (; version != nullptr && version->index > previous_->metadata.position.index;
         version = version->older)
      newer_versions.push_back(version);

    const PageBytes* contents = version != nullptr ? get_annotated_page(version) : nullptr;
    bool is_used = number <= previous_->layout.page_count && !previous_->layout.free_pages.contains(number);
    for (; !newer_versions.empty(); newer_versions.pop_back()) {
      if (std::exchange(is_used, true)) add_version(contents, newer_versions.back()->index);
      contents = get_annotated_page(newer_versions.back());
    }
    if (is_used && changes_.freed.contains(number)) add_version(contents, changes_.index);
  }

  void write_batch() {
    static auto& spilled_count =
        metrics::get_counter("quorate_spilled_pages_total", "Old pages copied to disk for long reads");
    if (versions_.empty()) return;
    std::vector<PageSpan> contents;
    contents.reserve(buffers_.size());
    for (const PageBuffer& buffer : buffers_) contents.emplace_back(*buffer);
    try {
      read_stored_versions();
    } catch (const StorageError& error) {
      while (!readers_.empty()) cancel_oldest_reader(error.what());
    }
    while (!readers_.empty() && pages_->get_index_bytes() > spill_.max_index_bytes_)
      cancel_oldest_reader("their index exceeds its share of memory_limit");
    while (!readers_.empty()) {
      try {
        pages_->add_versions(versions_, contents);
        spilled_count.Increment(static_cast<double>(versions_.size()));
        break;
      } catch (const SqlException& exception) {
        cancel_oldest_reader(exception.get_error().message);
      }
    }
    versions_.clear();
    buffers_.clear();
    stored_positions_.clear();
  }

  // Throws StorageError.
  void read_stored_versions() {
    if (stored_positions_.empty()) return;
    if (ReadQueue* queue = find_read_queue()) {
      size_t running_count = stored_positions_.size();
      for (const size_t position : std::exchange(stored_positions_, {}))
        queue->add_read(get_page_offset(versions_[position].number), *buffers_[position], position);
      while (running_count > 0) {
        queue->finish_reads(running_count, kReadPollInterval, [&](uint64_t position, bool has_succeeded) {
          --running_count;
          if (!has_succeeded || !spill_.file_.is_page_intact(versions_[position].number, *buffers_[position]))
            stored_positions_.push_back(position);
        });
      }
    }
    for (const size_t position : stored_positions_) {
      if (!try_read_page(versions_[position].number, *buffers_[position]))
        versions_[position].slot = SpilledPages::kDamagedSlot;
    }
  }

  // Returns false if the page is damaged, and no peer repairs it.
  bool try_read_page(PageNumber number, PageSpan output) {
    for (bool has_waited = false;; has_waited = true) {
      try {
        spill_.file_.read_pages(number, output);
        return true;
      } catch (const DamagedPageError& error) {
        if (has_waited || !wait_for_page_repair(error)) return false;
      }
    }
  }

  // Returns null if the kernel refuses asynchronous reads, as in many containers.
  ReadQueue* find_read_queue() {
    try {
      if (!queue_) queue_ = spill_.file_.open_read_queue(kBatchVersionCount);
    } catch (const StorageError&) {
      queue_ = nullptr;
    }
    return queue_->get();
  }

  void cancel_oldest_reader(const std::string& cause) {
    spdlog::warn("cancelling the reads at index {}: {}", readers_.front()->index, cause);
    readers_.front()->cancel(cause);
    readers_.erase(readers_.begin());
    remove_unused_versions();
  }

  void remove_unused_versions() {
    std::vector<SpilledPages::Ordinal> ordinals;
    ordinals.reserve(readers_.size());
    for (const std::shared_ptr<SpilledSnapshot>& reader : readers_) ordinals.push_back(reader->ordinal);
    pages_->remove_unused_versions(ordinals);
  }

  SnapshotSpill& spill_;
  const Changes& changes_;
  const std::shared_ptr<const DatabaseFile::Checkpoint> previous_ = spill_.file_.get_checkpoint();
  std::shared_ptr<SpilledPages> pages_;
  std::vector<std::shared_ptr<SpilledSnapshot>> readers_;  // Ascending. None is cancelled.

  // The batch. A page's versions must appear together, or an early reader would find a later one.
  std::vector<SpilledPages::Version> versions_;
  std::vector<PageBuffer> buffers_;
  std::vector<size_t> stored_positions_;  // Of the versions that only the database file has.
  std::optional<std::unique_ptr<ReadQueue>> queue_;
};

void SnapshotSpill::preserve_pages(const Changes& changes, const PaceFunction& pace) {
  Pass pass(*this, changes);
  pass.update_readers();
  pass.preserve_pages(pace);
  ++generation_;
}

void SnapshotSpill::release_readers() {
  for (const std::weak_ptr<SpilledSnapshot>& known : readers_) {
    if (const std::shared_ptr<SpilledSnapshot> reader = known.lock()) reader->is_pinned = false;
  }
  ++generation_;
  snapshots_.unpin_spilled_readers();
}

size_t SnapshotSpill::get_used_bytes() const {
  const std::shared_ptr<SpilledPages> pages = pages_.lock();
  return pages ? pages->get_index_bytes() : 0;
}

}  // namespace quorate::storage
