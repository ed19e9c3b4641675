#include "storage/pages/page_prefetcher.h"

namespace quorate::storage {
namespace {

constexpr auto kRelaxed = std::memory_order_relaxed;

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): the arrays are read only up to their counts.
PagePrefetcher::PagePrefetcher(PagePredictions& predictions, const PageCache& cache,
                               std::optional<uint64_t> locality_key)
    : cache_(cache) {
  if (!locality_key) return;
  slot_ = &predictions.slots_[*locality_key % PagePredictions::kSlotCount];
  tag_ = *locality_key >> 32;
  __builtin_prefetch(slot_);
  __builtin_prefetch(&slot_->buffers.back());
}

void PagePrefetcher::start() {
  if (slot_ == nullptr || slot_->tag.load(kRelaxed) != tag_) return;
  const size_t page_count = slot_->page_count.load(kRelaxed);
  for (size_t index = 0; index < page_count; ++index) {
    const Page page{slot_->numbers[index].load(kRelaxed), slot_->buffers[index].load(kRelaxed)};
    predicted_pages_[index] = page;
    cache_.prefetch_bucket(page.number);
    __builtin_prefetch(get_page_annotation(page.buffer));
  }
  end_line_ = page_count * kLinesPerPage;
  prefetch_lines(kLinesPerPage);
  for (size_t index = 0; index < page_count; ++index) cache_.prefetch_entry(predicted_pages_[index].number);
}

void PagePrefetcher::prefetch_lines(size_t line_count) {
  static_assert(kLinesPerPage % kLinesPerAccess == 0);
  if (next_line_ == end_line_) return;
  const auto* line = reinterpret_cast<const char*>(predicted_pages_[next_line_ / kLinesPerPage].buffer) +
                     next_line_ % kLinesPerPage * kCacheLineBytes;
  for (size_t index = 0; index < line_count; ++index)
    __builtin_prefetch(line + index * kCacheLineBytes, /*rw=*/0, /*locality=*/2);
  next_line_ += line_count;
}

void PagePrefetcher::record_copy(PageNumber number, const PageBytes* buffer) {
  if (slot_ == nullptr) return;
  size_t index = 0;
  while (index < copied_count_ && copied_pages_[index].number != number) ++index;
  if (index == copied_pages_.size()) return;
  copied_pages_[index] = {number, buffer};
  copied_count_ = std::max(copied_count_, index + 1);
}

void PagePrefetcher::store_prediction() {
  if (slot_ == nullptr) return;
  for (size_t index = 0; index < copied_count_; ++index) {
    slot_->numbers[index].store(copied_pages_[index].number, kRelaxed);
    slot_->buffers[index].store(copied_pages_[index].buffer, kRelaxed);
  }
  slot_->page_count.store(copied_count_, kRelaxed);
  slot_->tag.store(tag_, kRelaxed);
}

}  // namespace quorate::storage
