#include "testing/simulated_file_system.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <variant>

#include "base/check.h"
#include "base/error.h"
#include "base/types.h"

namespace quorate {
namespace {

using std::filesystem::path;

constexpr size_t kSectorBytes = SimulatedFileSystem::kSectorBytes;
constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

using Sector = std::array<char, kSectorBytes>;
constexpr Sector kZeroSector{};

// A value as reads see it, and as a power loss could leave it.
template <typename Value>
struct Volatile {
  Value current;
  Value durable;
  std::vector<typename Value::Change> unflushed_changes;

  void apply(typename Value::Change change) {
    current.apply(change);
    unflushed_changes.push_back(std::move(change));
  }

  template <typename Predicate>
  void flush_if(Predicate should_flush) {
    std::erase_if(unflushed_changes, [&](const auto& change) {
      if (!should_flush(change)) return false;
      durable.apply(change);
      return true;
    });
  }

  void lose_power(std::mt19937_64& random) {
    // None, some, nearly all and all: a fair coin alone would never lose just one sector of many.
    constexpr std::array<uint64_t, 6> kSurvivalPercents = {0, 10, 50, 90, 98, 100};
    const uint64_t survival_percent = kSurvivalPercents[random() % kSurvivalPercents.size()];
    flush_if([&](const auto&) { return random() % 100 < survival_percent; });
    unflushed_changes.clear();
    current = durable;
  }
};

struct Contents {
  struct SectorWrite {
    uint64_t sector_index;
    std::shared_ptr<const Sector> sector;  // Null for zeros.
    uint64_t end_offset;
  };
  struct Resize {
    uint64_t size;
  };
  using Change = std::variant<SectorWrite, Resize>;

  std::map<uint64_t, std::shared_ptr<const Sector>> sectors;
  uint64_t size = 0;

  const Sector& get_sector(uint64_t sector_index) const {
    const auto entry = sectors.find(sector_index);
    return entry == sectors.end() ? kZeroSector : *entry->second;
  }

  void apply(const Change& change) {
    std::visit([this](const auto& alternative) { apply_change(alternative); }, change);
  }

  void apply_change(const SectorWrite& write) {
    if (write.sector) {
      sectors[write.sector_index] = write.sector;
    } else {
      sectors.erase(write.sector_index);
    }
    size = std::max(size, write.end_offset);
  }

  void apply_change(const Resize& resize) {
    size = resize.size;
    sectors.erase(sectors.lower_bound((size + kSectorBytes - 1) / kSectorBytes), sectors.end());
    if (const auto last = sectors.find(size / kSectorBytes); last != sectors.end()) {
      Sector sector{};
      std::copy_n(last->second->begin(), size % kSectorBytes, sector.begin());
      last->second = std::make_shared<const Sector>(sector);
    }
  }
};

using Inode = Volatile<Contents>;

struct Names {
  // A creation has only `to`, a removal only `from`, and a rename both.
  struct Change {
    path from;
    path to;
    std::shared_ptr<Inode> inode;
  };

  std::map<path, std::shared_ptr<Inode>> inodes;

  void apply(const Change& change) {
    const auto entry = inodes.find(change.from);
    if (entry != inodes.end() && entry->second == change.inode) inodes.erase(entry);
    if (!change.to.empty()) inodes[change.to] = change.inode;
  }
};

[[noreturn]] void throw_storage_error(const path& target, std::string_view reason) {
  throw StorageError(fmt::format("{}: {}", target.string(), reason));
}

}  // namespace

struct SimulatedFileSystem::State {
  std::mutex mutex;
  std::mt19937_64 random;
  Volatile<Names> names;
  std::set<path> directories{"", "/", "."};
  uint64_t boot_count = 0;
  uint64_t operation_count = 0;
  uint64_t max_operation_count = kUnlimited;
  uint64_t capacity_bytes = kUnlimited;

  std::unique_lock<std::mutex> begin_operation(const path& target) {
    std::unique_lock lock(mutex);
    if (++operation_count > max_operation_count) throw_storage_error(target, "injected I/O error");
    return lock;
  }

  void require_directory(const path& directory) const {
    if (!directories.contains(directory)) throw_storage_error(directory, "no such directory");
  }

  std::shared_ptr<Inode> find_inode(const path& file_path) const {
    const auto entry = names.current.inodes.find(file_path);
    return entry == names.current.inodes.end() ? nullptr : entry->second;
  }

