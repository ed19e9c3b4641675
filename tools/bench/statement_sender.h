// Turns the load's requests into statements on a pipeline.
#pragma once

#include "tools/bench/load_state.h"
#include "tools/bench/pipeline.h"

namespace quorate::bench {

// Applies the channel's settings and prepares its statements.
void send_setup_statements(Pipeline& pipeline, const Schema& schema, Channel channel);
void send_write(Pipeline& pipeline, const LoadState& state, uint32_t user_id, uint64_t receipt_id);
void send_block_step(Pipeline& pipeline, const LoadState& state, Request& request, uint32_t user_id,
                     uint64_t receipt_id);
void send_read(Pipeline& pipeline, const Request& request);

}  // namespace quorate::bench
