#include "sqlite/temporary_file.h"

#include <fmt/format.h>

#include <new>

namespace quorate::sql {
namespace {

constinit thread_local TemporaryFileBudget* thread_budget = nullptr;
constinit std::atomic<size_t> process_limit_bytes = SIZE_MAX;

// It has no limit of its own, so the limit of one budget is also that of the sum.
MemoryPool& get_pool() {
  static MemoryPool pool("temporary_files");
  return pool;
}

// The default VFS's file follows it in memory.
struct SortFile : sqlite3_file {
  TemporaryFileBudget::FileCharge charge;
  BlockChecksums checksums{/*block_bytes=*/4 * kKiB};  // SQLite reads and writes pages of this size.
};

sqlite3_file* get_inner_file(sqlite3_file* file) {
  return reinterpret_cast<sqlite3_file*>(static_cast<SortFile*>(file) + 1);
}

template <auto method, typename... Arguments>
int forward_call(sqlite3_file* file, Arguments... arguments) {
  sqlite3_file* inner = get_inner_file(file);
  return (inner->pMethods->*method)(inner, arguments...);
}

auto make_reader(sqlite3_file* file) {
  return [file](uint64_t offset, std::span<char> output) {
    const int code = forward_call<&sqlite3_io_methods::xRead>(file, static_cast<void*>(output.data()),
                                                              static_cast<int>(output.size()),
                                                              static_cast<sqlite3_int64>(offset));
    return code == SQLITE_IOERR_SHORT_READ ? BlockChecksums::kMismatch : code;
  };
}

// `operation` takes the file's BlockChecksums, and returns the code of one of their methods.
int use_checksums(sqlite3_file* file, auto operation) {
  try {
    const int code = operation(static_cast<SortFile*>(file)->checksums);
    return code == BlockChecksums::kMismatch ? SQLITE_IOERR_DATA : code;
  } catch (const std::bad_alloc&) {
    return SQLITE_IOERR_NOMEM;
  }
}

int read_file(sqlite3_file* file, void* buffer, int size, sqlite3_int64 offset) {
  return use_checksums(file, [&](const BlockChecksums& checksums) {
    const std::span output(static_cast<char*>(buffer), size);
    const auto stored_bytes =
        std::clamp<int64_t>(static_cast<int64_t>(checksums.get_size()) - offset, 0, size);
    std::ranges::fill(output.subspan(stored_bytes), 0);
    const int code =
        stored_bytes == 0 ? 0 : checksums.read_range(offset, output.first(stored_bytes), make_reader(file));
    return code == 0 && stored_bytes < size ? SQLITE_IOERR_SHORT_READ : code;
  });
}

int write_file(sqlite3_file* file, const void* buffer, int size, sqlite3_int64 offset) {
  if (!TemporaryFileBudget::try_grow_file(static_cast<SortFile*>(file)->charge, offset + size))
    return SQLITE_FULL;
  const auto write = [&](uint64_t, std::span<const char>) {
    const int code = forward_call<&sqlite3_io_methods::xWrite>(file, buffer, size, offset);
    return code == SQLITE_FULL ? kTemporaryDiskFullCode : code;
  };
  return use_checksums(file, [&](BlockChecksums& checksums) {
    return checksums.write_range(offset, std::span(static_cast<const char*>(buffer), size), make_reader(file),
                                 write);
  });
}

int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  return use_checksums(file, [&](BlockChecksums& checksums) {
    const int code = checksums.truncate(std::min<uint64_t>(size, checksums.get_size()), make_reader(file));
    return code != 0 ? code : forward_call<&sqlite3_io_methods::xTruncate>(file, size);
  });
}

int close_file(sqlite3_file* file) {
  const int code = forward_call<&sqlite3_io_methods::xClose>(file);
  TemporaryFileBudget::release_file(static_cast<SortFile*>(file)->charge);
  std::destroy_at(static_cast<SortFile*>(file));
  // SQLite clears `pMethods` afterwards.
  new (file) sqlite3_file{};
  return code;
}

// Version 1 has no memory mapping, and size hints are ignored, so only xWrite extends a file.
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = forward_call<&sqlite3_io_methods::xSync>,
    .xFileSize = forward_call<&sqlite3_io_methods::xFileSize>,
    .xLock = forward_call<&sqlite3_io_methods::xLock>,
    .xUnlock = forward_call<&sqlite3_io_methods::xUnlock>,
    .xCheckReservedLock = forward_call<&sqlite3_io_methods::xCheckReservedLock>,
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = forward_call<&sqlite3_io_methods::xSectorSize>,
    .xDeviceCharacteristics = forward_call<&sqlite3_io_methods::xDeviceCharacteristics>,
};

}  // namespace

