// What SQL may do on a connection, whoever the user is. Each check throws SqlException.
#pragma once

#include <string_view>

namespace quorate::sql {

// Starts the name of each table and trigger that the executor creates for itself.
inline constexpr std::string_view kInternalPrefix = "quorate_internal_";
// Starts the names of a ChangedRows' table and triggers. See patches/sqlite/tracking-trigger.patch.
inline constexpr std::string_view kTrackerPrefix = "quorate_internal_tracker_";
inline constexpr std::string_view kProcedureTable = "quorate_internal_procedures";
inline constexpr std::string_view kSequenceTable = "quorate_internal_sequences";
inline constexpr std::string_view kUserTable = "quorate_internal_users";
inline constexpr std::string_view kUserGenerationTable = "quorate_internal_user_generations";

inline constexpr const char* kJobView = "quorate_jobs";

// The arguments of SQLite's authorizer callback; a null argument is empty.
struct Action {
  int code = 0;
  std::string_view first_argument;
  std::string_view second_argument;
  std::string_view database;
};

// Returns SQLITE_OK, or SQLITE_IGNORE for a column that must read as NULL. `is_ddl` is true while a
// statement runs after which the connection will be replaced.
int authorize_action(const Action& action, bool is_ddl);

// Refuses a user's statement that names an internal object. The authorizer cannot do so: SQLite asks it
// neither about the source of INSERT ... SELECT * nor about the new name in RENAME TO.
void check_internal_names_absent(std::string_view statement_text);

// Whether a function of the SQLite library is harmless, and gives the same result on every node.
bool is_builtin_function_allowed(std::string_view name);

}  // namespace quorate::sql
