#include "sqlite/sqlite_error.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <sqlite3.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "sqlite/nondeterministic_error.h"
#include "sqlite/temporary_file.h"

namespace quorate::sql {
namespace {

constexpr const char* kInvalidColumnReference = "42P10";
constexpr const char* kSequenceLimitExceeded = "2200H";
constexpr const char* kWindowingError = "42P20";

// SQLITE_ERROR has no extended codes, so its message selects the SQLSTATE. The first match wins.
struct MessagePattern {
  std::string_view prefix;
  std::string_view infix;
  const char* sqlstate;
  const char* hint = "";
};

constexpr const char* kRebuildHint =
    "Create a new table, copy the rows, drop the old table and rename the new one.";

constexpr MessagePattern kMessagePatterns[] = {
    {"near \"", "", sqlstate::kSyntaxError},
    {"unrecognized token", "", sqlstate::kSyntaxError},
    {"incomplete input", "", sqlstate::kSyntaxError},
    {"no such table", "", sqlstate::kUndefinedTable},
    {"no such view", "", sqlstate::kUndefinedTable},
    {"no such column", "", sqlstate::kUndefinedColumn},
    {"no such function", "", sqlstate::kUndefinedFunction},
    {"no such module", "", sqlstate::kFeatureNotSupported},
    {"no such ", "", sqlstate::kUndefinedObject},
    {"wrong number of arguments", "", sqlstate::kUndefinedFunction},
    {"ambiguous column name", "", sqlstate::kAmbiguousColumn},
    {"duplicate column name", "", sqlstate::kDuplicateColumn},
    {"table ", " has no column named ", sqlstate::kUndefinedColumn},
    {"table ", " may not be ", sqlstate::kInsufficientPrivilege},
    {"table ", " values were supplied", sqlstate::kSyntaxError},
    {"trigger ", " already exists", sqlstate::kDuplicateObject},
    {"there is already ", "", sqlstate::kDuplicateTable},
    {"", " already exists", sqlstate::kDuplicateTable},
    {"", " values for ", sqlstate::kSyntaxError},
    {"all VALUES must have", "", sqlstate::kSyntaxError},
    {"SELECTs to the left and right", "", sqlstate::kSyntaxError},
    {"sub-select returns", "", sqlstate::kSyntaxError},
    {"misuse of aggregate", "", sqlstate::kGroupingError},
    {"aggregate functions are not allowed", "", sqlstate::kGroupingError},
    {"misuse of window function", "", kWindowingError},
    {"ON CONFLICT clause does not match", "", kInvalidColumnReference},
    {"", " BY term out of range", kInvalidColumnReference},
    {"", " BY term does not match", kInvalidColumnReference},
    {"use DROP ", "", sqlstate::kWrongObjectType},
    {"cannot modify ", " because it is a view", sqlstate::kWrongObjectType},
    {"foreign key mismatch", "", sqlstate::kInvalidForeignKey},
    {"integer overflow", "", sqlstate::kNumericValueOutOfRange},
    {"cannot assign a key", "", sqlstate::kNumericValueOutOfRange},
    {"malformed JSON", "", sqlstate::kInvalidTextRepresentation},
    {"bad JSON path", "", sqlstate::kDataException},
    {"non-deterministic functions prohibited", "", sqlstate::kInvalidObjectDefinition},
    {"JSON ", "", sqlstate::kDataException},
    {"too many ", "", sqlstate::kProgramLimitExceeded},
    {"triggers nested too deep", "", sqlstate::kProgramLimitExceeded},
    {"at most ", "", sqlstate::kProgramLimitExceeded},
    {"Expression tree is too large", "", sqlstate::kProgramLimitExceeded},
    {"parser stack overflow", "", sqlstate::kProgramLimitExceeded},
    {"LIKE or GLOB pattern too complex", "", sqlstate::kProgramLimitExceeded},
    {"Cannot add a NOT NULL column", "", sqlstate::kNotNullViolation},
    {"Cannot add a UNIQUE column", "", sqlstate::kFeatureNotSupported,
     "Add the column without UNIQUE, then CREATE UNIQUE INDEX on it."},
    {"Cannot add a ", "", sqlstate::kFeatureNotSupported, kRebuildHint},
    // The digests in earlier releases' logs cover the SQLSTATE of the following errors.
    {"cannot add a STORED column", "", sqlstate::kSyntaxErrorOrAccessRuleViolation, kRebuildHint},
    {"cannot drop ", " column: ", sqlstate::kSyntaxErrorOrAccessRuleViolation, kRebuildHint},
    {"error in table ", " after drop column", sqlstate::kSyntaxErrorOrAccessRuleViolation, kRebuildHint},
    {"unsupported use of NULLS ", "", sqlstate::kSyntaxErrorOrAccessRuleViolation,
     "Define the index without NULLS FIRST or NULLS LAST. A query can still use either."},
};

Error classify_message(std::string_view message) {
  if (message == "local time unavailable") {
    return {
        .sqlstate = sqlstate::kFeatureNotSupported,
        .message = "the modifiers 'localtime' and 'utc' are not supported: they depend on a node's time zone",
        .hint = "Use an explicit offset, such as '-05:00'."};
  }
  for (const MessagePattern& pattern : kMessagePatterns) {
    if (message.starts_with(pattern.prefix) && message.find(pattern.infix) != std::string_view::npos) {
      return {.sqlstate = pattern.sqlstate, .message = std::string(message), .hint = pattern.hint};
    }
  }
  return {sqlstate::kSyntaxErrorOrAccessRuleViolation, std::string(message)};
}

// `subject` is "table.column, table.column".
void set_table_and_columns(Error& error, std::string_view subject) {
  error.table = subject.substr(0, subject.find('.'));
  if (error.table.size() == subject.size()) return;
  const std::string columns(subject.substr(error.table.size() + 1));
  error.column = absl::StrJoin(absl::StrSplit(columns, ", " + error.table + "."), ", ");
}

Error classify_constraint_violation(int code, std::string_view message) {
  constexpr int kRestrictCode = SQLITE_CONSTRAINT | 100 << 8;  // From patches/sqlite/violated-key.patch.
  constexpr std::string_view kSeparator = "failed: ";
  constexpr std::string_view kIndexPrefix = "index '";
  const size_t separator_offset = message.find(kSeparator);
  const std::string_view subject =
      separator_offset == std::string_view::npos ? "" : message.substr(separator_offset + kSeparator.size());

  Error error{sqlstate::kIntegrityConstraintViolation, std::string(message)};
  switch (code) {
    case SQLITE_CONSTRAINT_NOTNULL:
      error.sqlstate = sqlstate::kNotNullViolation;
      set_table_and_columns(error, subject);
      break;
    case SQLITE_CONSTRAINT_PRIMARYKEY:
    case SQLITE_CONSTRAINT_ROWID:
    case SQLITE_CONSTRAINT_UNIQUE:
      error.sqlstate = sqlstate::kUniqueViolation;
      if (subject.starts_with(kIndexPrefix)) {
        error.constraint = subject.substr(kIndexPrefix.size(), subject.size() - kIndexPrefix.size() - 1);
      } else {
        set_table_and_columns(error, subject);
        if (code != SQLITE_CONSTRAINT_UNIQUE) error.constraint = error.table + "_pkey";
      }
      break;
    case SQLITE_CONSTRAINT_CHECK:
      error.sqlstate = sqlstate::kCheckViolation;
      error.constraint = subject;
      break;
    case SQLITE_CONSTRAINT_FOREIGNKEY:
      error.sqlstate = sqlstate::kForeignKeyViolation;
      set_table_and_columns(error, subject);
      break;
    case SQLITE_CONSTRAINT_TRIGGER:
      // Earlier releases took this message for that of RESTRICT, and their digests cover the SQLSTATE.
      error.sqlstate =
          message == "FOREIGN KEY constraint failed" ? kRestrictViolation : sqlstate::kRaiseException;
      break;
    case kRestrictCode:
      error.sqlstate = kRestrictViolation;
      set_table_and_columns(error, subject);
      break;
    case SQLITE_CONSTRAINT_DATATYPE:
      error.sqlstate = sqlstate::kDatatypeMismatch;
      break;
    default:
      break;
  }
  return error;
}

// SQLite sees only pages with valid checksums, so SQL made them inconsistent, and did so on every node.
Error classify_inconsistency(int code, std::string_view message) {
  if (code == SQLITE_CORRUPT_INDEX) {
    return {.sqlstate = sqlstate::kIndexCorrupted,
            .message = "an index is inconsistent with its table",
            .hint = "Run REINDEX on the table."};
  }
  return {
      .sqlstate = sqlstate::kDataCorrupted,
      .message = "a table or index is inconsistent",
      .detail = std::string(message),
      .hint =
          "Run REINDEX. If the error remains, copy the readable rows to a new table, or restore a backup."};
}

// The VFS throws the I/O errors of the database itself, so only temporary files are left.
Error classify_temporary_file_error(int code, std::string_view message) {
  if (code == kTemporaryDiskFullCode) {
    return {.sqlstate = sqlstate::kDiskFull,
            .message = "the disk for temporary files is full",
            .hint = "Free space in the node's TMPDIR."};
  }
  return {.sqlstate = sqlstate::kIoError,
          .message = fmt::format("cannot use a temporary file: {}",
                                 code == SQLITE_IOERR_DATA ? "a block fails its checksum" : message),
          .hint = "Check the node's TMPDIR and its limit on open files."};
}

}  // namespace

SqlException make_value_size_error() {
  return {sqlstate::kProgramLimitExceeded,
          fmt::format("a value or row exceeds the limit of {} MiB", limits::kMaxValueBytes / kMiB)};
}

void throw_sqlite_error(int code, std::string_view message) {
  switch (code & 0xff) {
    case SQLITE_ERROR:
      throw SqlException(classify_message(message));
    case SQLITE_CONSTRAINT:
      throw SqlException(classify_constraint_violation(code, message));
    case SQLITE_MISMATCH:
      throw SqlException(sqlstate::kDatatypeMismatch,
                         "an INTEGER PRIMARY KEY, LIMIT or OFFSET must be an integer");
    case SQLITE_TOOBIG:
      throw make_value_size_error();
    case SQLITE_NOMEM:
      throw std::bad_alloc();
    case SQLITE_FULL:  // A TemporaryFileBudget that caused it replaces this error with its own.
      throw NondeterministicError{{kSequenceLimitExceeded, "an AUTOINCREMENT key is exhausted"}};
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
      throw SqlException(classify_inconsistency(code, message));
    case SQLITE_IOERR:
    case SQLITE_CANTOPEN:
      if (code == SQLITE_IOERR_NOMEM) throw std::bad_alloc();
      throw NondeterministicError{classify_temporary_file_error(code, message)};
    default:
      throw NondeterministicError{
          {sqlstate::kInternalError, fmt::format("SQLite error {}: {}", code, message)}};
  }
}

}  // namespace quorate::sql
