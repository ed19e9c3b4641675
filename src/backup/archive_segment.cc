#include "backup/archive_segment.h"

#include <absl/strings/numbers.h>

#include "backup/files.h"
#include "base/error.h"
#include "sql/dialect/types.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSegmentExtension = ".segment";

}  // namespace

std::map<Index, fs::path> list_segments(const fs::path& directory) {
  std::map<Index, fs::path> paths;
  for (const fs::path name : get_posix_file_system().list_directory(directory)) {
    if (Index index;
        name.extension() == kSegmentExtension && absl::SimpleAtoi(name.stem().string(), &index.value)) {
      paths.emplace(index, directory / name);
    }
  }
  return paths;
}

ArchiveSegment read_segment(const fs::path& path, consensus::ClusterId cluster_id) {
  auto segment = decode<ArchiveSegment>(read_checked_input(path, kArchiveFormatVersion));
  if (segment.cluster_id != cluster_id) {
    throw StorageError(fmt::format("{} belongs to another cluster: its cluster ID is {:016x}, not {:016x}",
                                   path.string(), segment.cluster_id, cluster_id));
  }
  if (segment.batches.empty()) throw CorruptionError(fmt::format("{} holds no batch", path.string()));
  return segment;
}

void write_segment(const fs::path& directory, const ArchiveSegment& segment) {
  const std::string name = fmt::format("{:020}{}", segment.batches.front().first_index, kSegmentExtension);
  write_checked_file(get_posix_file_system(), directory / name, kArchiveFormatVersion, encode(segment));
}

std::string format_time(int64_t time_us) {
  return sql::format_timestamp(time_us) + "Z";
}

}  // namespace quorate::backup
