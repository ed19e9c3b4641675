#include "storage/damage_scanner.h"

#include <random>

#include "base/thread.h"
#include "storage/checkpoint/page_exchange.h"
#include "storage/damage_state.h"

namespace quorate::storage {
namespace {

// Leaves the disk to the replay and the catch-up.
constexpr Duration kFirstPassDelay = std::chrono::seconds(30);
constexpr Duration kPassInterval = std::chrono::hours(24);
constexpr double kBytesPerSecond = 4.0 * kMiB;
constexpr PageNumber kPagesPerRead = 32;

}  // namespace

DamageScanner::DamageScanner(PageStore& pages, RecordStore& records)
    : pages_(pages), records_(records), thread_(start_thread("damage_scan", [this] {
        for (Duration delay = kFirstPassDelay; wakeup_.wait(delay) && scan_records() && scan_pages();)
          delay = kPassInterval;
      })) {}

DamageScanner::~DamageScanner() {
  wakeup_.close();
}

// A pass over a large file can outlast the process, so it starts at a random page.
bool DamageScanner::scan_pages() {
  const uint64_t read_count = pages_.get_file_bytes() / kPageBytes / kPagesPerRead + 1;
  const uint64_t first_read = std::random_device()();
  for (uint64_t read = first_read; read < first_read + read_count; ++read) {
    const auto begin = static_cast<PageNumber>(read % read_count * kPagesPerRead + 1);
    for (const PageNumber number : find_damaged_pages(pages_.get_file(), PageSet({{begin, begin + kPagesPerRead}})).list_pages())
      run_tolerating_damage([&] { AlignedPage page{}; pages_.get_file().read_pages(number, page.bytes); });
    if (!pause_after_read(kPagesPerRead * kPageBytes)) return false;
  }
  return true;
}

bool DamageScanner::scan_records() {
  std::vector<std::filesystem::path> paths = records_.list_data_files();
  std::ranges::shuffle(paths, std::random_device());
  return std::ranges::all_of(paths, [this](const std::filesystem::path& path) {
    uint64_t byte_count = 0;
    run_tolerating_damage([&] { byte_count = records_.verify_data_file(path); });
    return pause_after_read(byte_count);
  });
}

bool DamageScanner::pause_after_read(uint64_t byte_count) {
  const std::chrono::duration<double> pause(static_cast<double>(byte_count) / kBytesPerSecond);
  return wakeup_.wait(std::chrono::duration_cast<Duration>(pause));
}

}  // namespace quorate::storage
