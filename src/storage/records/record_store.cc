#include "storage/records/record_store.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <random>

#include "base/thread.h"
#include "base/wakeup.h"
#include "storage/records/record_database.h"
#include "storage/records/record_store_options.h"
#include "storage/records/write_buffer.h"

namespace quorate::storage {
namespace {

constexpr Index kMaxIndex{std::numeric_limits<uint64_t>::max()};
// In segments: commit waits beyond this much that is due for a flush.
constexpr size_t kMaxStorableSegmentCount = 2;

// All nodes get the same writes, so with equal sizes a whole quorum would flush at once.
size_t draw_segment_bytes(size_t memory_bytes) {
  std::random_device random;
  return get_max_segment_bytes(memory_bytes) / 100 * std::uniform_int_distribution<size_t>(70, 100)(random);
}

}  // namespace

// A reader looks in the buffer, and then in its *base*: a snapshot of the database that is not ahead of the
// reader, and has every earlier write that has left the buffer. So readers pin none of the buffer's memory.
struct RecordStore::State {
  using Base = RecordDatabase::Snapshot;

  State(const std::filesystem::path& directory, size_t memory_bytes)
      : database(directory, memory_bytes), segment_bytes(draw_segment_bytes(memory_bytes)) {}
  ~State() { flush_wakeup.close(); }

  // `own_base` is an element of `snapshot_bases`, or null.
  Base get_base(const Base* own_base) {
    const std::lock_guard lock(mutex);
    return own_base != nullptr && *own_base ? *own_base : newest_base;
  }

  std::optional<std::string> read_record(std::string_view key, Index index, const Base* own_base) {
    database.prefetch_key(key);
    if (auto value = buffer.find_record(key, index)) return std::move(*value);
    if (!database.may_contain_key(key)) return std::nullopt;
    return database.read_record(get_base(own_base), key);
  }

  std::vector<Record> scan_records(std::string_view begin, std::string_view end, size_t max_count,
                                   Index index, const Base* own_base) {
    return buffer.scan_records(begin, end, max_count, index, [&](auto... arguments) {
      return database.scan_records(get_base(own_base), arguments...);
    });
  }

  // Stops at the index of each open snapshot, to give it a base.
  void flush_commits(size_t retained_bytes) {
    const std::lock_guard flush_lock(flush_mutex);
    const Index last_index = applied_index;
    do {
      std::unique_lock lock(mutex);
      const auto next_snapshot = snapshot_bases.upper_bound(stored_index);
      const Index index =
          next_snapshot == snapshot_bases.end() ? last_index : std::min(next_snapshot->first, last_index);
      lock.unlock();
      store_writes(index);
    } while (stored_index < last_index);
    buffer.release_segments(retained_bytes);
    database.flush();
  }

  void store_writes(Index index) {
    const WriteBuffer::WriteList list = buffer.list_unstored_writes(index);
    if (list.writes.empty() && index == stored_index) return;
    database.write_records(index, sort_last_writes(list.writes));
    Base base = database.open_snapshot();
    const std::lock_guard lock(mutex);
    for (auto [next, end] = snapshot_bases.equal_range(stored_index); next != end; ++next) {
      if (!next->second) next->second = newest_base;
    }
    newest_base.swap(base);
    stored_index = index;
    buffer.mark_stored(list);
    writes_stored.notify_all();
  }

  // The last stored segment stays, since the master looks up recent jobs and request IDs most.
  void flush_commits() { flush_commits(2 * segment_bytes); }

  RecordDatabase database;
  const size_t segment_bytes;
  WriteBuffer buffer{segment_bytes};
  std::atomic<Index> applied_index = database.get_initial_index();

  std::mutex flush_mutex;
  std::mutex mutex;                    // Locked after `flush_mutex`. Guards the next three.
  Index stored_index = applied_index;  // Changes under both mutexes.
  Base newest_base = database.open_snapshot();
  // One for each open snapshot, by its index. It is null while `newest_base` is not ahead of the snapshot.
  std::multimap<Index, Base> snapshot_bases;
  std::condition_variable writes_stored;

