#include "storage/records/buffered_write.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/cpu/cache_prefetch.h"
#include "storage/background_work.h"

namespace quorate::storage {
namespace {

// Each comparison of two keys would miss the CPU's cache twice. So the sort compares copies of eight bytes of
// the keys, and then sorts each group of equal copies by the next eight.
class WriteSorter {
 public:
  explicit WriteSorter(std::span<const BufferedWrite* const> writes) : writes_(writes) {}

  std::vector<const BufferedWrite*> sort_writes() && {
    std::vector<Item> items(writes_.size());
    for (size_t position = 0; position < items.size(); ++position) items[position].position = position;
    sorted_.reserve(items.size());
    sort_items(items, 0);
    return std::move(sorted_);
  }

 private:
  static constexpr size_t kDigitBytes = sizeof(uint64_t);
  static constexpr size_t kPrefetchDistance = 8;

  struct Item {
    uint64_t digit = 0;            // Big-endian bytes of the key, padded with zeros.
    uint32_t remaining_bytes = 0;  // From the digit's start, and at most kDigitBytes + 1.
    uint32_t position = 0;

    bool operator<(const Item& other) const {
      return digit != other.digit ? digit < other.digit : remaining_bytes < other.remaining_bytes;
    }
  };

  // The keys of `items` are equal before `offset`.
  void sort_items(std::span<Item> items, size_t offset) {
    load_digits(items, offset);
    boost::sort::pdqsort_branchless(items.begin(), items.end());
    for (auto first = items.begin(); first != items.end();) {
      pace_background_work();
      const std::span group(first,
                            std::find_if(first, items.end(), [&](Item item) { return *first < item; }));
      first = group.end();
      if (group.size() > 1 && group.front().remaining_bytes > kDigitBytes) {
        sort_items(group, offset + kDigitBytes);
      } else {
        sorted_.push_back(writes_[std::ranges::max(group, {}, &Item::position).position]);
      }
    }
  }

  void load_digits(std::span<Item> items, size_t offset) const {
    for (size_t index = 0; index < items.size(); ++index) {
      pace_background_work();
      if (index + 2 * kPrefetchDistance < items.size()) {
        prefetch_line(static_cast<const void*>(&writes_[items[index + 2 * kPrefetchDistance].position]));
        prefetch_line(writes_[items[index + kPrefetchDistance].position]);
      }
      const std::string_view remainder = writes_[items[index].position]->get_key().substr(offset);
      std::array<uint8_t, kDigitBytes> bytes{};
      std::ranges::copy(remainder.substr(0, kDigitBytes), bytes.begin());
      items[index].digit = boost::endian::load_big_u64(bytes.data());
      items[index].remaining_bytes = std::min(remainder.size(), kDigitBytes + 1);
    }
  }

  const std::span<const BufferedWrite* const> writes_;
  std::vector<const BufferedWrite*> sorted_;
};

}  // namespace

std::vector<const BufferedWrite*> sort_last_writes(std::span<const BufferedWrite* const> writes) {
  return WriteSorter(writes).sort_writes();
}

}  // namespace quorate::storage
