#pragma once

#include <sqlite3.h>

#include "execution/entry.h"
#include "storage/checkpoint/checkpoint_manifest.h"
#include "storage/records/record_store.h"
#include "transport/transport.h"

namespace quorate::node {

// This binary's versions, which each of its peers must have too.
inline transport::FormatVersions get_format_versions() {
  return {.sqlite = sqlite3_libversion(),
          .log_payload = execution::kPayloadVersion,
          .page_store = storage::kPageStoreFormatVersion,
          .record_store = storage::kRecordStoreFormatVersion};
}

}  // namespace quorate::node
