#include "node/idle_commit_file.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/codec.h"
#include "base/error.h"

namespace quorate::node {
namespace {

constexpr uint32_t kFileVersion = 1;
constexpr Duration kIdlePeriod = std::chrono::milliseconds(250);

}  // namespace

LogPosition IdleCommitFile::read_position() const {
  try {
    const std::optional<std::string> bytes = read_checked_file(file_system_, path_, kFileVersion);
    return bytes ? decode<LogPosition>(*bytes) : LogPosition();
  } catch (const CorruptionError& error) {
    spdlog::warn("{}; this node relearns its commit index", error.what());
    return {};
  }
}

void IdleCommitFile::sample_position(LogPosition committed, TimePoint now) {
  if (std::exchange(position_, committed) != committed) write_time_ = now + kIdlePeriod;
  if (now < write_time_) return;
  write_time_ = TimePoint::max();
  boost::asio::post(
      disk_, [this, committed] { write_checked_file(file_system_, path_, kFileVersion, encode(committed)); });
}

}  // namespace quorate::node
