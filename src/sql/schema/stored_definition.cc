#include "sql/schema/stored_definition.h"

#include <fmt/format.h>

#include "base/sqlstate.h"

namespace quorate::sql {

void edit_schema(TransactionContext& context, absl::FunctionRef<void()> edit) {
  Connection& connection = context.connection;
  connection.run_as_schema_edit([&] {
    const int64_t version = std::get<int64_t>(connection.run_query("PRAGMA schema_version")[0][0]);
    edit();
    // This makes SQLite load the schema again at the next statement, and after a rollback.
    connection.run_query(fmt::format("PRAGMA schema_version = {}", version + 1));
  });
  context.schema.clear();
  try {
    connection.run_query("SELECT 1 FROM sqlite_schema LIMIT 1");
  } catch (const SqlException& exception) {
    if (!exception.get_error().sqlstate.starts_with("XX")) throw;
    throw SqlException(
        sqlstate::kInvalidObjectDefinition,
        "SQLite cannot store its new translation, which may depend on the session's time zone");
  }
}

void store_definition(TransactionContext& context, const SchemaObject& object, const std::string& sql) {
  edit_schema(context, [&] {
    context.connection.run_query("UPDATE sqlite_schema SET sql = ?1 WHERE type = ?2 AND name = ?3",
                                 {sql, object.type, object.name});
  });
}

SchemaObject load_table_object(TransactionContext& context, const std::string& name) {
  const std::vector<Row> rows = context.connection.run_query(
      "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE", {name});
  return {"table", get_text(rows.at(0)[0]), get_text(rows[0][0]), get_text(rows[0][1])};
}

}  // namespace quorate::sql
