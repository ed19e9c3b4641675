#include "sql/long_changes/entry_sorter.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>

#include "base/types.h"

namespace quorate::sql {
namespace {

using direct::Bytes, direct::KeyOrder, direct::kRecordSlackBytes, direct::RecordReader;
using Prefix = unsigned __int128;

constexpr size_t kBlockBytes = 32 * kKiB;

// A block of a run has this header, and then each record after its size.
struct BlockHeader {
  uint64_t size = 0;
};

class PrefixWriter {
 public:
  // Each field starts with a tag. No tag is 0 or 255, in either direction.
  enum Tag : uint8_t { kNull = 1, kBelowIntegers, kZero = 16, kAboveIntegers = 32, kText, kBlob, kEnd };

  bool is_full() const { return free_bit_count_ == 0; }
  Prefix get_prefix() const { return prefix_; }
  void set_descending(bool is_descending) { mask_ = is_descending ? 0xff : 0; }

  void add_byte(uint8_t byte) {
    if (!is_full()) prefix_ |= Prefix{static_cast<uint8_t>(byte ^ mask_)} << (free_bit_count_ -= 8);
  }
  // The rest of the record cannot be encoded.
  void end_prefix(Tag tag) {
    add_byte(tag);
    free_bit_count_ = 0;
  }
  void add_integer(int64_t value) {
    const auto bits = static_cast<uint64_t>(value);
    const int size = (static_cast<int>(std::bit_width(value < 0 ? ~bits : bits)) + 7) / 8;
    add_byte(value < 0 ? kZero - 1 - size : kZero + size);
    add_low_bytes(bits, size);
  }
  // A fraction follows its floor, behind a byte that is above any next tag.
  void add_real(double value) {
    if (value < -0x1p63 || value >= 0x1p63) return end_prefix(value < 0 ? kBelowIntegers : kAboveIntegers);
    add_integer(static_cast<int64_t>(std::floor(value)));
    if (value == std::floor(value)) return;
    add_byte(0xff);
    const auto bits = std::bit_cast<uint64_t>(value);
    add_low_bytes(value < 0 ? ~bits : bits, sizeof(bits));
  }
  void add_bytes(Tag tag, std::string_view bytes) {
    add_byte(tag);
    for (const char byte : bytes.substr(0, sizeof(Prefix))) {
      add_byte(byte);
      if (byte == 0) add_byte(0xff);
    }
    add_byte(0);
  }

 private:
  void add_low_bytes(uint64_t bits, int count) {
    while (count-- > 0) add_byte(bits >> 8 * count);
  }

  Prefix prefix_ = 0;
  int free_bit_count_ = 8 * sizeof(Prefix);
  uint8_t mask_ = 0;
};

// Returns false at the end of the record.
bool read_field(RecordReader& reader, Datum& field) {
  if (reader.has_whole_header() && reader.is_at_end()) return false;
  if (!reader.has_whole_header() || !reader.try_read_field(field)) direct::fall_back("malformed record");
  return true;
}

bool is_record_less(Bytes left, Bytes right, const KeyOrder& order) {
  RecordReader left_reader(left);
  RecordReader right_reader(right);
  Datum left_field;
  Datum right_field;
  for (const FieldOrder& field_order : order.fields) {
    if (!read_field(left_reader, left_field) || !read_field(right_reader, right_field)) break;
    if (const int result = direct::compare_datums(left_field, right_field, field_order); result != 0)
      return result < 0;
  }
  return false;
}

}  // namespace

Prefix make_sort_prefix(Bytes record, const KeyOrder& order) {
  using enum PrefixWriter::Tag;
  PrefixWriter writer;
  RecordReader reader(record);
  Datum field;
  for (const FieldOrder& field_order : order.fields) {
    if (writer.is_full() || field_order.is_null_large != 0 || !read_field(reader, field)) break;
    writer.set_descending(field_order.is_descending != 0);
    if (field.is_null()) {
      writer.add_byte(kNull);
    } else if (field.is_integer()) {
      writer.add_integer(field.integer);
    } else if (field.type == DatumType::kReal) {
      writer.add_real(field.real);
    } else if (field.is_text() && field_order.compare_texts != nullptr) {
      writer.end_prefix(kText);
    } else {
      writer.add_bytes(field.is_text() ? kText : kBlob, field.get_bytes());
    }
  }
  writer.end_prefix(kEnd);
  return writer.get_prefix();
}

class EntrySorter::RunWriter {
 public:
  explicit RunWriter(Level& level) : level_(level), begin_(level.file.get_size()) {}

