// The messages that the server sends. Each function appends to `output`.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "dialect/command.h"
#include "dialect/types/copy_format.h"

namespace quorate::pgwire {

// The messages that have no body.
enum class EmptyMessage : char {
  kParseComplete = '1',
  kBindComplete = '2',
  kCloseComplete = '3',
  kCopyDone = 'c',
  kEmptyQueryResponse = 'I',
  kNoData = 'n',
  kPortalSuspended = 's',
};

enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };
enum class Severity { kWarning, kError, kFatal };
enum class AuthenticationCode { kOk = 0, kSasl = 10, kSaslContinue = 11, kSaslFinal = 12 };

// The format codes of a Bind message: none for all text, one for all values, or one for each value.
struct Formats {
  absl::InlinedVector<bool, 16> binary_flags;

  bool can_describe(size_t value_count) const {
    return binary_flags.size() <= 1 || binary_flags.size() == value_count;
  }
  bool is_binary(size_t index) const {
    return !binary_flags.empty() && binary_flags[binary_flags.size() == 1 ? 0 : index];
  }
};

void append_empty_message(std::string& output, EmptyMessage message);
void append_authentication(std::string& output, AuthenticationCode code, std::string_view data);
void append_parameter_status(std::string& output, std::string_view name, std::string_view value);
void append_ready_for_query(std::string& output, TransactionStatus status);
void append_command_complete(std::string& output, std::string_view tag);

// Appends an ErrorResponse, which it counts in the metrics, or for a warning a NoticeResponse.
void append_error(std::string& output, const Error& error, Severity severity);

void append_parameter_description(std::string& output, std::span<const sql::Type> types);
// Appends NoData if `columns` is empty.
void append_row_description(std::string& output, std::span<const sql::Column> columns,
                            const Formats& formats);
// Throws SqlException, and leaves a partial message, if a value does not fit its column's type.
void append_data_row(std::string& output, std::span<const sql::Value> row,
                     std::span<const sql::Column> columns, const Formats& formats);

void append_copy_in_response(std::string& output, size_t column_count, const sql::CopyOptions& options);
// The messages of a COPY TO, up to its CopyDone.
void append_copy_start(std::string& output, std::span<const sql::Column> columns,
                       const sql::CopyOptions& options);
void append_copy_data(std::string& output, std::span<const sql::Value> row,
                      std::span<const sql::Column> columns, const sql::CopyOptions& options,
                      bool is_first_row);
void append_copy_end(std::string& output, const sql::CopyOptions& options, bool has_rows);

}  // namespace quorate::pgwire
