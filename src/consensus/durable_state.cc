#include "consensus/durable_state.h"

#include "base/codec.h"

namespace quorate::consensus {

DurableState decode_durable_state(uint32_t version, const std::string& bytes) {
  return decode<DurableState>(version == 1 ? bytes + encode(LogPosition()) : bytes);
}

}  // namespace quorate::consensus
