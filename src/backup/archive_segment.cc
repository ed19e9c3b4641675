#include "backup/archive_segment.h"

#include <absl/strings/numbers.h>

#include "backup/files.h"
#include "base/error.h"
#include "dialect/types/types.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSegmentExtension = ".segment";

fs::path get_segment_path(const fs::path& directory, Index first_index) {
  return directory / fmt::format("{:020}{}", first_index, kSegmentExtension);
}

}  // namespace

std::vector<Index> list_segments(const fs::path& directory) {
  std::vector<Index> first_indexes;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (Index index;
        path.extension() == kSegmentExtension && absl::SimpleAtoi(path.stem().string(), &index.value)) {
      first_indexes.push_back(index);
    }
  }
  std::ranges::sort(first_indexes);
  return first_indexes;
}

ArchiveSegment read_segment(const fs::path& directory, Index first_index, consensus::ClusterId cluster_id) {
  const fs::path path = get_segment_path(directory, first_index);
  VersionedContents file = read_input_with_semantics(path, kArchiveFormatVersion);
  if (file.version <= 2) encode_to(file.contents, std::optional<Term>());
  auto segment = decode<ArchiveSegment>(file.contents);
  if (segment.cluster_id != cluster_id) {
    throw StorageError(fmt::format("{} belongs to another cluster: its cluster ID is {:016x}, not {:016x}",
                                   path.string(), segment.cluster_id, cluster_id));
  }
  if (segment.batches.empty()) throw CorruptionError(fmt::format("{} holds no batch", path.string()));
  return segment;
}

void write_segment(const fs::path& directory, const ArchiveSegment& segment) {
  write_checked_file(get_posix_file_system(),
                     get_segment_path(directory, segment.batches.front().first_index), kArchiveFormatVersion,
                     encode(segment));
}

std::string format_time(int64_t time_us) {
  return sql::format_timestamp(time_us) + "Z";
}

}  // namespace quorate::backup
