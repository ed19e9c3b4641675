#include "consensus/witness.h"

#include <xxhash.h>

#include "base/codec.h"
#include "consensus/log_shape.h"
#include "consensus/options.h"

namespace quorate::consensus {

uint64_t hash_durable_state(const DurableState& state) {
  const std::string bytes = encode(state);
  return XXH3_64bits(bytes.data(), bytes.size());
}

void apply_witness(const Witness& witness, NodeId self, InitialState& state) {
  if (!state.durable_state || is_provisional(witness.cluster_id) ||
      state.durable_state->cluster_id != witness.cluster_id)
    return;
  DurableState& durable = *state.durable_state;
  const uint64_t hash = hash_durable_state(durable);
  const bool has_state = hash == witness.state_hash || hash == witness.next_state_hash;
  const auto own = std::ranges::find(durable.incarnations, self, &NodeIncarnation::node);
  // A later incarnation has run without this witness, as on another machine.
  if (!has_state && (own == durable.incarnations.end() || own->incarnation > witness.incarnation)) return;

  // A snapshot may have replaced the log.
  const bool has_votes =
      contains_position(state.log, witness.flushed) || !is_more_recent(witness.flushed, state.log.start);
  if (!has_votes) state.missing_position = witness.flushed;
  if (has_state && (has_votes || !witness.is_confirmed)) {
    state.is_witnessed = witness.is_confirmed;
    return;
  }
  state.has_lost_commits |= !has_votes && !state.has_lost_data;
  state.has_lost_data = true;
  if (has_state) return;
  durable.term = std::max(durable.term, witness.term);
  own->incarnation = witness.incarnation;
}

}  // namespace quorate::consensus
