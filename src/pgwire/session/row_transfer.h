// Renders the rows of a portal whose result has a stream.
#pragma once

#include "base/interrupt.h"
#include "pgwire/session/portal.h"

namespace quorate::pgwire {

// The rows of one Execute or simple query. It uses the portal's result, which nothing else may meanwhile.
struct RowTransfer {
  // About the size of a part.
  static constexpr size_t kPartBytes = 256 * kKiB;

  // Returns the next messages. The last part ends with the completion. Blocks, so it runs only in a reader
  // task. Sets `error` instead of throwing SqlException.
  std::string render_part(const Interrupt& interrupt);

  std::shared_ptr<Portal> portal;
  size_t max_row_count = 0;  // 0 is no limit.
  size_t row_count = 0;      // So far.
  bool is_finished = false;
  std::optional<Error> error;
};

}  // namespace quorate::pgwire