  uint64_t get_used_bytes() const {
    uint64_t used_bytes = 0;
    for (const auto& [name, inode] : names.current.inodes) used_bytes += inode->current.size;
    return used_bytes;
  }
};

class SimulatedFileSystem::OpenFile final : public File {
 public:
  OpenFile(State& state, path file_path, std::shared_ptr<Inode> inode, Caching caching)
      : state_(state),
        path_(std::move(file_path)),
        inode_(std::move(inode)),
        caching_(caching),
        boot_count_(state.boot_count) {}

  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    const auto lock = begin_operation();
    check_alignment(offset, buffer);
    const Contents& contents = inode_->current;
    const size_t total_bytes = std::min(buffer.size(), contents.size - std::min(contents.size, offset));
    for (buffer = buffer.first(total_bytes); !buffer.empty();) {
      const size_t byte_count = std::min(buffer.size(), kSectorBytes - offset % kSectorBytes);
      std::memcpy(buffer.data(), &contents.get_sector(offset / kSectorBytes)[offset % kSectorBytes],
                  byte_count);
      offset += byte_count;
      buffer = buffer.subspan(byte_count);
    }
    return total_bytes;
  }

  void write_at(uint64_t offset, std::span<const char> data) override {
    const std::lock_guard lock(state_.mutex);
    require_same_boot();
    check_alignment(offset, data);
    require_space(offset + data.size());
    if (++state_.operation_count <= state_.max_operation_count) return write_sectors(offset, data);
    write_sectors(offset, data.first(state_.random() % (data.size() / kSectorBytes + 1) * kSectorBytes));
    throw_storage_error(path_, "injected I/O error");
  }

  void write_batch(std::span<const FileWrite> writes) override {
    for (const FileWrite& write : writes) write_at(write.offset, write.data);
  }

  void flush() override {
    const std::lock_guard lock(state_.mutex);
    require_same_boot();
    has_flush_failed_ |= ++state_.operation_count > state_.max_operation_count;
    if (has_flush_failed_) throw_storage_error(path_, "injected flush error");
    inode_->flush_if([](const auto&) { return true; });
  }

  void resize(uint64_t size) override {
    const auto lock = begin_operation();
    require_space(size);
    inode_->apply(Contents::Resize{size});
  }

  uint64_t get_size() override {
    const auto lock = begin_operation();
    return inode_->current.size;
  }

 private:
  std::unique_lock<std::mutex> begin_operation() {
    auto lock = state_.begin_operation(path_);
    require_same_boot();
    return lock;
  }

  void require_same_boot() const {
    if (boot_count_ != state_.boot_count) throw_storage_error(path_, "opened before a power loss");
  }

  void require_space(uint64_t size) const {
    if (size <= inode_->current.size || state_.capacity_bytes == kUnlimited) return;
    if (state_.get_used_bytes() + size - inode_->current.size > state_.capacity_bytes) {
      throw_storage_error(path_, "No space left on device");
    }
  }

  void check_alignment(uint64_t offset, std::span<const char> buffer) const {
    const uint64_t bits = offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data());
    QUORATE_CHECK(caching_ == Caching::kBuffered || bits % kDirectIoAlignment == 0);
  }

  void write_sectors(uint64_t offset, std::span<const char> data) {
    while (!data.empty()) {
      const size_t byte_count = std::min(data.size(), kSectorBytes - offset % kSectorBytes);
      Sector sector = inode_->current.get_sector(offset / kSectorBytes);
      std::memcpy(&sector[offset % kSectorBytes], data.data(), byte_count);
      inode_->apply(Contents::SectorWrite{offset / kSectorBytes,
                                          sector == kZeroSector ? nullptr : std::make_shared<Sector>(sector),
                                          offset + byte_count});
      offset += byte_count;
      data = data.subspan(byte_count);
    }
  }

  State& state_;
  const path path_;
  const std::shared_ptr<Inode> inode_;
  const Caching caching_;
  const uint64_t boot_count_;
  bool has_flush_failed_ = false;
};

SimulatedFileSystem::SimulatedFileSystem(uint64_t seed) : state_(std::make_unique<State>()) {
  state_->random.seed(seed);
}

SimulatedFileSystem::~SimulatedFileSystem() = default;

std::unique_ptr<File> SimulatedFileSystem::open_file(const path& file_path, Caching caching) {
  const auto lock = state_->begin_operation(file_path);
  state_->require_directory(file_path.parent_path());
  auto inode = state_->find_inode(file_path);
  if (!inode) {
    inode = std::make_shared<Inode>();
    state_->names.apply({.to = file_path, .inode = inode});
  }
  return std::make_unique<OpenFile>(*state_, file_path, std::move(inode), caching);
}

bool SimulatedFileSystem::has_file(const path& file_path) {
  const auto lock = state_->begin_operation(file_path);
  return state_->find_inode(file_path) || state_->directories.contains(file_path);
}

