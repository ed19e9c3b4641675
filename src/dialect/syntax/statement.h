// Splits and classifies statements without a schema. Thread-safe; errors are SqlException.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/limits.h"
#include "dialect/types/copy_format.h"
#include "dialect/types/types.h"

namespace quorate::sql {

enum class StatementKind {
  kEmpty,
  // The executor runs these.
  kRead,
  kWrite,  // INSERT, UPDATE, DELETE, TRUNCATE, or a SELECT that calls a job function that writes.
  kDdl,    // Of objects other than procedures and users; also ANALYZE, SET CONSTRAINTS and the like.
  kCall,   // ProcedureDetails: name
  kCreateProcedure,  // ProcedureDetails
  kDropProcedure,    // ProcedureDetails: name, if_exists
  kCreateUser,       // UserDetails
  kAlterUser,        // UserDetails
  kDropUser,         // UserDetails: name, if_exists
  kCopyFrom,         // CopyDetails
  kCopyTo,           // CopyDetails
  kSavepoint,        // NameDetails
  kRelease,          // NameDetails
  kRollbackTo,       // NameDetails
  // The session runs these.
  kBegin,  // TransactionDetails
  kCommit,
  kRollback,
  kSetTransaction,             // TransactionDetails
  kSetSessionCharacteristics,  // TransactionDetails
  kSet,                        // SettingDetails
  kReset,                      // SettingDetails: name, which is "all" for RESET ALL
  kShow,                       // SettingDetails: name, which is "all" for SHOW ALL
  kSessionFunction,            // SessionFunctionDetails
  kDeallocate,                 // NameDetails; the name is empty for ALL
  kClose,                      // NameDetails; the name is empty for ALL
  kDiscard,                    // NameDetails: "all", "plans", "sequences" or "temp"
  kUnlisten,
  kLockTable,  // In ACCESS SHARE mode, which a snapshot already gives.
  kPrepare,    // PrepareDetails: all but arguments
  kExecute,    // PrepareDetails: name, arguments
  kDeclare,    // CursorDetails
  kFetch,      // FetchDetails; also MOVE
};

// A parameter or a literal.
struct Operand {
  uint32_t parameter_number = 0;  // n of $n, or 0 for a literal.
  Value literal;

  // `parameters` must hold ParsedStatement::parameter_count values.
  const Value& get_value(const std::vector<Value>& parameters) const {
    return parameter_number == 0 ? literal : parameters.at(parameter_number - 1);
  }
};

struct ProcedureParameter {
  std::string name;
  DeclaredType type;
};

struct ProcedureDetails {
  std::string name;  // In lower case.
  bool or_replace = false;
  bool if_exists = false;
  std::vector<ProcedureParameter> parameters;
  std::vector<std::string> statements;  // Each is a kRead or a kWrite, with :name parameters.
  std::string signature;                // The parenthesized list of DROP PROCEDURE, or empty.
  TypeNames type_names = TypeNames::kPostgres;
};

// Converts between a CREATE PROCEDURE statement and its stored form, which records its TypeNames.
std::string format_stored_procedure(std::string_view text);
ProcedureDetails parse_stored_procedure(std::string_view stored_text);

// Whether `signature` lists the types of the parameters of `procedure`. Throws if it is malformed.
bool has_signature(const ProcedureDetails& procedure, std::string_view signature);

enum class Role { kReadOnly, kReadWrite, kAdmin };

// CREATE USER name [WITH] [PASSWORD 'text'] [ROLE none | read_only | read_write | admin], and likewise ALTER.
// CREATE ROLE has the defaults NOLOGIN and ROLE none.
struct UserDetails {
  std::string name;
  bool if_exists = false;
  std::optional<std::string> password;
  std::optional<Role> role;
  bool has_grants_only = false;   // ROLE none. `role` is then kReadWrite.
  bool loses_admin_role = false;  // NOSUPERUSER.
  std::optional<bool> can_login;
};

struct CopyDetails {
  std::string table;                 // Empty for COPY (query) TO STDOUT.
  std::vector<std::string> columns;  // Empty for all.
  std::string query;                 // Of kCopyTo: a SELECT, which is generated for a table.
  CopyOptions options;
};

struct NameDetails {
  std::string name;  // Folded to lower case unless it was quoted.
};

struct PrepareDetails {
  std::string name;
  std::vector<Type> parameter_types;
  std::string text;
  std::vector<std::string> arguments;  // As SQL.
};

// Returns `text` with each parameter replaced by its argument, cast to its type.
std::string substitute_parameters(std::string_view text, std::span<const Type> types,
                                  std::span<const std::string> arguments);

enum class CursorScrolling : uint8_t { kDefault, kScroll, kNoScroll };

struct CursorDetails {
  std::string name;
  std::string query;     // A kRead.
  bool is_held = false;  // WITH HOLD.
  CursorScrolling scrolling = CursorScrolling::kDefault;
};

struct FetchDetails {
  // kSequential returns up to `count` rows, and the others the one row that `count` leads to.
  enum class Direction : uint8_t { kSequential, kAbsolute, kRelative };

