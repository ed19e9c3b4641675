#include "consensus/durable_state.h"

#include "base/codec.h"

namespace quorate::consensus {

DurableState decode_durable_state(uint32_t version, const std::string& bytes) {
  if (version == kDurableStateVersion) return decode<DurableState>(bytes);
  const std::string version_2_suffix = encode(std::vector<LogPosition>()) + encode(false);
  auto state = decode<DurableState>(bytes + (version == 1 ? version_2_suffix : "") + encode(false) +
                                    encode(ClusterId()));
  if (version == 1) state.has_held_commits = state.cluster_id != ClusterId();
  state.incarnations.clear();  // Their IDs are hashes of names alone.
  return state;
}

}  // namespace quorate::consensus
