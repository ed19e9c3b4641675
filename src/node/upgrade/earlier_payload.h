#pragma once

#include "base/batch.h"

namespace quorate::node {

// Definitions that were stored under a lower payload version have the translation of release 279b3df.
constexpr char kFirstTypedPayloadVersion = 3;

// Encodes the commands of payload version 1, 2 or 3 as the current version. Their meaning may have changed,
// which their digests show. Returns any other batch as it is. Throws DecodeError.
Batch convert_earlier_payload(Batch batch);

}  // namespace quorate::node