  std::string name;
  Direction direction = Direction::kSequential;
  int64_t count = 1;  // Negative for backward, or from the end.
};

struct TransactionDetails {
  std::optional<bool> is_read_only;
};

struct SettingDetails {
  std::string name;                  // In lower case. TIME ZONE is "timezone".
  std::optional<std::string> value;  // Absent for DEFAULT. A list is joined with ", ".
  bool is_local = false;
};

// A SELECT of one call of set_config, current_setting, current_database, pg_backend_pid,
// pg_advisory_unlock_all or a function that changes the cluster. The argument count has been checked; TRUE
// and FALSE are 1 and 0.
struct SessionFunctionDetails {
  std::string function;
  std::vector<Operand> arguments;
  std::string column_name;
};

// The locks that a statement's own text asks for.
enum class Locking : uint8_t {
  kNone,
  kAdvisory,  // It calls a function of advisory locks.
  kRows,      // It has FOR UPDATE or FOR SHARE.
};

struct ParsedStatement {
  StatementKind kind = StatementKind::kEmpty;
  std::string verb;              // The command tag without counts, such as "INSERT" or "CREATE TABLE".
  uint32_t parameter_count = 0;  // The highest n of $n, in the options clause too.
  size_t body_size = 0;          // The size of the text before a trailing options clause and the semicolon.
  // The bytes of an options clause that precedes RETURNING, up to that keyword. See get_statement_body.
  size_t inner_options_offset = 0;
  size_t inner_options_size = 0;
  std::optional<Operand> request_id;
  std::optional<Operand> priority;
  std::variant<std::monostate, ProcedureDetails, UserDetails, CopyDetails, NameDetails, TransactionDetails,
               SettingDetails, SessionFunctionDetails, PrepareDetails, CursorDetails, FetchDetails>
      details;
  size_t token_count = 0;
  Locking locking = Locking::kNone;
  bool reads_activity = false;         // Of sessions and locks, as in pg_stat_activity.
  bool returns_changed_rows = false;   // It can update or delete rows, and has RETURNING.
  bool reads_assigned_column = false;  // As in SET total = total + 1.
  bool tests_assigned_column = false;  // As in SET state = 'paid' WHERE state = 'new'.
  bool has_returning = false;
  bool skips_conflicts = false;    // ON CONFLICT DO NOTHING
  bool updates_conflicts = false;  // ON CONFLICT DO UPDATE, or OR REPLACE
  bool calls_nextval = false;
  bool waits_for_update_lock = false;  // FOR UPDATE or FOR NO KEY UPDATE, without NOWAIT and SKIP LOCKED.
  bool creates_temporary_object = false;
  // Of a query: its calls of set_config, which the session applies before it runs. Empty unless each call is
  // a whole item of a SELECT without FROM, and so is evaluated exactly once.
  std::vector<SessionFunctionDetails> setting_changes;
  bool reads_drawn_values = false;  // It calls currval or lastval.
  bool reads_settings = false;      // Its text names a part of the catalog, or a function of the session.
};

// Returns the first `max_count` non-empty statements of `text`, without their semicolons.
std::vector<std::string_view> split_statements(std::string_view text, size_t max_count = SIZE_MAX);

// Parses one statement, which may end in a semicolon. Checks the syntax of kRead, kWrite, kDdl and kCall
// only as far as classification needs; translate_statement checks the rest.
ParsedStatement parse_statement(std::string_view text, size_t max_token_count = limits::kMaxStatementTokens);

// Returns `text` without its options clause and semicolon, as a view of `text` or of `buffer`. With
// `keeps_offsets`, spaces replace a clause that precedes RETURNING.
std::string_view get_statement_body(std::string_view text, const ParsedStatement& parsed, std::string& buffer,
                                    bool keeps_offsets = false);

// Returns the text of a kCreateUser or kAlterUser statement with `password` as its password.
std::string replace_password(std::string_view text, std::string_view password);

// The tag of CommandComplete, such as "INSERT 0 3". Only some verbs show `row_count`.
std::string format_command_tag(std::string_view verb, uint64_t row_count);

// Returns `name` in double quotes, or `text` in single quotes, for use in SQL.
std::string quote_identifier(std::string_view name);
std::string quote_literal(std::string_view text);
// Quotes each name, and joins them with commas.
std::string quote_identifiers(const std::vector<std::string>& names);

}  // namespace quorate::sql
