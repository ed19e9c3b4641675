// How the limit on open files is divided, so that clients cannot take the descriptors that storage needs.
#pragma once

#include <unistd.h>

#include <algorithm>

#include "base/limits.h"

namespace quorate {

struct DescriptorShares {
  static constexpr size_t kMinLimit = 1024;  // Of a node.
  // The log, the pages, temporary files, links to peers and event loops.
  static constexpr size_t kInternalCount = 128;
  // Never taken by sessions, so that a client past their limit can be told so.
  static constexpr size_t kLoginCount = 64;

  size_t limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  size_t record_store_count = std::min<size_t>(limit / 8, 4096);
  // Sessions and logins together.
  size_t client_count = std::max(limit, kMinLimit) - record_store_count - kInternalCount -
                        limits::kMaxHttpConnections - limits::kMaxUnauthenticatedPeerConnectionCount;
  size_t session_count = client_count - kLoginCount;
};

// The shares of the limit that the process has at the first call.
inline const DescriptorShares& get_descriptor_shares() {
  static const DescriptorShares kShares;
  return kShares;
}

}  // namespace quorate
