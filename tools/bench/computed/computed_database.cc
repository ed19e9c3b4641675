#include "tools/bench/computed/computed_database.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "base/check.h"
#include "base/error.h"
#include "base/read_queue.h"
#include "storage/pages/page_format.h"
#include "tools/bench/computed/ledger_pages.h"

namespace quorate::bench {
namespace {

using storage::kPageBytes;
using storage::PageNumber;

constexpr uint64_t kSlotsPerScratchSlot = 4;

uint64_t get_map_offset(const ComputedDatabase& database) {
  return uint64_t{database.first_page} * kPageBytes;
}

uint64_t get_map_bytes(uint64_t slot_count) {
  return round_up_to_direct_io_alignment(slot_count * sizeof(PageNumber));
}

// Which slot holds each page that has been written. Thread-safe, but has one writer at a time.
class SlotMap {
 public:
  SlotMap(File& file, uint64_t offset, uint64_t slot_count)
      : file_(file), offset_(offset), slot_count_(slot_count), stored_(get_map_bytes(slot_count)) {
    QUORATE_CHECK(file_.read_at(offset_, stored_) == stored_.size());
    // A power loss can leave gaps.
    for (uint32_t slot = 0; slot < slot_count_; ++slot) {
      if (get_stored_pages()[slot] == 0) continue;
      publish_slot(get_stored_pages()[slot], slot);
      used_count_ = flushed_count_ = slot + 1;
    }
  }

  std::optional<uint32_t> find_slot(PageNumber number) {
    Shard& shard = shards_[number % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.slots.find(number);
    return found == shard.slots.end() ? std::nullopt : std::optional(found->second);
  }

  uint32_t allocate_slot(PageNumber number) {
    if (used_count_ == slot_count_) {
      throw StorageError(
          fmt::format("all {} slots of the computed database are in use; raise --slot-space", slot_count_));
    }
    get_stored_pages()[used_count_] = number;
    return used_count_++;
  }

  void publish_slot(PageNumber number, uint32_t slot) {
    Shard& shard = shards_[number % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    shard.slots[number] = slot;
  }

  // An entry that reaches the disk without its slot is like a torn write, which the server's journal repairs.
  void write_new_entries() {
    if (flushed_count_ == used_count_) return;
    const size_t begin = flushed_count_ * sizeof(PageNumber) / kPageBytes * kPageBytes;
    file_.write_at(offset_ + begin, stored_.get_span(begin, get_map_bytes(used_count_) - begin));
    flushed_count_ = used_count_;
  }

 private:
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<PageNumber, uint32_t> slots;
  };

  PageNumber* get_stored_pages() { return reinterpret_cast<PageNumber*>(stored_.data()); }

  File& file_;
  const uint64_t offset_;
  const uint64_t slot_count_;
  AlignedBuffer stored_;
  uint32_t used_count_ = 0;
  uint32_t flushed_count_ = 0;
  std::array<Shard, 256> shards_;
};

class ComputedDatabaseFile final : public File {
 public:
  ComputedDatabaseFile(std::unique_ptr<File> real_file, const ComputedDatabase& database, uint64_t slot_count)
      : real_file_(std::move(real_file)),
        pages_(database.user_count, database.first_page),
        slot_count_(slot_count),
        slot_stride_(find_scattering_stride(slot_count)),
        slot_offset_(get_map_offset(database) + get_map_bytes(slot_count + database.overflow_slot_count)),
        overflow_file_(database.overflow_slot_count == 0
                           ? nullptr
                           : get_posix_file_system().open_file(database.overflow_path, Caching::kBuffered)),
        stored_slot_count_(slot_count - (overflow_file_ ? slot_count / kSlotsPerScratchSlot : 0)),
        slots_(*real_file_, get_map_offset(database), stored_slot_count_ + database.overflow_slot_count) {}

  // Consecutive computed pages take one read, as they would in a stored file.
  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    if (get_number(offset) >= pages_.get_end_page())
      return real_file_->read_at(locate_page(get_number(offset)).offset, buffer);
    std::vector<Location> locations;
    size_t computed_bytes = 0;
    for (size_t done = 0; done < buffer.size(); done += kPageBytes)
      computed_bytes +=
          locations.emplace_back(locate_page(get_number(offset + done))).is_stored() ? 0 : kPageBytes;
    if (computed_bytes != 0) real_file_->read_at(locations.front().offset, buffer.first(computed_bytes));
    for (size_t done = 0; const Location& location : locations) {
      const storage::PageSpan page = buffer.subspan(done).first<kPageBytes>();
      if (!location.is_stored()) {
        fill_page(get_number(offset + done), location, page);
      } else if (real_file_->read_at(location.offset, page) != kPageBytes) {
        return done;
      }
      done += kPageBytes;
    }
    return buffer.size();
  }

  std::unique_ptr<ReadQueue> open_read_queue(size_t depth) override {
    return std::make_unique<Queue>(*this, depth);
  }

  void write_at(uint64_t offset, std::span<const char> data) override { write_batch({{{offset, data}}}); }

