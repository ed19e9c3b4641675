#include "storage/pages/page_set.h"

#include <roaring/roaring.h>

#include "base/codec.h"

namespace quorate::storage {
namespace {

// CRoaring 0.2.66 writes past the end of an array when it converts a short run that ends its container. So
// each container's last value leaves the bitmap meanwhile.
void remove_run_containers(roaring_bitmap_t* bitmap) {
  constexpr uint64_t kContainerSize = 1 << 16;
  std::vector<uint32_t> last_values;
  const uint32_t max_value = roaring_bitmap_maximum(bitmap);
  for (uint64_t value = kContainerSize - 1; value <= max_value; value += kContainerSize) {
    if (!roaring_bitmap_contains(bitmap, value)) continue;
    roaring_bitmap_remove(bitmap, value);
    last_values.push_back(value);
  }
  roaring_bitmap_remove_run_compression(bitmap);
  for (const uint32_t value : last_values) roaring_bitmap_add(bitmap, value);
}

}  // namespace

void PageSet::BitmapDeleter::operator()(roaring_bitmap_t* bitmap) const {
  roaring_bitmap_free(bitmap);
}

PageSet::PageSet(roaring_bitmap_t* bitmap) : bitmap_(bitmap) {
  if (bitmap == nullptr) throw std::bad_alloc();
  page_count_ = roaring_bitmap_get_cardinality(bitmap);
}

PageSet::PageSet() : PageSet(roaring_bitmap_create()) {}

PageSet::PageSet(const std::vector<PageRange>& ranges) : PageSet() {
  for (const PageRange& range : ranges) insert(range);
}

PageSet::PageSet(const PageSet& other) : PageSet(roaring_bitmap_copy(other.bitmap_.get())) {}

PageSet& PageSet::operator=(PageSet other) noexcept {
  bitmap_.swap(other.bitmap_);
  page_count_ = other.page_count_;
  return *this;
}

PageSet PageSet::deserialize(std::string_view bytes) {
  if (bytes.empty()) return {};
  roaring_bitmap_t* bitmap = roaring_bitmap_portable_deserialize_safe(bytes.data(), bytes.size());
  if (bitmap == nullptr) throw DecodeError("a set of pages is malformed");
  PageSet pages(bitmap);
  remove_run_containers(bitmap);
  return pages;
}

std::string PageSet::serialize() const {
  const PageSet compact(*this);
  roaring_bitmap_run_optimize(compact.bitmap_.get());
  std::string bytes(roaring_bitmap_portable_size_in_bytes(compact.bitmap_.get()), '\0');
  roaring_bitmap_portable_serialize(compact.bitmap_.get(), bytes.data());
  return bytes;
}

void PageSet::insert(PageRange range) {
  for (PageNumber number = range.begin; number < range.end; ++number) insert(number);
}

void PageSet::insert(const PageSet& other) {
  roaring_bitmap_or_inplace(bitmap_.get(), other.bitmap_.get());
  roaring_bitmap_remove_run_compression(bitmap_.get());  // Only a full container can have become a run.
  page_count_ = roaring_bitmap_get_cardinality(bitmap_.get());
}

void PageSet::erase(const PageSet& other) {
  roaring_bitmap_andnot_inplace(bitmap_.get(), other.bitmap_.get());
  page_count_ = roaring_bitmap_get_cardinality(bitmap_.get());
}

bool PageSet::insert(PageNumber number) {
  const bool is_new = roaring_bitmap_add_checked(bitmap_.get(), number);
  page_count_ += is_new ? 1 : 0;
  return is_new;
}

bool PageSet::erase(PageNumber number) {
  const bool was_member = roaring_bitmap_remove_checked(bitmap_.get(), number);
  page_count_ -= was_member ? 1 : 0;
  return was_member;
}

PageSet PageSet::find_differences(const PageSet& other) const {
  return PageSet(roaring_bitmap_xor(bitmap_.get(), other.bitmap_.get()));
}

bool PageSet::contains(PageNumber number) const {
  return roaring_bitmap_contains(bitmap_.get(), number);
}

std::optional<PageNumber> PageSet::find_at_or_after(PageNumber number) const {
  roaring_uint32_iterator_t iterator;
  roaring_init_iterator(bitmap_.get(), &iterator);
  if (!iterator.has_value ||
      (iterator.current_value < number && !roaring_move_uint32_iterator_equalorlarger(&iterator, number)))
    return std::nullopt;
  return iterator.current_value;
}

std::optional<PageNumber> PageSet::find_before(PageNumber number) const {
  roaring_uint32_iterator_t iterator;
  roaring_init_iterator_last(bitmap_.get(), &iterator);
  if (!iterator.has_value) return std::nullopt;
  if (iterator.current_value < number) return iterator.current_value;
  roaring_move_uint32_iterator_equalorlarger(&iterator, number);
  return roaring_previous_uint32_iterator(&iterator) ? std::optional(iterator.current_value) : std::nullopt;
}

std::vector<PageNumber> PageSet::list_pages(PageNumber first_number, size_t max_count) const {
  std::vector<PageNumber> numbers;
  roaring_uint32_iterator_t iterator;
  roaring_init_iterator(bitmap_.get(), &iterator);
  if (iterator.has_value && iterator.current_value < first_number)
    roaring_move_uint32_iterator_equalorlarger(&iterator, first_number);
  for (; iterator.has_value && numbers.size() < max_count; roaring_advance_uint32_iterator(&iterator))
    numbers.push_back(iterator.current_value);
  return numbers;
}

size_t PageSet::get_used_bytes() const {
  return roaring_bitmap_portable_size_in_bytes(bitmap_.get());
}

void PageSet::visit_ranges(absl::FunctionRef<void(PageRange)> visitor) const {
  roaring_uint32_iterator_t iterator;
  for (roaring_init_iterator(bitmap_.get(), &iterator); iterator.has_value;) {
    PageRange range{iterator.current_value, iterator.current_value + 1};
    while (roaring_advance_uint32_iterator(&iterator) && iterator.current_value == range.end) ++range.end;
    visitor(range);
  }
}

std::vector<PageRange> PageSet::get_ranges() const {
  std::vector<PageRange> ranges;
  visit_ranges([&](PageRange range) { ranges.push_back(range); });
  return ranges;
}

}  // namespace quorate::storage
