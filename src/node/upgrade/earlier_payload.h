#pragma once

#include "base/batch.h"

namespace quorate::node {

// Encodes the commands of payload versions 4 and 5 as the current version. Their meaning may have changed,
// which their digests show. Returns any other batch as it is. Throws DecodeError.
Batch convert_earlier_payload(Batch batch);

}  // namespace quorate::node