  Wakeup flush_wakeup;
  std::jthread flush_thread = start_thread("record_flush", [this] {
    while (flush_wakeup.wait()) {
      if (buffer.get_storable_bytes(applied_index) > 0) flush_commits();
    }
  });
};

class RecordStore::Snapshot final : public RecordReader {
 public:
  explicit Snapshot(State& state) : state_(state) {
    const std::lock_guard lock(state_.mutex);
    entry_ = state_.snapshot_bases.emplace(state_.applied_index.load(), nullptr);
  }

  ~Snapshot() override {
    State::Base base;  // Released after the unlock.
    const std::lock_guard lock(state_.mutex);
    base = std::move(entry_->second);
    state_.snapshot_bases.erase(entry_);
  }

  std::optional<std::string> read_record(std::string_view key) const override {
    return state_.read_record(key, entry_->first, &entry_->second);
  }

  std::vector<Record> scan_records(std::string_view begin, std::string_view end,
                                   size_t max_count) const override {
    return state_.scan_records(begin, end, max_count, entry_->first, &entry_->second);
  }

 private:
  State& state_;
  std::multimap<Index, State::Base>::iterator entry_;
};

RecordStore::RecordStore(const std::filesystem::path& directory, size_t memory_bytes)
    : state_(std::make_unique<State>(directory, memory_bytes)) {}

RecordStore::~RecordStore() = default;

std::optional<std::string> RecordStore::read_record(std::string_view key) const {
  return Snapshot(*state_).read_record(key);
}

std::vector<Record> RecordStore::scan_records(std::string_view begin, std::string_view end,
                                              size_t max_count) const {
  return Snapshot(*state_).scan_records(begin, end, max_count);
}

void RecordStore::start_key_filter() {
  state_->database.start_key_filter();
}

std::optional<std::string> RecordStore::read_installed_record(std::string_view key) const {
  return state_->read_record(key, kMaxIndex, nullptr);
}

std::vector<Record> RecordStore::scan_installed_records(std::string_view begin, std::string_view end,
                                                        size_t max_count) const {
  return state_->scan_records(begin, end, max_count, kMaxIndex, nullptr);
}

void RecordStore::install(Index index, std::span<const RecordWrite> writes) {
  if (!writes.empty()) state_->buffer.add_writes(index, writes);
}

void RecordStore::discard_after(Index index) {
  state_->buffer.discard_after(index);
}

void RecordStore::commit(Index index) {
  const Index previous_index = state_->applied_index.exchange(index);
  if (state_->buffer.get_storable_bytes(index) == 0) return;
  state_->flush_wakeup.notify();
  std::unique_lock lock(state_->mutex);
  state_->writes_stored.wait(lock, [&] {
    return state_->buffer.get_storable_bytes(previous_index) <=
           kMaxStorableSegmentCount * state_->segment_bytes;
  });
}

void RecordStore::apply(Index index, std::span<const RecordWrite> writes) {
  install(index, writes);
  commit(index);
}

Index RecordStore::get_applied_index() const {
  return state_->applied_index;
}

std::shared_ptr<const RecordReader> RecordStore::open_snapshot() const {
  return std::make_shared<Snapshot>(*state_);
}

void RecordStore::flush() {
  state_->flush_commits();
}

Duration RecordStore::get_flush_cpu_time() {
  return get_thread_cpu_time(state_->flush_thread);
}

void RecordStore::remove_permanent_records(std::function<bool(std::string_view key)> should_remove) {
  state_->flush_commits(/*retained_bytes=*/0);
  state_->database.remove_permanent_records(std::move(should_remove));
}

uint64_t RecordStore::get_permanent_bytes() const {
  return state_->database.get_permanent_bytes();
}

void RecordStore::export_to(const std::filesystem::path& directory) {
  flush();
  state_->database.export_to(directory);
}

}  // namespace quorate::storage
