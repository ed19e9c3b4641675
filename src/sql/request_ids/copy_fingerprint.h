// The fingerprint of a COPY FROM covers its data if it runs as one command, and a digest of the data if it
// runs in steps. That choice depends on the node's memory and on the transaction, so a retry matches either.
#pragma once

#include "dialect/syntax/statement.h"
#include "sql/request_ids/request_record.h"

namespace quorate::sql {

// The digest hashes the data in pieces of this size, which so belongs to the fingerprints of stored requests.
inline constexpr size_t kCopyDigestPieceBytes = kMiB;

// `data` is the statement's Statement::copy_data.
Fingerprint compute_copy_fingerprint(const CopyDetails& copy, std::string_view data);

// The fingerprint that `statement` would have if it ran the other way.
std::optional<Fingerprint> find_other_copy_fingerprint(const CopyDetails& copy, const Statement& statement);

}  // namespace quorate::sql
