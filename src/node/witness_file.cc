#include "node/witness_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <cstring>

#include "node/restart_state.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kWitnessVersion = 1;
constexpr std::string_view kNamePrefix = "quorate-";
constexpr const char* kExtension = ".witness";
// A data directory is missing for a while when an operator replaces it, which is when the witness matters.
constexpr std::chrono::hours kMinObsoleteAge{1};

// Read before main, since getenv must not overlap another thread's setenv.
const char* const kRuntimeDirectories = std::getenv("RUNTIME_DIRECTORY");

fs::path get_witness_directory() {
  if (kRuntimeDirectories == nullptr) return "/dev/shm";
  const std::string_view paths = kRuntimeDirectories;
  return paths.substr(0, paths.find(':'));
}

fs::path make_witness_path(const ClusterConfig& config, const NodeConfig& self) {
  const uint64_t hash =
      XXH3_64bits_withSeed(config.secret.data(), config.secret.size(), make_node_id(self).value);
  return get_witness_directory() / fmt::format("{}{}-{:016x}{}", kNamePrefix, self.name, hash, kExtension);
}

template <size_t Size>
std::array<char, Size> make_field(std::string_view text) {
  std::array<char, Size> field{};
  text.copy(field.data(), Size - 1);
  return field;
}

// Other users can create files in /dev/shm.
bool is_own_file(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid() &&
         status.st_nlink == 1;
}

bool is_missing(const fs::path& path) {
  std::error_code ignored;
  return fs::status(path, ignored).type() == fs::file_type::not_found;
}

}  // namespace

struct WitnessFile::Contents {
  static constexpr size_t kBootIdBytes = 40;
  static constexpr size_t kPathBytes = 3072;

  std::array<char, kPathBytes> data_directory;  // First in every version.
  uint32_t version;
  std::array<char, kBootIdBytes> boot_id;
  std::atomic<uint32_t> slot_number;  // From 1, of the current witness. 0 if there is none.
  std::array<consensus::Witness, 2> slots;
};

WitnessFile::WitnessFile(const ClusterConfig& config, const NodeConfig& self, const fs::path& data_directory)
    : path_(make_witness_path(config, self)) {
  try {
    map_file();
  } catch (const std::runtime_error& error) {
    spdlog::warn(
        "cannot use the witness file {}: {}; every start of this node counts as a reboot of its machine",
        path_.string(), error.what());
    return;
  }
  const auto boot_id = make_field<Contents::kBootIdBytes>(read_boot_id());
  if (contents_->version != kWitnessVersion || contents_->boot_id != boot_id || contents_->slot_number > 2) {
    contents_->slot_number = 0;
    contents_->version = kWitnessVersion;
    contents_->boot_id = boot_id;
  }
  contents_->data_directory = make_field<Contents::kPathBytes>(fs::absolute(data_directory).string());
  spdlog::info("the witness file is {}", path_.string());
  remove_obsolete_witness_files();
}

WitnessFile::~WitnessFile() {
  if (contents_ != nullptr) munmap(contents_, sizeof(Contents));
}

void WitnessFile::map_file() {
  struct statfs file_system{};
  check_system_call(statfs(path_.parent_path().c_str(), &file_system), "statfs");
  if (file_system.f_type != TMPFS_MAGIC) throw std::runtime_error("its directory is not on a tmpfs");
  descriptor_ = {open(path_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR), "open"};
  const int number = descriptor_.get_number();
  if (!is_own_file(number)) throw std::runtime_error("it is not a regular file of this user");
  check_system_call(flock(number, LOCK_SH), "flock");
  check_system_call(futimens(number, nullptr), "futimens");
  // A store to an unallocated page of a full tmpfs would raise SIGBUS.
  if (const int error = posix_fallocate(number, 0, sizeof(Contents)); error != 0)
    throw std::system_error(error, std::generic_category(), "fallocate");
  void* address = mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED, number, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
  contents_ = static_cast<Contents*>(address);
}

std::optional<consensus::Witness> WitnessFile::read_witness() const {
  if (contents_ == nullptr || contents_->slot_number == 0) return std::nullopt;
  return contents_->slots.at(contents_->slot_number - 1);
}

void WitnessFile::store_witness(const consensus::Witness& witness) {
  static_assert(std::is_trivially_copyable_v<consensus::Witness>);
  if (contents_ == nullptr) return;
  const uint32_t slot_number = contents_->slot_number.load(std::memory_order_relaxed) == 1 ? 2 : 1;
  contents_->slots.at(slot_number - 1) = witness;
  contents_->slot_number.store(slot_number, std::memory_order_release);
}

void WitnessFile::remove_file() const {
  if (contents_ != nullptr) unlink(path_.c_str());
}

void remove_obsolete_witness_files() {
  std::error_code error;
  for (fs::directory_iterator entry(get_witness_directory(), error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const fs::path& path = entry->path();
    if (path.extension() != kExtension || !path.filename().string().starts_with(kNamePrefix)) continue;
    const int descriptor = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (descriptor < 0) continue;
    const Descriptor owner(descriptor, "open");
    std::array<char, WitnessFile::Contents::kPathBytes> text{};
    if (is_own_file(descriptor) && read(descriptor, text.data(), text.size() - 1) >= 0) {
      const fs::path data_directory = text.data();  // Empty while the file is being created.
      std::error_code ignored;
      const bool is_old =
          fs::last_write_time(path, ignored) < fs::file_time_type::clock::now() - kMinObsoleteAge;
      const bool is_obsolete = is_old ? is_missing(data_directory)
                                      : !data_directory.empty() && is_missing(data_directory.parent_path());
      if (is_obsolete && flock(descriptor, LOCK_EX | LOCK_NB) == 0) unlink(path.c_str());
    }
  }
}

}  // namespace quorate::node
