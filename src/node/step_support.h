// What the submitters of the steps of long changes share.
#pragma once

#include <bit>

#include "base/sqlstate.h"
#include "execution/recorded_inputs.h"
#include "node/database.h"
#include "sql/long_changes/steps.h"
#include "sql/schema/schema_cache.h"

namespace quorate::node {

// Positive.
inline int64_t generate_random_id() {
  return (std::bit_cast<std::array<int64_t, 4>>(execution::generate_random_seed())[0] & INT64_MAX) | 1;
}

// Whether a step that has failed with `error` should be sent again.
inline bool is_transient_error(const Error& error) {
  return error.sqlstate == sqlstate::kBusy || error.sqlstate == sqlstate::kCannotConnectNow ||
         error.sqlstate == sqlstate::kStatementCompletionUnknown;
}

// `step` is an encoded sql::Step that no client has caused.
inline WriteRequest make_step_request(std::string step, ConnectionId connection_id, Priority priority) {
  return {.connection_id = connection_id,
          .command = {.user = std::string(sql::kAdminUser), .statements = {{.step = std::move(step)}}},
          .priority = priority,
          .load = {.is_admitted_block = true}};
}

}  // namespace quorate::node
