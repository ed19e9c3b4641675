// A node cannot tell a restart from a rollback by its disk alone. So it keeps a summary of that disk in
// memory which outlives its process, and which no image of a disk restores.
#pragma once

#include "consensus/durable_state.h"

namespace quorate::consensus {

struct InitialState;

// What the disk holds at least. The driver stores it before it acts on an Output.
struct Witness {
  ClusterId cluster_id;
  Incarnation incarnation;
  Term term;
  uint64_t state_hash = 0;       // Of the DurableState.
  uint64_t next_state_hash = 0;  // Of one that is being stored, and so may be on the disk instead.
  LogPosition flushed;           // It covers every vote for a batch that is still in the log.
  // The node has recovered with this disk since the machine's start. If not, the disk may have been old all
  // along.
  bool is_confirmed = false;

  // Call on the stored witness before the DurableState of `next` is written.
  void announce_successor(const Witness& next) {
    next_state_hash = next.state_hash;
    is_confirmed &= next.is_confirmed;
  }
};

uint64_t hash_durable_state(const DurableState& state);

// Compares `state`, which must otherwise be complete, with the witness of the machine's previous run of this
// node. Sets `is_witnessed` if they agree, and `has_lost_data` if the disk is older. Sets `has_lost_commits`
// too if the log lacks a vote, unless the loss of data was known: an operator who copies files back has
// chosen that state.
void apply_witness(const Witness& witness, NodeId self, InitialState& state);

}  // namespace quorate::consensus
