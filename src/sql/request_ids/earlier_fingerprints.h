// What the releases before 0.4.0 hashed for a request, where that differs. Their records stay for ever.
#pragma once

#include "dialect/syntax/statement.h"
#include "sql/request_ids/request_record.h"

namespace quorate::sql {

// That of release 0.3.0. Returns nullopt if the COPY has an option which that release lacked.
std::optional<Fingerprint> find_earlier_copy_fingerprint(const CopyDetails& copy, std::string_view data);

// Returns `parameters` as those releases decoded them from the binary format. `types` has one for each.
std::vector<Value> restore_earlier_binary_forms(std::vector<Value> parameters, std::span<const Type> types);

}  // namespace quorate::sql
