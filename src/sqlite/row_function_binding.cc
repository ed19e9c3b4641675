#include "sqlite/row_function_binding.h"

#include <optional>

#include "dialect/functions/row_functions.h"
#include "sqlite/dialect_binding.h"
#include "sqlite/memory_budget.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

constexpr int kArgumentColumn = kMaxFunctionColumnCount + 1;
constexpr int kEstimatedRowCount = 100;

struct FunctionTable : sqlite3_vtab {
  std::exception_ptr* exception = nullptr;
};

struct FunctionCursor : sqlite3_vtab_cursor {
  std::optional<FunctionScan> scan;  // Empty at the end.
  MemoryBudget::Charge charge;
};

int connect_table(sqlite3* handle, void* exception, int /*argument_count*/, const char* const* /*arguments*/,
                  sqlite3_vtab** table, char** /*error*/) noexcept {
  try {
    std::string declaration = "CREATE TABLE x (";
    for (size_t number = 0; number <= kMaxFunctionColumnCount; ++number)
      declaration.append(format_function_column(number)).append(", ");
    if (const int code = sqlite3_declare_vtab(handle, declaration.append("quorate_calls HIDDEN)").c_str());
        code != SQLITE_OK)
      return code;
    *table = new FunctionTable{{}, static_cast<std::exception_ptr*>(exception)};
    return sqlite3_vtab_config(handle, SQLITE_VTAB_INNOCUOUS);
  } catch (const std::bad_alloc&) {
    return SQLITE_NOMEM;
  }
}

// A plan must have the argument's tables before the scan.
int choose_index(sqlite3_vtab* /*table*/, sqlite3_index_info* info) {
  for (int index = 0; index < info->nConstraint; ++index) {
    const auto& constraint = info->aConstraint[index];
    if (constraint.iColumn != kArgumentColumn || constraint.op != SQLITE_INDEX_CONSTRAINT_EQ ||
        constraint.usable == 0)
      continue;
    info->aConstraintUsage[index] = {.argvIndex = 1, .omit = 1};
    info->estimatedCost = kEstimatedRowCount;
    info->estimatedRows = kEstimatedRowCount;
    return SQLITE_OK;
  }
  return SQLITE_CONSTRAINT;
}

// No exception may cross SQLite's frames.
template <typename Body>
int call_cursor(sqlite3_vtab_cursor* cursor, Body body) noexcept {
  try {
    body(*static_cast<FunctionCursor*>(cursor));
    return SQLITE_OK;
  } catch (...) {
    if (std::exception_ptr* exception = static_cast<FunctionTable*>(cursor->pVtab)->exception)
      keep_current_exception(*exception);
    return SQLITE_ERROR;
  }
}

void advance_row(FunctionCursor& cursor) {
  if (!cursor.scan->advance_row()) cursor.scan.reset();
}

int start_scan(sqlite3_vtab_cursor* base, int /*index_number*/, const char* /*index_name*/,
               int /*argument_count*/, sqlite3_value** arguments) {
  return call_cursor(base, [&](FunctionCursor& cursor) {
    const int type = sqlite3_value_type(*arguments);
    cursor.scan.emplace(type == SQLITE_BLOB ? get_value_bytes(*arguments) : "");
    cursor.charge.set_bytes(cursor.scan->get_held_bytes());
    advance_row(cursor);
  });
}

constexpr sqlite3_module kModule = {
    .xConnect = connect_table,
    .xBestIndex = choose_index,
    .xDisconnect =
        [](sqlite3_vtab* table) {
          delete static_cast<FunctionTable*>(table);
          return SQLITE_OK;
        },
    .xOpen =
        [](sqlite3_vtab*, sqlite3_vtab_cursor** cursor) {
          *cursor = new (std::nothrow) FunctionCursor{};
          return *cursor == nullptr ? SQLITE_NOMEM : SQLITE_OK;
        },
    .xClose =
        [](sqlite3_vtab_cursor* cursor) {
          delete static_cast<FunctionCursor*>(cursor);
          return SQLITE_OK;
        },
    .xFilter = start_scan,
    .xNext = [](sqlite3_vtab_cursor* cursor) { return call_cursor(cursor, advance_row); },
    .xEof = [](sqlite3_vtab_cursor* cursor) { return static_cast<FunctionCursor*>(cursor)->scan ? 0 : 1; },
    .xColumn =
        [](sqlite3_vtab_cursor* base, sqlite3_context* result, int column) {
          return call_cursor(base, [&](FunctionCursor& cursor) {
            if (cursor.scan) set_function_result(result, cursor.scan->get_column(column));
          });
        },
    .xRowid =
        [](sqlite3_vtab_cursor* base, sqlite3_int64* rowid) {
          return call_cursor(base, [&](FunctionCursor& cursor) {
            *rowid = cursor.scan ? std::get<int64_t>(cursor.scan->get_column(0)) : 0;
          });
        },
};

}  // namespace

int bind_row_functions(sqlite3* handle, std::exception_ptr* exception) {
  return sqlite3_create_module(handle, kFunctionTableName, &kModule, exception);
}

}  // namespace quorate::sql
