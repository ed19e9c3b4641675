#include "consensus/durable_state.h"

#include "base/codec.h"

namespace quorate::consensus {

DurableState decode_durable_state(uint32_t version, const std::string& bytes) {
  if (version == kDurableStateVersion) return decode<DurableState>(bytes);
  if (version == 2) return decode<DurableState>(bytes + encode(false));
  auto state = decode_durable_state(2, bytes + encode(std::vector<LogPosition>()) + encode(false));
  state.has_held_commits = state.cluster_id != ClusterId();
  return state;
}

}  // namespace quorate::consensus
