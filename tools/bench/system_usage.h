// Resource usage from /proc.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace quorate::bench {

struct ProcessUsage {
  double cpu_seconds = 0;           // With all descendants.
  uint64_t disk_written_bytes = 0;  // With all descendants.
  uint64_t disk_read_bytes = 0;     // With all descendants.
  uint64_t resident_bytes = 0;
  uint64_t peak_resident_bytes = 0;
};

// Returns nullopt if the process has exited.
std::optional<ProcessUsage> read_process_usage(pid_t process_id);

// CPU time of all cores since boot.
struct MachineUsage {
  double busy_seconds = 0;
  double steal_seconds = 0;
};

MachineUsage read_machine_usage();

}  // namespace quorate::bench
