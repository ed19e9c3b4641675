#include "sqlite/authorizer.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sqlite3.h>

#include <algorithm>

#include "base/error.h"
#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

// Reachable by users as table-valued functions, such as pragma_table_info('t').
constexpr std::string_view kAllowedPragmas[] = {"foreign_key_list", "index_info", "index_list",
                                                "index_xinfo",      "table_info", "table_xinfo"};

// clang-format off
constexpr std::string_view kAllowedFunctions[] = {
    // Core.
    "abs", "char", "coalesce", "format", "glob", "hex", "ifnull", "iif", "instr", "length", "like", "likelihood",
    "likely", "lower", "ltrim", "max", "min", "nullif", "printf", "quote", "replace", "round", "rtrim", "sign",
    "soundex", "substr", "substring", "trim", "typeof", "unicode", "unlikely", "upper", "zeroblob",
    "quorate_reevaluate",  // From patches/sqlite/volatile-repeat.patch.
    // Aggregate and window.
    "avg", "count", "group_concat", "sum", "total", "cume_dist", "dense_rank", "first_value", "lag",
    "last_value", "lead", "nth_value", "ntile", "percent_rank", "rank", "row_number",
    // Date and time: the VFS supplies 'now', and 'localtime' fails.
    "current_date", "current_time", "current_timestamp", "date", "datetime", "julianday", "strftime", "time",
    "unixepoch",
    // Mathematical.
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "ceil", "ceiling", "cos", "cosh", "degrees", "exp",
    "floor", "ln", "log", "log10", "log2", "mod", "pi", "pow", "power", "radians", "sin", "sinh", "sqrt", "tan",
    "tanh", "trunc",
    // JSON.
    "->", "->>", "json", "json_array", "json_array_length", "json_extract", "json_group_array",
    "json_group_object", "json_insert", "json_object", "json_patch", "json_quote", "json_remove", "json_replace",
    "json_set", "json_type", "json_valid"};
// clang-format on

[[noreturn]] void throw_unsupported(std::string_view feature) {
  throw SqlException(sqlstate::kFeatureNotSupported, fmt::format("{} not supported", feature));
}

void authorize_write(const Action& action, bool is_ddl) {
  const std::string_view table = action.first_argument;
  if (action.code == SQLITE_INSERT && table == "sqlite_temp_master")
    throw_unsupported("temporary objects are");
  // Connections load statistics only when they open. SQLite itself protects sqlite_master.
  if (!is_ddl && (table.starts_with("sqlite_stat") || table == "sqlite_sequence")) {
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       fmt::format("permission denied for table {}", table));
  }
}

}  // namespace

int authorize_action(const Action& action, bool is_ddl) {
  switch (action.code) {
    case SQLITE_READ:
      // Page numbers differ between nodes.
      return action.first_argument == "sqlite_master" && action.second_argument == "rootpage" ? SQLITE_IGNORE
                                                                                              : SQLITE_OK;
    case SQLITE_INSERT:
    case SQLITE_UPDATE:
    case SQLITE_DELETE:
      authorize_write(action, is_ddl);
      return SQLITE_OK;
    case SQLITE_SELECT:
    case SQLITE_RECURSIVE:
    case SQLITE_FUNCTION:  // The connection has replaced the functions that are not allowed.
    case SQLITE_TRANSACTION:
    case SQLITE_SAVEPOINT:
      return SQLITE_OK;
    case SQLITE_PRAGMA:
      if (std::ranges::count(kAllowedPragmas, action.first_argument) == 0) {
        throw_unsupported(fmt::format("PRAGMA {} is", action.first_argument));
      }
      return SQLITE_OK;
    case SQLITE_CREATE_TABLE:
    case SQLITE_CREATE_INDEX:
    case SQLITE_CREATE_VIEW:
    case SQLITE_CREATE_TRIGGER:
    case SQLITE_DROP_TABLE:
    case SQLITE_DROP_INDEX:
    case SQLITE_DROP_VIEW:
    case SQLITE_DROP_TRIGGER:
    case SQLITE_ALTER_TABLE:
    case SQLITE_REINDEX:
    case SQLITE_ANALYZE:
      if (sqlite3_stricmp(std::string(action.first_argument).c_str(), kJobView) == 0) {
        throw SqlException(sqlstate::kInsufficientPrivilege,
                           fmt::format("permission denied: the name {} is reserved", kJobView));
      }
      // For DROP COLUMN, SQLite passes the column's name in place of the database's.
      if (action.database == "temp" && action.code != SQLITE_ALTER_TABLE)
        throw_unsupported("temporary objects are");
      if (!is_ddl) throw_unsupported("a schema change inside another statement is");
      return SQLITE_OK;
    case SQLITE_CREATE_VTABLE:
      throw_unsupported("virtual tables are");
    case SQLITE_ATTACH:
    case SQLITE_DETACH:
      throw_unsupported("attached databases are");
    default:
      throw_unsupported("temporary objects are");
  }
}

void check_internal_names_absent(std::string_view statement_text) {
  // SQLite accepts a string as a name, so strings are searched too. It has no escapes that hide a letter.
  if (absl::AsciiStrToLower({statement_text.data(), statement_text.size()}).find(kInternalPrefix) !=
      std::string::npos) {
    throw SqlException(Error{
        .sqlstate = sqlstate::kInsufficientPrivilege,
        .message = fmt::format("permission denied: names that start with {} are reserved", kInternalPrefix),
        .hint = "Pass a value that contains this text as a parameter."});
  }
}

bool is_builtin_function_allowed(std::string_view name) {
  // Only code in patches/sqlite can name an internal function.
  return name.starts_with(kInternalPrefix) || std::ranges::count(kAllowedFunctions, name) != 0;
}

}  // namespace quorate::sql
