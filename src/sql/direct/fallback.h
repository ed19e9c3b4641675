#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace quorate::sql::direct {

// Ends a direct execution, which is then undone and repeated on SQLite. Whether a write throws it must depend
// only on the statement, its inputs and the pages, because the two paths lay out pages differently.
struct Fallback {
  const char* reason;
};

[[noreturn, gnu::cold, gnu::noinline]] inline void fall_back(const char* reason) {
  throw Fallback{reason};
}

// Of the statements that the calling thread has run.
struct PathStatistics {
  uint64_t direct_count = 0;
  uint64_t untranslated_count = 0;  // They have an instruction outside the subset.
  uint64_t delegated_instruction_count = 0;
  std::map<std::string, uint64_t> fallback_counts;  // By reason.
};

PathStatistics& get_thread_statistics();
void count_fallback(const Fallback& fallback);

enum class Mode : uint8_t {
  kOn,
  kCompare,  // Also runs each direct statement on SQLite, and aborts the process if anything differs.
  kOff,      // Only for the reference of a test or a benchmark: the pages differ from those of the others.
};

// kCompare if the environment variable QUORATE_COMPARE_PATHS is 1, and otherwise kOn.
Mode get_mode();
// No statement may be running.
void set_mode(Mode mode);

}  // namespace quorate::sql::direct
