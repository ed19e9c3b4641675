// The overflow pages of payloads. Each function throws Fallback for a payload of over kMaxRecordBytes.
#pragma once

#include "sql/direct/btree_page.h"
#include "storage/pages/statement_pages.h"

namespace quorate::sql::direct {

// Returns the whole payload, in `buffer` if it has overflow pages.
Bytes read_whole_payload(storage::StatementPages& pages, const Payload& payload,
                         std::vector<uint8_t>& buffer);
// Stores the bytes of a payload that follow its local ones, and returns the first page.
PageNumber write_overflow_chain(storage::StatementPages& pages, Bytes bytes);
void free_overflow_chain(storage::StatementPages& pages, const Payload& payload);

}  // namespace quorate::sql::direct
