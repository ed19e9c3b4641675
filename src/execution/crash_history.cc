#include "execution/crash_history.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/error.h"

namespace quorate::execution {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxPositionCount = 16;

}  // namespace

CrashHistory::CrashHistory(FileSystem& file_system, const std::filesystem::path& directory)
    : file_system_(file_system), path_(directory / "crashes") {
  try {
    if (const auto stored = read_checked_file(file_system_, path_, kFormatVersion)) {
      positions_ = decode<std::vector<LogPosition>>(*stored);
    }
  } catch (const CorruptionError& error) {
    spdlog::warn("{}; earlier crashes are forgotten", error.what());
  }
}

void CrashHistory::record_crash(LogPosition position) const {
  std::vector<LogPosition> positions = positions_;
  std::erase(positions, make_retry_key(position));
  if (positions.size() == kMaxPositionCount) positions.erase(positions.begin());
  positions.push_back(position);
  write_checked_file(file_system_, path_, kFormatVersion, encode(positions));
}

}  // namespace quorate::execution
