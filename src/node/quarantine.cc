#include "node/quarantine.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "node/log_replay.h"
#include "storage/bad_sectors.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHistoryEndFileName = "history_end";
constexpr uint32_t kHistoryEndVersion = 1;

}  // namespace

void Quarantine::move_files(std::span<const fs::path> paths, const std::optional<HistoryEnd>& end) const {
  const std::lock_guard lock(mutex_);
  const fs::path incident = directory_ / "moving";
  file_system_.create_directory(incident);
  if (end && fs::is_empty(incident)) write_history_end(incident, *end);
  for (const fs::path& path : paths) {
    if (!file_system_.has_file(path)) continue;
    file_system_.rename_file(path, incident / path.filename());
    file_system_.flush_directory(incident);
    file_system_.flush_directory(path.parent_path());
  }
  int number = 1;
  while (has_incident(std::to_string(number))) ++number;
  complete_incident(incident, std::to_string(number));
}

void Quarantine::copy_files(std::span<const fs::path> paths, const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const fs::path incident = begin_copy();
  for (const fs::path& path : paths) {
    const std::unique_ptr<File> source = file_system_.open_file(path, Caching::kBuffered);
    const std::unique_ptr<File> target =
        file_system_.open_file(incident / path.filename(), Caching::kBuffered);
    std::string buffer(kMiB, '\0');
    for (uint64_t offset = 0; offset < source->get_size(); offset += buffer.size()) {
      const size_t byte_count = storage::read_around_bad_sectors(*source, offset, buffer);
      target->write_at(offset, std::span(buffer).first(byte_count));
    }
    target->flush();
  }
  file_system_.flush_directory(incident);
  complete_incident(incident, name);
}

void Quarantine::copy_log_tail(const storage::Log& log, Index index, consensus::ClusterId cluster_id,
                               const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const fs::path incident = begin_copy();
  storage::Log copy(file_system_, incident);
  copy.reset({index, *log.find_term(index)});
  while (copy.get_end() != log.get_end()) {
    const Index first_index = copy.get_end().index + 1;
    const std::vector<Batch> batches = log.read_batches(first_index, kMiB);
    if (batches.empty()) throw CorruptionError(fmt::format("log lacks the batch at index {}", first_index));
    copy.append(batches);
  }
  write_history_end(incident, {cluster_id, log.get_end()});
  complete_incident(incident, name);
}

// The source of an interrupted copy has not changed, so its partial copy can go.
fs::path Quarantine::begin_copy() const {
  fs::path incident = directory_ / "copying";
  fs::remove_all(incident);
  file_system_.create_directory(incident);
  return incident;
}

void Quarantine::write_history_end(const fs::path& incident, const HistoryEnd& end) const {
  write_checked_file(file_system_, incident / kHistoryEndFileName, kHistoryEndVersion, encode(end));
}

void Quarantine::complete_incident(const fs::path& source, const std::string& name) const {
  file_system_.rename_file(source, directory_ / name);
  file_system_.flush_directory(directory_);
  spdlog::warn("keeping files that may hold the last copy of some data in {}", (directory_ / name).string());
}

bool Quarantine::remove_recovered_incidents(consensus::ClusterId cluster_id, const storage::Log& log,
                                            Index commit_index) const {
  const std::lock_guard lock(mutex_);
  if (!file_system_.has_file(directory_)) return false;
  bool has_pending_incident = false;
  std::error_code ignored;  // An operator may be deleting the same files.
  for (const std::string& name : file_system_.list_directory(directory_)) {
    const std::optional<HistoryEnd> end = read_history_end(directory_ / name);
    if (!end || end->cluster_id != cluster_id) continue;
    if (end->position.index > std::min(commit_index, log.get_end().index)) {
      has_pending_incident = true;
    } else if (has_position(log, end->position)) {
      spdlog::info("deleting {}: this node holds all of its data again", (directory_ / name).string());
      fs::remove_all(directory_ / name, ignored);
    }
  }
  fs::remove(directory_, ignored);  // Only if it is empty.
  return has_pending_incident;
}

std::optional<Quarantine::HistoryEnd> Quarantine::read_history_end(const fs::path& incident) const {
  try {
    const auto stored = read_checked_file(file_system_, incident / kHistoryEndFileName, kHistoryEndVersion);
    return stored ? std::optional(decode<HistoryEnd>(*stored)) : std::nullopt;
  } catch (const StorageError&) {
    return std::nullopt;
  }
}

}  // namespace quorate::node
