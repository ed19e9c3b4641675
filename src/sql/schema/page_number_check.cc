#include "sql/schema/page_number_check.h"

#include <absl/container/flat_hash_set.h>

namespace quorate::sql {
namespace {

// The value of sqlite3_stmt_isexplain for EXPLAIN without QUERY PLAN.
constexpr int kExplainBytecode = 1;
constexpr int64_t kSchemaTableRootPage = 1;
constexpr int64_t kRootPageColumn = 3;

// The listing includes triggers, whose cursor numbers overlap, so it may err toward true.
bool reads_root_page_column(const std::vector<Row>& bytecode) {
  absl::flat_hash_set<int64_t> schema_cursors;
  for (const Row& instruction : bytecode) {
    const std::string opcode = get_text(instruction[1]);
    const int64_t first_operand = std::get<int64_t>(instruction[2]);
    const int64_t second_operand = std::get<int64_t>(instruction[3]);
    if (opcode == "OpenRead" && second_operand == kSchemaTableRootPage) schema_cursors.insert(first_operand);
    const bool reads_column =
        opcode == "RowData" || (opcode == "Column" && second_operand == kRootPageColumn);
    if (reads_column && schema_cursors.contains(first_operand)) return true;
  }
  return false;
}

}  // namespace

bool exposes_page_numbers(Connection& connection, SchemaCache& schema, sqlite3_stmt* statement,
                          const std::string& text) {
  if (const int mode = sqlite3_stmt_isexplain(statement); mode != 0) return mode == kExplainBytecode;
  return (may_name_schema_table(text) || schema.may_objects_name_schema_table()) &&
         reads_root_page_column(connection.run_query("EXPLAIN " + text));
}

}  // namespace quorate::sql