void SimulatedFileSystem::rename_file(const path& from, const path& to) {
  const auto lock = state_->begin_operation(from);
  state_->require_directory(to.parent_path());
  const auto inode = state_->find_inode(from);
  if (!inode) throw_storage_error(from, "no such file");
  state_->names.apply({from, to, inode});
}

void SimulatedFileSystem::remove_file(const path& file_path) {
  const auto lock = state_->begin_operation(file_path);
  if (const auto inode = state_->find_inode(file_path)) state_->names.apply({file_path, {}, inode});
}

void SimulatedFileSystem::create_directory(const path& directory) {
  const auto lock = state_->begin_operation(directory);
  for (path ancestor = directory; state_->directories.insert(ancestor).second;) {
    ancestor = ancestor.parent_path();
  }
}

std::vector<std::string> SimulatedFileSystem::list_directory(const path& directory) {
  const auto lock = state_->begin_operation(directory);
  state_->require_directory(directory);
  std::set<std::string> names;
  const auto add_if_child = [&](const path& entry) {
    if (entry != directory && entry.parent_path() == directory) names.insert(entry.filename());
  };
  for (const auto& [file_path, inode] : state_->names.current.inodes) add_if_child(file_path);
  std::ranges::for_each(state_->directories, add_if_child);
  return {names.begin(), names.end()};
}

void SimulatedFileSystem::flush_directory(const path& directory) {
  const auto lock = state_->begin_operation(directory);
  state_->require_directory(directory);
  state_->names.flush_if([&](const Names::Change& change) {
    const path parent = (change.to.empty() ? change.from : change.to).parent_path();
    return parent == directory || (parent.empty() && directory == ".");
  });
}

void SimulatedFileSystem::lose_power() {
  const std::lock_guard lock(state_->mutex);
  state_->names.lose_power(state_->random);
  for (const auto& [name, inode] : state_->names.current.inodes) inode->lose_power(state_->random);
  ++state_->boot_count;
  state_->max_operation_count = kUnlimited;
}

void SimulatedFileSystem::fail_after(uint64_t operation_count) {
  const std::lock_guard lock(state_->mutex);
  state_->max_operation_count = state_->operation_count + operation_count;
}

void SimulatedFileSystem::stop_failing() {
  const std::lock_guard lock(state_->mutex);
  state_->max_operation_count = kUnlimited;
}

uint64_t SimulatedFileSystem::get_operation_count() const {
  const std::lock_guard lock(state_->mutex);
  return state_->operation_count;
}

void SimulatedFileSystem::set_capacity(uint64_t capacity_bytes) {
  const std::lock_guard lock(state_->mutex);
  state_->capacity_bytes = capacity_bytes;
}

uint64_t SimulatedFileSystem::get_used_bytes() const {
  const std::lock_guard lock(state_->mutex);
  return state_->get_used_bytes();
}

void SimulatedFileSystem::corrupt_byte(const path& file_path, uint64_t offset) {
  const std::lock_guard lock(state_->mutex);
  const auto inode = state_->find_inode(file_path);
  QUORATE_CHECK(inode && offset < inode->current.size);
  const auto mask = static_cast<char>(1 + state_->random() % 255);
  for (Contents* contents : {&inode->current, &inode->durable}) {
    if (offset >= contents->size) continue;
    Sector sector = contents->get_sector(offset / kSectorBytes);
    sector[offset % kSectorBytes] = static_cast<char>(sector[offset % kSectorBytes] ^ mask);
    contents->sectors[offset / kSectorBytes] = std::make_shared<const Sector>(sector);
  }
}

std::unique_ptr<SimulatedFileSystem> SimulatedFileSystem::clone() const {
  const std::lock_guard lock(state_->mutex);
  auto copy = std::make_unique<SimulatedFileSystem>(state_->random());
  copy->state_->directories = state_->directories;
  Volatile<Names>& names = copy->state_->names = state_->names;

  std::map<const Inode*, std::shared_ptr<Inode>> copied_inodes;
  const auto replace_with_copy = [&](std::shared_ptr<Inode>& inode) {
    std::shared_ptr<Inode>& copied_inode = copied_inodes[inode.get()];
    if (!copied_inode) copied_inode = std::make_shared<Inode>(*inode);
    inode = copied_inode;
  };
  for (auto& [name, inode] : names.current.inodes) replace_with_copy(inode);
  for (auto& [name, inode] : names.durable.inodes) replace_with_copy(inode);
  for (Names::Change& change : names.unflushed_changes) replace_with_copy(change.inode);
  return copy;
}

}  // namespace quorate
