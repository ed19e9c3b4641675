#include "storage/log/log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/error.h"

namespace quorate::storage {
namespace {

// A reader decodes whole frames, so a large append is split. One batch may exceed this.
constexpr size_t kMaxFrameBytes = 4 * kMiB;
constexpr Duration kRetentionDuration = std::chrono::minutes(2);
constexpr uint64_t kMaxExtraRetainedBytes = 4 * kGiB;

size_t get_payload_bytes(const Batch& batch) {
  return batch.payload ? batch.payload->size() : 0;
}

}  // namespace

size_t count_batches_in_frame(std::span<const Batch> batches) {
  size_t batch_count = 0;
  size_t frame_bytes = 0;
  for (const Batch& batch : batches) {
    frame_bytes += sizeof batch + get_payload_bytes(batch);
    if (frame_bytes > kMaxFrameBytes) break;
    ++batch_count;
  }
  return std::max<size_t>(batch_count, 1);
}

// Accumulates the result of read_batches.
class Log::BatchCollector {
 public:
  BatchCollector(Index first_index, size_t max_bytes) : next_index_(first_index), max_bytes_(max_bytes) {}

  Index get_next_index() const { return next_index_; }
  bool is_empty() const { return batches_.empty(); }
  std::vector<Batch> take_batches() { return std::move(batches_); }

  // Collects batches through `end_index`. Returns false if it stopped before that.
  bool collect(FrameReader& reader, Index end_index, const std::filesystem::path& path) {
    if (reader.seek_to_key(next_index_.value) == kSegmentHeaderKey) reader.read_frame();
    while (true) {
      const std::optional<std::string> frame = reader.read_frame();
      if (!frame) {
        throw CorruptionError(fmt::format("{} is damaged at or before index {}", path.string(), next_index_));
      }
      for (Batch& batch : decode_batches(*frame, path)) {
        if (batch.last_index < next_index_) continue;
        if (!add_batch(std::move(batch))) return false;
        if (next_index_ > end_index) return true;
      }
    }
  }

 private:
  bool add_batch(Batch batch) {
    total_bytes_ += get_payload_bytes(batch);
    if (batch.first_index != next_index_ || (!batches_.empty() && total_bytes_ > max_bytes_)) return false;
    next_index_ = batch.last_index + 1;
    batches_.push_back(std::move(batch));
    return total_bytes_ <= max_bytes_;
  }