TemporaryFileBudget::TemporaryFileBudget(TemporaryFileLimit limit)
    : limit_(limit),
      max_bytes_(limit == TemporaryFileLimit::kCommand ? process_limit_bytes.load() : SIZE_MAX),
      lease_(get_pool(), max_bytes_) {
  thread_budget = this;
}

TemporaryFileBudget::~TemporaryFileBudget() {
  thread_budget = nullptr;
}

void TemporaryFileBudget::throw_if_exceeded() const {
  if (!refused_bytes_) return;
  if (limit_ == TemporaryFileLimit::kDiskQuota) throw SqlException(make_disk_quota_error());
  if (*refused_bytes_ <= max_bytes_) throw make_pool_exhausted_error();
  throw SqlException(
      sqlstate::kProgramLimitExceeded,
      fmt::format("the statement's temporary files exceed the limit of {} MiB, which equals memory_limit",
                  max_bytes_ / kMiB));
}

bool TemporaryFileBudget::try_grow_file(FileCharge& charge, int64_t size_bytes) {
  TemporaryFileBudget* budget = thread_budget;
  if (budget == nullptr || size_bytes <= charge.size_bytes) return true;
  const int64_t added_bytes = size_bytes - charge.size_bytes;
  const auto total_bytes = static_cast<size_t>(budget->used_bytes_ + added_bytes);
  const bool uses_quota = budget->limit_ == TemporaryFileLimit::kDiskQuota;
  if (uses_quota ? !charge.disk_lease.try_grow(size_bytes)
                 : total_bytes > budget->max_bytes_ || !budget->lease_.try_grow(total_bytes)) {
    budget->refused_bytes_ = total_bytes;
    return false;
  }
  charge.size_bytes = size_bytes;
  if (!uses_quota) {
    charge.budget_bytes += added_bytes;
    budget->used_bytes_ += added_bytes;
  }
  return true;
}

void TemporaryFileBudget::release_file(const FileCharge& charge) {
  if (thread_budget != nullptr) thread_budget->used_bytes_ -= charge.budget_bytes;
}

void TemporaryFileBudget::set_limit(size_t limit_bytes) {
  process_limit_bytes = limit_bytes;
}

void set_default_temporary_directory(const std::filesystem::path& directory) {
  if (secure_getenv("TMPDIR") == nullptr && secure_getenv("SQLITE_TMPDIR") == nullptr)
    sqlite3_temp_directory = sqlite3_mprintf("%s", directory.c_str());
}

int get_temporary_file_struct_bytes(const sqlite3_vfs& default_vfs) {
  return static_cast<int>(sizeof(SortFile)) + default_vfs.szOsFile;
}

int open_temporary_file(sqlite3_vfs& default_vfs, sqlite3_file* file, int flags, int* output_flags) {
  new (file) SortFile{};
  const int result = default_vfs.xOpen(&default_vfs, nullptr, get_inner_file(file), flags, output_flags);
  if (result == SQLITE_OK) file->pMethods = &kMethods;
  return result;
}

}  // namespace quorate::sql
