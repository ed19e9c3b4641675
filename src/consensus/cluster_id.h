// A cluster's ID is random, and its first master chooses it. Until a node knows that the choice has
// committed, its ID is provisional: 0 in an empty data directory, and in a restored one the upper half of the
// final ID, which is a hash of what was restored. So nodes form a cluster only if they were restored alike,
// and two clusters from one backup get different IDs.
#pragma once

#include "base/types.h"

namespace quorate::consensus {

using ClusterId = StrongInteger<struct ClusterIdTag>;

constexpr uint64_t kRestoreHashMask = 0xffff'ffff'0000'0000;

// A final ID is odd.
constexpr bool is_provisional(ClusterId id) {
  return id.value % 2 == 0;
}

// Never returns 0.
constexpr ClusterId make_restored_id(uint64_t restore_hash) {
  return {(restore_hash | uint64_t{1} << 32) & kRestoreHashMask};
}

constexpr ClusterId make_final_id(ClusterId provisional_id, uint64_t random_bits) {
  if (provisional_id != ClusterId()) random_bits &= ~kRestoreHashMask;
  return {provisional_id.value | random_bits | 1};
}

// Whether a node that has `id` now may have `later_id` afterwards. Never true for a final `id`.
constexpr bool can_become(ClusterId id, ClusterId later_id) {
  return id == ClusterId() || id.value == (later_id.value & kRestoreHashMask);
}

}  // namespace quorate::consensus
