// The record of a request ID, which holds the request's first result.
#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <variant>

#include "base/sqlstate.h"
#include "dialect/command.h"
#include "sql/hasher.h"
#include "storage/records/record.h"
#include "storage/records/requests/request_time.h"

namespace quorate::sql {

constexpr char kRequestKind = storage::kRequestRecordKind;

// 48 bits: it only has to expose a client that reuses an ID, and billions are stored.
using Fingerprint = std::array<uint8_t, 6>;

// How a record's fingerprints were computed. It is also the record's format version.
enum class FingerprintVersion : uint8_t {
  kUntyped = 1,
  kTyped,  // It covers the types that a value does not show, and not the priority of a COPY.
};

// The record of a block's ID has zero fingerprints, which match no statement.
struct RequestRecord {
  FingerprintVersion version = FingerprintVersion::kTyped;
  // Of the statement as sent. It identifies an exact retry even after the statement has stopped compiling.
  Fingerprint raw_fingerprint{};
  // Of the statement with its arguments converted. It identifies a retry in another wire format.
  Fingerprint converted_fingerprint{};
  std::variant<StatementResult, Error> outcome;
  // If the request was the first of a block that undid all its writes without an ID: the outcomes of
  // those that followed it, in order. They are appended to the record only if there are any.
  Unencoded<std::vector<std::string>> undone_write_outcomes;
};

// Throws SqlException unless `request_id` has a valid size.
std::string make_request_key(std::string_view user, std::string_view request_id);
// The same for the value of a statement's option request_id.
std::string make_statement_request_key(const std::string& user, const Value& request_id);

// Whether `error` is recorded as the result of a single statement: a constraint violation or a raised
// exception.
inline bool is_final_error(const Error& error) {
  return error.sqlstate.starts_with("23") || error.sqlstate == sqlstate::kRaiseException;
}

// In the expectation of a sequence update, precedes the key of a request ID that must not have committed.
inline constexpr std::string_view kUnusedRequestPrefix = "#";

// Whether the block had a request ID when it made `update`, a statement of list_sequence_updates.
inline bool requires_unused_request_id(const Statement& update) {
  return std::ranges::any_of(update.expectation->sequence_values, [](const SequenceValue& entry) {
    return entry.sequence_name.starts_with(kUnusedRequestPrefix);
  });
}

using storage::parse_request_time_ms;

std::string encode_request_record(const Fingerprint& raw_fingerprint,
                                  const Fingerprint& converted_fingerprint, const StatementResult& result,
                                  FingerprintVersion version = FingerprintVersion::kTyped);
std::string encode_request_record(const Fingerprint& raw_fingerprint,
                                  const Fingerprint& converted_fingerprint, const Error& error,
                                  FingerprintVersion version = FingerprintVersion::kTyped);
// Throws DecodeError.
RequestRecord decode_request_record(std::string_view value);

// Adds `argument` by value: 5, 5.0 and '5' are the same.
void add_argument(Hasher& hasher, const Value& argument);
Fingerprint take_fingerprint(Hasher& hasher);

// Converts between a statement's fingerprint and its stored form, for UserAccount::record_generation of its
// user. So a record matches no request of a later user of the same name, whose ID stays used.
inline Fingerprint mask_fingerprint(Fingerprint fingerprint, int64_t user_generation) {
  for (size_t index = 0; index < fingerprint.size(); ++index)
    fingerprint[index] ^= static_cast<uint8_t>(user_generation >> (8 * index));
  return fingerprint;
}

SqlException make_request_reused_error();
// For a transaction whose first request ID follows a call of setval.
inline SqlException make_late_request_id_error() {
  return SqlException(Error{
      .sqlstate = sqlstate::kFeatureNotSupported,
      .message = "the first request ID of a transaction cannot follow setval, which a retry would repeat",
      .hint = "Give the statement that calls setval a request ID, or send SET LOCAL quorate.request_id "
              "before it."});
}

}  // namespace quorate::sql
