// Emulates a disk with a limit on its operations a second, inside the node's process. It needs no privileges,
// and slows no other node on the same disk.
#pragma once

#include <sys/types.h>

#include "base/file.h"

namespace quorate::bench {

// Each read, write and flush of the result waits for its turn among those of all such files of the process.
std::unique_ptr<File> make_throttled_file(std::unique_ptr<File> file);

// Lets send_disk_limit reach this process.
void install_disk_limit_handler();
// 0 removes the limit. The process must have called install_disk_limit_handler. Throws std::system_error.
void send_disk_limit(pid_t process_id, int operations_per_second);

}  // namespace quorate::bench