  void write_batch(std::span<const FileWrite> writes) override {
    const std::lock_guard lock(write_mutex_);
    std::vector<FileWrite> real_writes;
    std::vector<std::pair<PageNumber, uint32_t>> new_slots;
    for (const auto& [offset, data] : writes) {
      for (size_t done = 0; done < data.size();) {
        const PageNumber number = get_number(offset + done);
        Location location = locate_page(number);
        if (location.is_computed)
          location = locate_slot(new_slots.emplace_back(number, slots_.allocate_slot(number)).second);
        if (location.overflow_offset)
          overflow_file_->write_at(*location.overflow_offset, data.subspan(done, kPageBytes));
        const size_t byte_count = number >= pages_.get_end_page() ? data.size() - done : kPageBytes;
        real_writes.push_back({location.offset, data.subspan(done, byte_count)});
        done += byte_count;
      }
    }
    for (std::span<const FileWrite> rest = real_writes; !rest.empty();) {
      const size_t count = std::min(kMaxBatchWriteCount, rest.size());
      real_file_->write_batch(rest.first(count));
      rest = rest.subspan(count);
    }
    for (const auto& [number, slot] : new_slots) slots_.publish_slot(number, slot);
  }

  void flush() override {
    const std::lock_guard lock(write_mutex_);
    if (overflow_file_) overflow_file_->flush();
    slots_.write_new_entries();
    real_file_->flush();
  }

  void resize(uint64_t size) override {
    if (size < get_end_offset()) throw StorageError("a computed database cannot shrink");
    real_file_->resize(size - get_end_offset() + get_tail_offset());
  }

  uint64_t get_size() override { return real_file_->get_size() - get_tail_offset() + get_end_offset(); }

 private:
  struct Location {
    // Whether the bytes at `offset` are the page's.
    bool is_stored() const { return !is_computed && !overflow_offset; }

    uint64_t offset = 0;  // In the real file.
    bool is_computed = false;
    std::optional<uint64_t> overflow_offset;
  };

  // Takes reads of single pages.
  class Queue final : public ReadQueue {
   public:
    Queue(ComputedDatabaseFile& file, size_t depth)
        : file_(file), queue_(file.real_file_->open_read_queue(depth)) {}

    void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) override {
      QUORATE_CHECK(buffer.size() == kPageBytes);
      const Location location = file_.locate_page(get_number(offset));
      if (!location.is_stored()) unstored_reads_[tag] = {get_number(offset), location, buffer.data()};
      queue_->add_read(location.offset, buffer, tag);
    }

    void finish_reads(size_t min_count, Duration timeout, OnFinished on_finished) override {
      queue_->finish_reads(min_count, timeout, [&](uint64_t tag, bool has_succeeded) {
        if (const auto read = unstored_reads_.extract(tag)) {
          const auto& [number, location, buffer] = read.mapped();
          file_.fill_page(number, location, storage::PageSpan(buffer, kPageBytes));
        }
        on_finished(tag, has_succeeded);
      });
    }

   private:
    ComputedDatabaseFile& file_;
    const std::unique_ptr<ReadQueue> queue_;
    absl::flat_hash_map<uint64_t, std::tuple<PageNumber, Location, char*>> unstored_reads_;  // By tag.
  };

  static PageNumber get_number(uint64_t offset) { return offset / kPageBytes + 1; }
  uint64_t get_slot_offset(uint64_t slot) const {
    return slot_offset_ + slot * slot_stride_ % slot_count_ * kPageBytes;
  }
  uint64_t get_end_offset() const { return storage::get_page_offset(pages_.get_end_page()); }
  uint64_t get_tail_offset() const { return slot_offset_ + slot_count_ * kPageBytes; }

  Location locate_page(PageNumber number) {
    if (number < pages_.get_first_page()) return {uint64_t{number} * kPageBytes};
    if (number >= pages_.get_end_page())
      return {storage::get_page_offset(number) - get_end_offset() + get_tail_offset()};
    const std::optional<uint32_t> slot = slots_.find_slot(number);
    return slot ? locate_slot(*slot) : Location{get_slot_offset(number), /*is_computed=*/true};
  }

  Location locate_slot(uint64_t slot) const {
    if (slot < stored_slot_count_) return {get_slot_offset(slot)};
    const uint64_t overflow_slot = slot - stored_slot_count_;
    return {
        .offset = get_slot_offset(stored_slot_count_ + overflow_slot % (slot_count_ - stored_slot_count_)),
        .overflow_offset = overflow_slot * kPageBytes};
  }

  void fill_page(PageNumber number, const Location& location, storage::PageSpan page) {
    if (location.is_computed) return pages_.generate_page(number, page);
    overflow_file_->read_at(*location.overflow_offset, page);
  }

  const std::unique_ptr<File> real_file_;
  const LedgerPages pages_;
  const uint64_t slot_count_;
  const uint64_t slot_stride_;
  const uint64_t slot_offset_;
  const std::unique_ptr<File> overflow_file_;  // Or null.
  const uint64_t stored_slot_count_;           // The real file's other slots are scratch slots.
  std::mutex write_mutex_;
  SlotMap slots_;
};

}  // namespace

uint64_t format_computed_database(File& file, const ComputedDatabase& database, uint64_t slot_count) {
  const AlignedBuffer bytes(get_map_offset(database) +
                            get_map_bytes(slot_count + database.overflow_slot_count));
  file.read_at(0, bytes.get_span(kPageBytes, storage::get_page_offset(database.first_page)));
  file.resize(0);
  file.write_at(0, bytes);
  return bytes.size();
}

std::unique_ptr<File> open_computed_database(std::unique_ptr<File> real_file,
                                             const ComputedDatabase& database, uint64_t slot_count) {
  return std::make_unique<ComputedDatabaseFile>(std::move(real_file), database, slot_count);
}

}  // namespace quorate::bench
