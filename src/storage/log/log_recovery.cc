#include "storage/log/log_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <map>

#include "base/check.h"
#include "base/codec.h"
#include "base/error.h"

namespace quorate::storage {
namespace {

// How much of a file without a header is searched for proof that it once had one. Most are spares.
constexpr uint64_t kMaxHeaderlessScanBytes = 1 * kMiB;

template <typename T>
T decode_frame(std::string_view frame, const std::filesystem::path& path) {
  try {
    return Decoder(frame).read<T>();
  } catch (const DecodeError& error) {
    throw CorruptionError(fmt::format("{} has a malformed frame: {}", path.string(), error.what()));
  }
}

class Recovery {
 public:
  explicit Recovery(const SegmentPool& pool) : pool_(pool) {}

  RecoveredLog recover(LogEndMark::Position marked_end) && {
    for (const SegmentId id : pool_.get_initial_ids()) read_header(id);
    const SegmentId newest_id = files_.empty() ? 0 : files_.rbegin()->first;
    if (!damaged_ids_.empty() && *damaged_ids_.rbegin() > newest_id) {
      report_damage(*damaged_ids_.rbegin(), "its header is damaged");
    }
    if (newest_id != 0) {
      link_segments(newest_id);
      scan_last_segment();
    }
    if (!log_.has_lost_batches && end_ < marked_end) {
      report_damage(marked_end.segment_id,
                    fmt::format("{} bytes of it were flushed, but the log ends at index {}",
                                marked_end.flushed_bytes, log_.layout.end.index));
    }
    for (const LogLayout::Segment& segment : log_.layout.segments) referenced_ids_.insert(segment.id);
    std::ranges::set_difference(pool_.get_initial_ids(), referenced_ids_,
                                std::back_inserter(log_.unreferenced_ids));
    return std::move(log_);
  }

 private:
  struct SegmentFile {
    SegmentHeader header;
    uint64_t file_bytes;
  };

  void read_header(SegmentId id) {
    const auto file = pool_.open_segment(id);
    FrameReader reader(*file, id);
    const std::optional<std::string> frame = reader.read_frame();
    if (!frame) {
      if (reader.is_frame_damaged(kMaxHeaderlessScanBytes)) damaged_ids_.insert(id);
      return;
    }
    const std::filesystem::path path = pool_.get_path(id);
    if (const auto version = decode_frame<uint32_t>(*frame, path); version != kLogFormatVersion) {
      throw StorageError(fmt::format("{} has format version {}, but this release reads version {}",
                                     path.string(), version, kLogFormatVersion));
    }
    files_[id] = {decode_frame<SegmentHeader>(*frame, path), file->get_size()};
  }

  // Follows the headers back from `id`. At a gap, only the segments before it are kept.
  void link_segments(SegmentId id) {
    while (id != 0) {
      if (const auto entry = files_.find(id); entry != files_.end()) {
        log_.layout.segments.push_front({id, entry->second.header.start, entry->second.file_bytes});
        const Index log_start_index = files_.at(log_.layout.segments.back().id).header.log_start_index;
        id = entry->second.header.start.index > log_start_index ? entry->second.header.previous_id : 0;
        continue;
      }
      // Trimming removes files in ascending order, so a trimmed file has no older one.
      const auto next = files_.upper_bound(id);
      const bool has_older_file = next != files_.begin();
      if (has_older_file || damaged_ids_.contains(id)) report_damage(id, "it is missing or has no header");
      if (!has_older_file) return;
      log_.layout.segments.clear();
      id = std::prev(next)->first;
    }
  }

  void scan_last_segment() {
    LogLayout& layout = log_.layout;
    const SegmentId id = layout.segments.back().id;
    const auto& [header, file_bytes] = files_.at(id);
    layout.end = header.start;
    layout.term_starts = header.term_starts;

    const auto file = pool_.open_segment(id);
    file->flush();  // The previous process may have ended between a write and its flush.
    FrameReader reader(*file, id);
    reader.read_frame();
    while (const std::optional<std::string> frame = reader.read_frame()) {
      for (const Batch& batch : decode_batches(*frame, pool_.get_path(id))) layout.add_batch(batch);
    }
    end_ = {id, reader.get_read_bytes()};
    if (file_bytes < header.min_file_bytes || reader.is_frame_damaged(std::numeric_limits<uint64_t>::max())) {
      report_damage(id, fmt::format("it is damaged after index {}", layout.end.index));
    }
  }

  void report_damage(SegmentId id, std::string_view reason) {
    spdlog::warn("log segment {} may have lost flushed batches: {}", pool_.get_path(id).string(), reason);
    log_.has_lost_batches = true;
  }

  const SegmentPool& pool_;
  std::map<SegmentId, SegmentFile> files_;  // Those with an intact header.
  std::set<SegmentId> damaged_ids_;
  std::set<SegmentId> referenced_ids_;
  LogEndMark::Position end_;
  RecoveredLog log_;
};

}  // namespace

std::vector<LogPosition> LogLayout::get_term_starts() const {
  const Index first_index = get_start().index + 1;
  if (first_index > end.index) return {};
  const auto first = std::prev(std::ranges::upper_bound(term_starts, first_index, {}, &LogPosition::index));
  std::vector<LogPosition> positions(first, term_starts.end());
  positions.front().index = first_index;
  return positions;
}

void LogLayout::add_batch(const Batch& batch) {
  QUORATE_CHECK(batch.first_index == end.index + 1 && batch.last_index >= batch.first_index);
  if (term_starts.empty() || term_starts.back().term != batch.term) {
    term_starts.push_back({batch.first_index, batch.term});
  }
  end = {batch.last_index, batch.term};
}

void LogLayout::truncate_after(Index index) {
  const LogPosition start = get_start();
  QUORATE_CHECK(start.index <= index && index <= end.index);
  std::erase_if(term_starts, [&](const LogPosition& position) { return position.index > index; });
  end = index == start.index ? start : LogPosition{index, term_starts.back().term};
  while (!segments.empty() && segments.back().start.index >= index) segments.pop_back();
}

RecoveredLog recover_log(const SegmentPool& pool, LogEndMark::Position marked_end) {
  return Recovery(pool).recover(marked_end);
}

std::vector<Batch> decode_batches(std::string_view frame, const std::filesystem::path& path) {
  return decode_frame<std::vector<Batch>>(frame, path);
}

}  // namespace quorate::storage