  void add_record(Bytes record) {
    uint8_t size[direct::kMaxVarintBytes];
    block_.insert(block_.end(), size, direct::write_varint(size, record.size()));
    block_.insert(block_.end(), record.begin(), record.end());
    if (block_.size() >= kBlockBytes) write_block();
  }
  void finish_run() {
    if (block_.size() > sizeof(BlockHeader)) write_block();
    level_.runs.push_back({begin_, level_.file.get_size()});
  }

 private:
  void write_block() {
    const Bytes contents = Bytes(block_).subspan(sizeof(BlockHeader));
    const BlockHeader header{contents.size()};
    std::memcpy(block_.data(), &header, sizeof(header));
    level_.file.write_at(level_.file.get_size(),
                         {reinterpret_cast<const char*>(block_.data()), block_.size()});
    block_.resize(sizeof(BlockHeader));
  }

  Level& level_;
  const uint64_t begin_;
  std::vector<uint8_t> block_ = std::vector<uint8_t>(sizeof(BlockHeader));
};

class EntrySorter::Merger {
 public:
  Merger(std::span<const std::unique_ptr<Level>> levels, const KeyOrder& order) : order_(order) {
    for (const std::unique_ptr<Level>& level : levels) {
      for (size_t index = 0; level != nullptr && index < level->runs.size(); ++index)
        sources_.push_back({&level->file, level->runs[index]});
    }
    for (Source& source : sources_) {
      if (advance_source(source)) heap_.push_back(make_head(source));
    }
    for (size_t index = heap_.size() / 2; index-- > 0;) sift_down(index);
  }

  Bytes read_record() {
    if (std::exchange(has_started_, true) && !heap_.empty()) {
      if (Source& source = *heap_.front().source; advance_source(source)) {
        heap_.front() = make_head(source);
      } else {
        heap_.front() = heap_.back();
        heap_.pop_back();
      }
      if (!heap_.empty()) sift_down(0);
    }
    return heap_.empty() ? Bytes() : heap_.front().source->record;
  }

 private:
  struct Source {
    const TemporaryFile* file = nullptr;
    Run unread;
    std::vector<uint8_t> block;
    Bytes rest;  // Of the block.
    Bytes record;
  };
  struct Head {
    Prefix prefix = 0;
    Source* source = nullptr;
  };

  static void read_block(Source& source) {
    uint64_t& begin = source.unread.begin;
    BlockHeader header;
    source.file->read_at(begin, {reinterpret_cast<char*>(&header), sizeof(header)});
    const size_t size = header.size;
    source.block.resize(size + kRecordSlackBytes);
    source.file->read_at(begin + sizeof(header), {reinterpret_cast<char*>(source.block.data()), size});
    source.rest = Bytes(source.block).first(size);
    begin += sizeof(header) + size;
  }

  static bool advance_source(Source& source) {
    if (source.rest.empty()) {
      if (source.unread.begin == source.unread.end) return false;
      read_block(source);
    }
    const uint8_t* input = source.rest.data();
    const size_t size = direct::read_varint(input);
    source.record = {input, size};
    source.rest = source.rest.subspan(input + size - source.rest.data());
    return true;
  }

  Head make_head(Source& source) const { return {make_sort_prefix(source.record, order_), &source}; }
  bool is_less(const Head& left, const Head& right) const {
    return left.prefix != right.prefix ? left.prefix < right.prefix
                                       : is_record_less(left.source->record, right.source->record, order_);
  }
  // Unlike pop_heap and push_heap, it stops at once while one run supplies the records.
  void sift_down(size_t index) {
    const Head head = heap_[index];
    for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
      child += child + 1 < heap_.size() && is_less(heap_[child + 1], heap_[child]) ? 1 : 0;
      if (!is_less(heap_[child], head)) break;
      heap_[std::exchange(index, child)] = heap_[child];
    }
    heap_[index] = head;
  }

