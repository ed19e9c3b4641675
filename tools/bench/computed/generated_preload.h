#pragma once

#include <filesystem>

namespace quorate::bench {

constexpr uint32_t kMinGeneratedUserCount = 1000;  // No tree is a single page.
constexpr uint32_t kMaxGeneratedUserCount = 16'000'000;
constexpr uint64_t kMaxPreloadedRequestIdCount = 10'000'000'000;

struct GeneratedPreload {
  uint32_t user_count = 0;
  uint64_t request_id_count = 0;
  // The disk space for the computed pages that the run will change. With 0, all pages and request IDs are
  // stored, and the result is an ordinary database.
  uint64_t slot_bytes = 0;
  // If not empty, a new file on another file system, whose free space takes the pages beyond `slot_bytes`.
  std::filesystem::path overflow_path;
};

// Fills the ledger's empty tables with LedgerRows, in the `state_directory` of a node that has stopped
// cleanly. Throws std::runtime_error.
void generate_preload(const std::filesystem::path& state_directory, const GeneratedPreload& preload);

}  // namespace quorate::bench
