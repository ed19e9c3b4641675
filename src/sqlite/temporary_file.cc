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
struct TemporaryFile : sqlite3_file {
  int64_t size_bytes = 0;  // The largest that it has had.
};

sqlite3_file* get_inner_file(sqlite3_file* file) {
  return reinterpret_cast<sqlite3_file*>(static_cast<TemporaryFile*>(file) + 1);
}

template <auto method, typename... Arguments>
int forward_call(sqlite3_file* file, Arguments... arguments) {
  sqlite3_file* inner = get_inner_file(file);
  return (inner->pMethods->*method)(inner, arguments...);
}

int write_file(sqlite3_file* file, const void* buffer, int size, sqlite3_int64 offset) {
  int64_t& size_bytes = static_cast<TemporaryFile*>(file)->size_bytes;
  if (offset + size > size_bytes) {
    if (!TemporaryFileBudget::add_bytes(offset + size - size_bytes)) return SQLITE_FULL;
    size_bytes = offset + size;
  }
  const int result = forward_call<&sqlite3_io_methods::xWrite>(file, buffer, size, offset);
  return result == SQLITE_FULL ? kTemporaryDiskFullCode : result;
}

int close_file(sqlite3_file* file) {
  TemporaryFileBudget::add_bytes(-static_cast<TemporaryFile*>(file)->size_bytes);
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

TemporaryFileBudget::TemporaryFileBudget(bool is_limited)
    : max_bytes_(is_limited ? process_limit_bytes.load() : SIZE_MAX), lease_(get_pool(), max_bytes_) {
  thread_budget = this;
}

TemporaryFileBudget::~TemporaryFileBudget() {
  thread_budget = nullptr;
}

void TemporaryFileBudget::throw_if_exceeded() const {
  if (!refused_bytes_) return;
  if (*refused_bytes_ <= max_bytes_) throw make_pool_exhausted_error();
  throw SqlException(
      sqlstate::kProgramLimitExceeded,
      fmt::format("the statement's temporary files exceed the limit of {} MiB, which equals memory_limit",
                  max_bytes_ / kMiB));
}

bool TemporaryFileBudget::add_bytes(int64_t byte_count) {
  TemporaryFileBudget* budget = thread_budget;
  if (budget == nullptr) return true;
  if (byte_count > 0) {
    const auto total_bytes = static_cast<size_t>(budget->used_bytes_ + byte_count);
    if (total_bytes > budget->max_bytes_ || !budget->lease_.try_grow(total_bytes)) {
      budget->refused_bytes_ = total_bytes;
      return false;
    }
  }
  budget->used_bytes_ += byte_count;
  return true;
}

void TemporaryFileBudget::set_limit(size_t limit_bytes) {
  process_limit_bytes = limit_bytes;
}

int get_temporary_file_struct_bytes(const sqlite3_vfs& default_vfs) {
  return static_cast<int>(sizeof(TemporaryFile)) + default_vfs.szOsFile;
}

int open_temporary_file(sqlite3_vfs& default_vfs, sqlite3_file* file, int flags, int* output_flags) {
  new (file) TemporaryFile{};
  const int result = default_vfs.xOpen(&default_vfs, nullptr, get_inner_file(file), flags, output_flags);
  if (result == SQLITE_OK) file->pMethods = &kMethods;
  return result;
}

}  // namespace quorate::sql
