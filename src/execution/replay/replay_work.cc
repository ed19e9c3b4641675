#include "execution/replay/replay_work.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/sqlstate.h"
#include "execution/crash_guard.h"
#include "sql/local_failure.h"

namespace quorate::execution {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

std::atomic<uint64_t> full_disk_count = 0;

void wait_before_retry(LogPosition position, const Error& error) {
  static std::atomic<Index> logged_index;
  if (error.sqlstate == sqlstate::kDiskFull) ++full_disk_count;
  if (logged_index.exchange(position.index) != position.index) {
    spdlog::error("cannot execute the command at index {}: {}; retrying", position.index, error.message);
  }
  std::this_thread::sleep_for(kRetryDelay);
}

}  // namespace

uint64_t count_full_disk_failures() {
  return full_disk_count;
}

std::unique_ptr<Attempt> replay_work(Replica& replica, const CrashHistory& crashes, LogPosition position,
                                     LogPosition crash_key, std::string_view work,
                                     ReplayingEnvironment& environment, size_t max_overlay_bytes,
                                     std::optional<std::string_view> reserved_pages,
                                     const Work* decoded_work) {
  const auto on_crash = [&](const Error& error) {
    crashes.record_crash(crash_key);
    spdlog::critical("replay of index {} of term {}: {}", position.index, position.term, error.message);
  };
  const CrashGuard guard(on_crash);
  try {
    using enum PageNumbering::Role;
    const std::vector<storage::PageNumber> numbers = decode_page_numbers(reserved_pages.value_or(""));
    std::optional<DecodedWork> own_work;
    if (decoded_work == nullptr) decoded_work = &own_work.emplace(work).get_work();
    return std::make_unique<Attempt>(replica.get_pages(), *decoded_work, environment, max_overlay_bytes,
                                     PageNumbering{reserved_pages ? kSameLayout : kOtherLayout, numbers});
  } catch (const SqlException& exception) {
    if (!sql::is_resource_failure(exception.get_error())) return nullptr;
    wait_before_retry(position, exception.get_error());
    throw AttemptAbandoned();
  } catch (const std::exception& exception) {
    if (!is_failure_of_work(exception)) throw;
    return nullptr;
  }
}

}  // namespace quorate::execution
