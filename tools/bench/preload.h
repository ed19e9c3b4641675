#pragma once

#include "tools/bench/history.h"
#include "tools/bench/topology.h"

namespace quorate::bench {

constexpr uint32_t kPreloadedReceiptsPerUser = 550;
constexpr uint32_t kReceiptsPerBusyUser = 50'000;

// The ten users that send the most single receipts, in ascending order.
std::vector<uint32_t> list_busy_users(uint32_t user_count);

// Copies 550 receipts for each user, and 50,000 for each of the ten busiest, with their accounts and
// summaries. Returns them as committed writes, for the final check. Throws SqlError.
History preload_users(const Topology& topology, uint64_t seed, uint32_t user_count);

}  // namespace quorate::bench
