#include "node/failure_handler.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "base/thread.h"
#include "node/restart_state.h"

namespace quorate::node {
namespace {

// Keeps a lasting failure, such as a full disk, from causing a busy loop of restarts.
constexpr Duration kMinRunDuration = std::chrono::seconds(2);
const TimePoint kProcessStartTime = Clock::now();

std::atomic<bool> has_failed = false;

}  // namespace

void handle_node_failure(const std::exception& error, const DataDirectory* directory, bool has_peers,
                         const std::function<void()>& restart_process) {
  static std::mutex mutex;
  mutex.lock();  // For good: only the first failure is handled.
  const bool is_corrupt = dynamic_cast<const CorruptionError*>(&error) != nullptr;
  if (dynamic_cast<const ConfigError*>(&error) != nullptr || (is_corrupt && !has_peers)) {
    fmt::print(
        stderr, "error: {}{}\n", error.what(),
        is_corrupt ? "; no other node has a copy, so the files stay as they are; restore a backup" : "");
    std::_Exit(EXIT_FAILURE);
  }
  has_failed = true;
  FailureHistory history = get_failure_history();
  history.record_failure(Clock::now());
  export_failure_history(history);
  spdlog::critical("restarting after a failure: {}", error.what());
  try {
    if (is_corrupt && directory != nullptr) directory->mark_damaged();
  } catch (const StorageError& marking_error) {
    spdlog::critical("cannot mark the data as damaged: {}", marking_error.what());
  }
  std::this_thread::sleep_until(kProcessStartTime + kMinRunDuration);
  restart_process();
  std::abort();
}

bool has_node_failed() {
  return has_failed;
}

}  // namespace quorate::node

// Replaces the C library's handler of failed assertions. Debian builds RocksDB with assertions, and RocksDB
// parses a table's properties block before it verifies the checksum. So one corrupt byte there would abort
// the node at every start, instead of making it recover from its peers.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,readability-inconsistent-declaration-parameter-name)
extern "C" void __assert_fail(const char* condition, const char* file, unsigned int line,
                              const char* /*function*/) noexcept {
  const std::string message = fmt::format("{}:{}: assertion failed: {}", file, line, condition);
  if (std::string_view(file).ends_with("table/block_based/data_block_hash_index.cc")) {
    quorate::report_fatal_error(quorate::CorruptionError("a record table is corrupt: " + message));
  }
  fmt::print(stderr, "{}\n", message);
  std::abort();
}
