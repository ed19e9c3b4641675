// The escalation channel carries all of a follower's steady traffic to the master: its writes, and also its
// votes and read requests, which then share a system call and a wake-up at both ends. Only the
// replies to lock requests travel the other way.
#pragma once

#include <string>

#include "base/codec.h"

namespace quorate::node {

// The first byte of each message on that channel.
enum class UpstreamKind : uint8_t { kEscalation, kConsensus, kLockRequests, kLockReplies };

// Removes the first byte of `message`. Throws DecodeError.
inline UpstreamKind take_upstream_kind(std::string_view& message) {
  const auto kind = Decoder(message.substr(0, 1)).read<UpstreamKind>();
  if (kind > UpstreamKind::kLockReplies)
    throw DecodeError("the kind of a message on the escalation channel is unknown");
  message.remove_prefix(1);
  return kind;
}

}  // namespace quorate::node