  const KeyOrder& order_;
  std::vector<Source> sources_;
  std::vector<Head> heap_;
  bool has_started_ = false;
};

EntrySorter::EntrySorter(KeyOrder order, size_t memory_bytes, std::function<void()> check_interrupt)
    : order_(std::move(order)), memory_bytes_(memory_bytes), check_interrupt_(std::move(check_interrupt)) {}

EntrySorter::~EntrySorter() = default;

void EntrySorter::add_record(Bytes record) {
  const size_t needed_bytes = record.size() + kRecordSlackBytes;
  if (used_bytes_ + needed_bytes + entries_.size() * sizeof(Entry) > memory_bytes_) write_buffer();
  if (entries_.capacity() == 0) {  // Only the part that is used becomes resident.
    entries_.reserve(memory_bytes_ / sizeof(Entry));
    buffer_.reserve(memory_bytes_);
  }
  if (buffer_.size() < used_bytes_ + needed_bytes) buffer_.resize(used_bytes_ + needed_bytes);
  uint8_t* const copy = buffer_.data() + used_bytes_;
  std::ranges::copy(record, copy);
  const Prefix prefix = make_sort_prefix({copy, record.size()}, order_);
  entries_.push_back({static_cast<uint64_t>(prefix >> 64), static_cast<uint64_t>(prefix),
                      static_cast<uint32_t>(used_bytes_), static_cast<uint32_t>(record.size())});
  used_bytes_ += record.size();
}

EntrySorter::Level& EntrySorter::get_level(size_t index) {
  levels_.resize(std::max(levels_.size(), index + 1));
  if (levels_[index] == nullptr) levels_[index] = std::make_unique<Level>();
  return *levels_[index];
}

void EntrySorter::write_buffer() {
  if (entries_.empty()) return;
  check_interrupt_();
  const auto get_record = [&](const Entry& entry) {
    return Bytes(buffer_).subspan(entry.offset, entry.size);
  };
  const auto get_prefix = [](const Entry& entry) {
    return Prefix{entry.prefix_high} << 64 | entry.prefix_low;
  };
  boost::sort::pdqsort_branchless(
      entries_.begin(), entries_.end(),
      [&](const Entry& left, const Entry& right) { return get_prefix(left) < get_prefix(right); });
  RunWriter writer(get_level(0));
  for (auto begin = entries_.begin(); begin != entries_.end();) {
    const auto end = std::find_if(begin + 1, entries_.end(), [&](const Entry& entry) {
      return get_prefix(entry) != get_prefix(*begin);
    });
    boost::sort::pdqsort(begin, end, [&](const Entry& left, const Entry& right) {
      return is_record_less(get_record(left), get_record(right), order_);
    });
    for (; begin != end; ++begin) writer.add_record(get_record(*begin));
  }
  writer.finish_run();
  entries_.clear();
  used_bytes_ = 0;

  // The last merge has up to this many runs of each level, and no buffer beside them.
  const size_t max_run_count = std::max<size_t>(memory_bytes_ / kBlockBytes / 2, 2);
  for (size_t index = 0; get_level(index).runs.size() >= max_run_count; ++index) {
    RunWriter merged_writer(get_level(index + 1));
    Merger merger({&levels_[index], 1}, order_);
    for (size_t count = 0;; ++count) {
      const Bytes record = merger.read_record();
      if (record.empty()) break;
      if (count % 65536 == 0) check_interrupt_();
      merged_writer.add_record(record);
    }
    merged_writer.finish_run();
    levels_[index].reset();
  }
}

Bytes EntrySorter::read_record() {
  if (merger_ == nullptr) {
    write_buffer();
    buffer_ = std::vector<uint8_t>();
    entries_ = std::vector<Entry>();
    merger_ = std::make_unique<Merger>(levels_, order_);
  }
  return merger_->read_record();
}

}  // namespace quorate::sql