  Index next_index_;
  size_t max_bytes_;
  size_t total_bytes_ = 0;
  std::vector<Batch> batches_;
};

Log::Log(FileSystem& file_system, const std::filesystem::path& directory, const LogOptions& options)
    : options_(options), pool_(file_system, directory, options), end_mark_(file_system, directory) {
  RecoveredLog recovered = recover_log(pool_, end_mark_.read());
  layout_ = std::move(recovered.layout);
  has_lost_batches_ = recovered.has_lost_batches;
  if (has_lost_batches_) {
    damage_evidence_ids_ = std::move(recovered.unreferenced_ids);
  } else {
    for (const SegmentId id : recovered.unreferenced_ids) pool_.release_segment(id);
  }
}

LogPosition Log::get_start() const {
  const std::lock_guard lock(mutex_);
  return layout_.get_start();
}

LogPosition Log::get_end() const {
  const std::lock_guard lock(mutex_);
  return layout_.end;
}

std::vector<LogPosition> Log::get_term_starts() const {
  const std::lock_guard lock(mutex_);
  return layout_.get_term_starts();
}

std::optional<Term> Log::find_term(Index index) const {
  const std::lock_guard lock(mutex_);
  if (index < layout_.get_start().index || index > layout_.end.index) return std::nullopt;
  Term term = layout_.get_start().term;
  for (const LogPosition& term_start : layout_.get_term_starts()) {
    if (term_start.index <= index) term = term_start.term;
  }
  return term;
}

std::vector<std::filesystem::path> Log::list_damaged_files() const {
  std::vector<std::filesystem::path> paths;
  if (end_mark_.has_file()) paths.push_back(end_mark_.get_path());
  if (!layout_.segments.empty()) paths.push_back(pool_.get_path(layout_.segments.back().id));
  for (const SegmentId id : damage_evidence_ids_) paths.push_back(pool_.get_path(id));
  return paths;
}

void Log::verify_batches_after(Index index) {
  for (size_t max_bytes = kMaxFrameBytes;;) {
    try {
      const std::vector<Batch> batches = read_batches(index + 1, max_bytes);
      if (batches.empty()) return;
      index = batches.back().last_index;
    } catch (const CorruptionError& error) {
      if (std::exchange(max_bytes, max_bytes / 2) > 0) continue;  // Narrows down the damage.
      spdlog::warn("the log may have lost flushed batches: {}", error.what());
      break;
    }
  }
  has_lost_batches_ = true;
  const std::lock_guard lock(mutex_);
  for (const LogLayout::Segment& segment : layout_.segments) {
    if (segment.start.index >= index) damage_evidence_ids_.push_back(segment.id);
  }
  layout_.truncate_after(index);
}

void Log::append(std::span<const Batch> batches) {
  run_modification([&] {
    while (!batches.empty()) {
      const size_t batch_count = count_batches_in_frame(batches);
      append_frame(batches.first(batch_count));
      batches = batches.subspan(batch_count);
    }
  });
}

void Log::truncate_after(Index index) {
  run_modification([&] {
    if (index == layout_.end.index) return;
    LogLayout layout = layout_;
    layout.truncate_after(index);
    start_segment(std::move(layout));
  });
}

void Log::reset(LogPosition position) {
  run_modification([&] { start_segment({.end = position}); });
}

void Log::trim_prefix(Index index, size_t retained_bytes) {
  // Removing a segment while older damaged files remain would look like a gap.
  if (!damage_evidence_ids_.empty()) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(retention_deadlines_, [](const auto& entry) { return entry.second < Clock::now(); });
  auto& segments = layout_.segments;
  uint64_t total_bytes = 0;
  for (const LogLayout::Segment& segment : segments) total_bytes += segment.file_bytes;
  while (segments.size() > 1 && segments[1].start.index <= index && total_bytes > retained_bytes) {
    const bool is_needed =
        !retention_deadlines_.empty() && segments[1].start.index > retention_deadlines_.begin()->first;
    if (is_needed && total_bytes - retained_bytes < kMaxExtraRetainedBytes) return;
    total_bytes -= segments.front().file_bytes;
    pool_.release_segment(segments.front().id);
    segments.pop_front();
  }
}

void Log::retain_batches_after(Index index) {
  const std::lock_guard lock(mutex_);
  retention_deadlines_[index] = Clock::now() + kRetentionDuration;
}

std::vector<Batch> Log::read_batches(Index first_index, size_t max_bytes) const {
  BatchCollector collector(first_index, max_bytes);
  const uint64_t truncation_count = truncation_count_;
  while (collect_from_segment(collector, truncation_count)) {
  }
  return collector.take_batches();
}

void Log::prepare_spare_segment(FillPaceFunction pace) {
  pool_.prepare_spare(
      std::clamp<size_t>(appended_bytes_, options_.min_segment_bytes, options_.max_segment_bytes), pace);
}

void Log::run_modification(absl::FunctionRef<void()> modification) {
  if (has_failed_) throw StorageError("the log must be reopened after an earlier I/O error");
  has_failed_ = true;
  modification();
  has_failed_ = false;
}

void Log::append_frame(std::span<const Batch> batches) {
  frame_.clear();
  encode_to(frame_, batches.size());
  for (const Batch& batch : batches) encode_to(frame_, batch);
  const uint64_t frame_bytes = uint64_t{get_frame_block_count(frame_.size())} * kLogBlockBytes;

  const auto is_segment_full = [&] {
    const LogLayout::Segment& segment = layout_.segments.back();
    const uint64_t capacity_bytes = std::max(segment.file_bytes, options_.min_segment_bytes);
    return segment.start != layout_.end && writer_->get_written_bytes() + frame_bytes > capacity_bytes;
  };
  if (!writer_ || is_segment_full()) {
    LogLayout layout = layout_;
    layout.truncate_after(layout.end.index);
    start_segment(std::move(layout));
  }
  writer_->append_frame(batches.front().first_index.value, frame_);
  end_mark_.write({layout_.segments.back().id, writer_->get_written_bytes()});
  appended_bytes_ += frame_bytes;
  if (frame_.capacity() > kMaxFrameBytes) std::string().swap(frame_);

  const std::lock_guard lock(mutex_);
  for (const Batch& batch : batches) layout_.add_batch(batch);
  uint64_t& file_bytes = layout_.segments.back().file_bytes;
  file_bytes = std::max(file_bytes, writer_->get_written_bytes());
}

void Log::start_segment(LogLayout layout) {
  const SegmentId id = pool_.acquire_segment();
  auto file = pool_.open_segment(id);
  const uint64_t file_bytes = file->get_size();
  const size_t kept_segment_count = layout.segments.size();
  layout.term_starts = layout.get_term_starts();
  writer_.emplace(std::move(file), id);
  writer_->append_frame(kSegmentHeaderKey,
                        encode(SegmentHeader{
                            .previous_id = layout.segments.empty() ? 0 : layout.segments.back().id,
                            .start = layout.end,
                            .log_start_index = layout.get_start().index,
                            .term_starts = layout.term_starts,
                            .min_file_bytes = file_bytes,
                        }));
  layout.segments.push_back({id, layout.end, file_bytes});
  end_mark_.write({id, writer_->get_written_bytes()});
  // The ID of a lost segment may be in use again, so the earlier mark must not return.
  if (has_lost_batches_) end_mark_.flush();

  for (const SegmentId evidence_id : std::exchange(damage_evidence_ids_, {}))
    pool_.release_segment(evidence_id);
  const std::lock_guard lock(mutex_);
  if (layout.end != layout_.end) ++truncation_count_;
  for (size_t index = kept_segment_count; index < layout_.segments.size(); ++index) {
    pool_.release_segment(layout_.segments[index].id);
  }
  layout_ = std::move(layout);
}

bool Log::collect_from_segment(BatchCollector& collector, uint64_t truncation_count) const {
  const Index index = collector.get_next_index();
  std::unique_lock lock(mutex_);
  // Batches from before and after a truncation must not be joined.
  if (!collector.is_empty() && truncation_count != truncation_count_) return false;
  if (index <= layout_.get_start().index || index > layout_.end.index) return false;
  const auto next = std::ranges::partition_point(
      layout_.segments, [&](const LogLayout::Segment& segment) { return segment.start.index < index; });
  const Index end_index = next == layout_.segments.end() ? layout_.end.index : next->start.index;
  const SegmentId id = std::prev(next)->id;
  const auto file = pool_.open_segment(id);  // The lock keeps the file from being reclaimed first.
  lock.unlock();

  try {
    FrameReader reader(*file, id);
    return collector.collect(reader, end_index, pool_.get_path(id));
  } catch (const CorruptionError&) {
    lock.lock();
    if (std::ranges::count(layout_.segments, id, &LogLayout::Segment::id) != 0) throw;
    return false;  // The file was recycled during the read.
  }
}

}  // namespace quorate::storage
