#include "base/temporary_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <functional>

#include "base/metrics.h"
#include "base/sqlstate.h"
#include "base/thread.h"

namespace quorate {
namespace {

// A lease grows in steps, since each costs a system call.
constexpr uint64_t kLeaseStepBytes = 256 * kKiB;
// Closing a file frees its blocks and cached pages, at a few gigabytes a second.
constexpr uint64_t kMaxBytesClosedInline = 8 * kMiB;
// A parser looks at a few bytes past those that it has consumed.
constexpr size_t kLookaheadBytes = 4 * kKiB;

struct Quota {
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::optional<uint64_t> limit_bytes;
  std::atomic<uint64_t> used_bytes = 0;
  prometheus::Gauge& gauge =
      metrics::get_gauge("quorate_temporary_file_bytes", "Disk space of long reads and large loads");

  uint64_t compute_limit_bytes() const {
    if (limit_bytes) return *limit_bytes;
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(directory, error);
    return error ? UINT64_MAX : (space.available + used_bytes) / 2;  // The write then reports the cause.
  }
};

Quota& get_quota() {
  static Quota quota;
  return quota;
}

[[noreturn]] void throw_file_error(std::string_view operation, int code) {
  throw SqlException(
      code == ENOSPC || code == EDQUOT ? sqlstate::kDiskFull : sqlstate::kIoError,
      fmt::format("could not {} a temporary file in {}: {}", operation, get_quota().directory.string(),
                  code == BlockChecksums::kMismatch ? "a block fails its checksum"
                                                    : std::generic_category().message(code)));
}

}  // namespace

void configure_temporary_files(std::filesystem::path directory, std::optional<uint64_t> limit_bytes) {
  get_quota().directory = std::move(directory);
  get_quota().limit_bytes = limit_bytes;
}

bool DiskLease::try_grow(uint64_t total_bytes) {
  if (total_bytes <= leased_bytes_) return true;
  Quota& quota = get_quota();
  const uint64_t added_bytes = std::max(total_bytes - leased_bytes_, kLeaseStepBytes);
  const uint64_t limit_bytes = quota.compute_limit_bytes();
  if (quota.used_bytes.fetch_add(added_bytes) + added_bytes > limit_bytes) {
    quota.used_bytes -= added_bytes;
    return false;
  }
  leased_bytes_ += added_bytes;
  quota.gauge.Increment(static_cast<double>(added_bytes));
  return true;
}

void DiskLease::shrink(uint64_t total_bytes) {
  if (leased_bytes_ <= total_bytes) return;
  const uint64_t released_bytes = std::exchange(leased_bytes_, total_bytes) - total_bytes;
  get_quota().used_bytes -= released_bytes;
  get_quota().gauge.Decrement(static_cast<double>(released_bytes));
}

Error make_disk_quota_error() {
  const Quota& quota = get_quota();
  return {.sqlstate = sqlstate::kProgramLimitExceeded,
          .message = fmt::format("this node's temporary files exceed temporary_file_limit ({} MiB{})",
                                 quota.compute_limit_bytes() / kMiB,
                                 quota.limit_bytes ? "" : ", half of the free space of their disk")};
}

TemporaryFile::TemporaryFile(size_t block_bytes) : checksums_(block_bytes) {
  std::string path = get_quota().directory / "temporary-XXXXXX";
  const int number = mkostemp(path.data(), O_CLOEXEC);
  if (number < 0) throw_file_error("create", errno);
  descriptor_ = Descriptor(number, "mkostemp");
  unlink(path.c_str());
}

TemporaryFile::~TemporaryFile() {
  if (get_size() <= kMaxBytesClosedInline) return;
  try {
    start_thread("close_file", [descriptor = std::move(descriptor_)]() mutable { descriptor = {}; }).detach();
  } catch (const std::system_error& error) {  // The thread's function has closed the file here.
    spdlog::warn("cannot start a thread to close a temporary file: {}", error.what());
  }
}

void TemporaryFile::write_at(uint64_t offset, std::span<const char> data) {
  if (!lease_.try_grow(offset + data.size())) throw SqlException(make_disk_quota_error());
  const auto write = [&](uint64_t position, std::span<const char> rest) {
    while (!rest.empty()) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(
          pwrite(descriptor_.get_number(), rest.data(), rest.size(), static_cast<off_t>(position)));
      if (byte_count < 0) return errno;
      position += byte_count;
      rest = rest.subspan(byte_count);
    }
    return 0;
  };
  if (const int code =
          checksums_.write_range(offset, data, std::bind_front(&TemporaryFile::read_unchecked, this), write))
    throw_file_error("write", code);
}

void TemporaryFile::read_at(uint64_t offset, std::span<char> output) const {
  if (const int code =
          checksums_.read_range(offset, output, std::bind_front(&TemporaryFile::read_unchecked, this)))
    throw_file_error("read", code);
}

int TemporaryFile::read_unchecked(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(
        pread(descriptor_.get_number(), output.data(), output.size(), static_cast<off_t>(offset)));
    if (byte_count <= 0) return byte_count == 0 ? EIO : errno;
    offset += byte_count;
    output = output.subspan(byte_count);
  }
  return 0;
}

FileMapping::FileMapping(const TemporaryFile& file) : file_(file) {
  void* const address =
      mmap(nullptr, file.get_size(), PROT_READ, MAP_SHARED, file.descriptor_.get_number(), 0);
  if (address == MAP_FAILED) throw_file_error("map", errno);
  bytes_ = {static_cast<char*>(address), file.get_size()};
  madvise(address, bytes_.size(), MADV_SEQUENTIAL);
}

FileMapping::~FileMapping() {
  munmap(bytes_.data(), bytes_.size());
}

// The check follows the use, since a block whose write-back has failed reads correctly until it is evicted.
void FileMapping::check_and_release(size_t offset) {
  const size_t checked_end = std::min(offset + kLookaheadBytes, bytes_.size());
  std::vector<char> buffer(std::min(checked_end - checked_bytes_, kMiB));
  for (size_t position = checked_bytes_; position < checked_end; position += buffer.size())
    file_.read_at(position, std::span(buffer).first(std::min(buffer.size(), checked_end - position)));
  checked_bytes_ = offset;
  const size_t end = offset - offset % kMiB;
  if (end <= released_bytes_) return;
  madvise(&bytes_[released_bytes_], end - released_bytes_, MADV_DONTNEED);
  released_bytes_ = end;
}

}  // namespace quorate
