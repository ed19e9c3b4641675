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
};

sqlite3_file* get_inner_file(sqlite3_file* file) {
  return reinterpret_cast<sqlite3_file*>(static_cast<SortFile*>(file) + 1);
}

template <auto method, typename... Arguments>
int forward_call(sqlite3_file* file, Arguments... arguments) {
  sqlite3_file* inner = get_inner_file(file);
  return (inner->pMethods->*method)(inner, arguments...);
}

int write_file(sqlite3_file* file, const void* buffer, int size, sqlite3_int64 offset) {
  if (!TemporaryFileBudget::try_grow_file(static_cast<SortFile*>(file)->charge, offset + size))
    return SQLITE_FULL;
  const int result = forward_call<&sqlite3_io_methods::xWrite>(file, buffer, size, offset);
  return result == SQLITE_FULL ? kTemporaryDiskFullCode : result;
}

int close_file(sqlite3_file* file) {
  TemporaryFileBudget::FileCharge& charge = static_cast<SortFile*>(file)->charge;
  TemporaryFileBudget::release_file(charge);
  std::destroy_at(&charge);
  return forward_call<&sqlite3_io_methods::xClose>(file);
}

// Version 1 has no memory mapping, and size hints are ignored, so only xWrite extends a file.
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = forward_call<&sqlite3_io_methods::xRead>,
    .xWrite = write_file,
    .xTruncate = forward_call<&sqlite3_io_methods::xTruncate>,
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
