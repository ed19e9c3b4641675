#include "storage/log/log_segment_pool.h"

#include <absl/strings/numbers.h>

#include "base/error.h"

namespace quorate::storage {
namespace {

constexpr size_t kMaxSpareCount = 4;
constexpr size_t kZeroFillWriteBytes = 256 * kKiB;
constexpr size_t kZeroFillFlushBytes = 4 * kMiB;

}  // namespace

SegmentPool::SegmentPool(FileSystem& file_system, std::filesystem::path directory, const LogOptions& options)
    : file_system_(file_system), directory_(std::move(directory)), options_(options) {
  file_system_.create_directory(directory_);
  file_system_.flush_directory(directory_);  // The previous process may have ended before its flush.
  for (const std::filesystem::path name : file_system_.list_directory(directory_)) {
    SegmentId id = 0;
    if (absl::SimpleAtoi(name.stem().string(), &id) && id != 0 && get_path(id).filename() == name) {
      initial_ids_.push_back(id);
      last_id_ = id;
    }
  }
}

std::filesystem::path SegmentPool::get_path(SegmentId id) const {
  return directory_ / fmt::format("{:010}.log", id);
}

std::unique_ptr<File> SegmentPool::open_segment(SegmentId id) const {
  return file_system_.open_file(get_path(id), Caching::kDirect);
}

SegmentId SegmentPool::acquire_segment() {
  const std::lock_guard lock(naming_mutex_);
  while (spare_ids_.empty() && reclaim_oldest_released(options_.min_segment_bytes)) {
  }
  if (spare_ids_.empty()) {
    open_segment(++last_id_);
    file_system_.flush_directory(directory_);
    return last_id_;
  }
  const SegmentId id = spare_ids_.front();
  spare_ids_.pop_front();
  return id;
}

void SegmentPool::release_segment(SegmentId id) {
  const std::lock_guard lock(released_mutex_);
  released_ids_.insert(id);
}

void SegmentPool::prepare_spare(size_t size, FillPaceFunction pace) {
  while (true) {
    const std::lock_guard lock(naming_mutex_);
    if (reclaim_oldest_released(size / 2)) continue;
    if (!spare_ids_.empty()) return;
    break;
  }
  const std::filesystem::path path = directory_ / "spare.tmp";
  try {
    write_zeros(path, size, pace);
  } catch (const StorageError&) {
    file_system_.remove_file(path);  // On a full disk, the log itself needs the space.
    throw;
  }
  const std::lock_guard lock(naming_mutex_);
  add_spare(path);
}

bool SegmentPool::reclaim_oldest_released(size_t min_spare_bytes) {
  std::unique_lock lock(released_mutex_);
  if (released_ids_.empty()) return false;
  const SegmentId id = *released_ids_.begin();
  lock.unlock();

  const auto file = open_segment(id);
  const uint64_t size = file->get_size();
  if (spare_ids_.size() < kMaxSpareCount && size >= min_spare_bytes &&
      size <= 2 * options_.max_segment_bytes) {
    file->flush();  // Its next header records its size, which a crashed process may not have flushed.
    add_spare(get_path(id));
  } else {
    file_system_.remove_file(get_path(id));
    file_system_.flush_directory(directory_);
  }
  lock.lock();
  released_ids_.erase(id);
  return true;
}

void SegmentPool::add_spare(const std::filesystem::path& source) {
  file_system_.rename_file(source, get_path(++last_id_));
  file_system_.flush_directory(directory_);
  spare_ids_.push_back(last_id_);
}

void SegmentPool::write_zeros(const std::filesystem::path& path, size_t size, FillPaceFunction pace) {
  const auto file = file_system_.open_file(path, Caching::kDirect);
  file->resize(0);
  const AlignedBuffer zeros(kZeroFillWriteBytes);
  size = round_up_to_direct_io_alignment(size);
  for (size_t offset = 0; offset < size && pace(offset);) {
    const size_t byte_count = std::min(zeros.size(), size - offset);
    file->write_at(offset, zeros.get_span(0, byte_count));
    offset += byte_count;
    if (offset % kZeroFillFlushBytes == 0) file->flush();
  }
  file->resize(size);
  file->flush();
}

}  // namespace quorate::storage
