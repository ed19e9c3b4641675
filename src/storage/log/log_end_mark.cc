#include "storage/log/log_end_mark.h"

#include <xxhash.h>

#include <array>

#include "storage/bad_sectors.h"

namespace quorate::storage {
namespace {

// The segment ID, the flushed bytes and the checksum of both. It lies in one sector, so no write tears it.
using Words = std::array<uint64_t, 3>;

Words make_words(LogEndMark::Position position) {
  Words words{position.segment_id, position.flushed_bytes};
  words.back() = XXH3_64bits(words.data(), sizeof words - sizeof words.back());
  return words;
}

std::span<char> get_bytes(Words& words) {
  return {reinterpret_cast<char*>(words.data()), sizeof words};
}

}  // namespace

LogEndMark::Position LogEndMark::read() const {
  if (!has_file()) return {};
  Words words{};
  read_around_bad_sectors(*file_system_.open_file(path_, Caching::kBuffered), 0, get_bytes(words));
  const Position position{static_cast<SegmentId>(words[0]), words[1]};
  return make_words(position) == words ? position : Position();
}

void LogEndMark::write(Position position) {
  if (!file_) {
    const bool is_new = !has_file();
    file_ = file_system_.open_file(path_, Caching::kBuffered);
    // The kernel reads a sector before it writes a part of it, so an unreadable one must go.
    if (!is_new && make_words(read()) == make_words({})) file_->resize(0);
    if (is_new) file_system_.flush_directory(path_.parent_path());
  }
  Words words = make_words(position);
  file_->write_at(0, get_bytes(words));
  has_unflushed_write_ = true;
}

void LogEndMark::flush() {
  const std::lock_guard lock(flush_mutex_);
  if (has_unflushed_write_.exchange(false)) file_->flush();
}

}  // namespace quorate::storage
