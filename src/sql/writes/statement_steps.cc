// Runs the writes of a WITH clause, one after the other, before their statement.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/row_functions.h"
#include "dialect/syntax/table_names.h"
#include "sql/compiled_statement.h"

namespace quorate::sql {
namespace {

// The lower-case names that `text` reads rows from, also through views.
std::set<std::string> list_read_names(std::string_view text, Schema& schema) {
  std::set<std::string> names;
  for (std::vector<std::string_view> pending = {text}; !pending.empty();) {
    const std::set<std::string> sources = list_source_names(pending.back());
    pending.pop_back();
    for (const std::string& name : sources) {
      if (const Table* table = names.insert(name).second ? schema.find_table(name) : nullptr)
        pending.emplace_back(table->view_sql);
    }
  }
  return names;
}

// In PostgreSQL no part of a statement sees the changes of another, whereas a step sees those of earlier
// ones. Adds the tables that `statement` writes to `changed_names`.
void check_independence(std::string_view text, const PreparedStatement& statement, Schema& schema,
                        std::set<std::string>& changed_names) {
  std::set<std::string> names = list_read_names(text, schema);
  const bool reads_target =
      has_token(text,
                [](const Token& token, const Token& next) {
                  return token.is_any({"UPDATE", "DELETE", "CONFLICT", "REPLACE"}) && !next.is("(");
                }) ||
      has_token(text,
                [](const Token& token, const Token& next) { return token.is("ON") && next.is("CONFLICT"); });
  if (reads_target && !statement.written_tables.empty())
    names.insert(to_lower(statement.written_tables.front()));
  for (const std::string& name : names) {
    if (!changed_names.contains(name)) continue;
    throw SqlException(
        Error{.sqlstate = sqlstate::kFeatureNotSupported,
              .message = fmt::format("reading or changing the rows of \"{}\" after a write of WITH has "
                                     "changed that table is not supported",
                                     name),
              .hint = "Read the table in a WITH query before the write, or use separate statements."});
  }
  for (const std::string& name : statement.written_tables) changed_names.insert(to_lower(name));
}

}  // namespace

void CompiledStatement::compile_steps() {
  std::set<std::string> changed_names;
  for (Translation& step : std::exchange(translation_.steps, {})) {
    const CompiledStatement& compiled =
        *steps_.emplace_back(std::make_unique<CompiledStatement>(context_, "", verb_, std::move(step)));
    check_independence(compiled.translation_.text, compiled.prepared_, context_.schema, changed_names);
  }
  check_independence(translation_.text, prepared_, context_.schema, changed_names);
}

std::vector<Value> CompiledStatement::run_steps(std::span<const Value> parameters) {
  std::vector<Value> values(parameters.begin(), parameters.end());
  values.resize(translation_.parameter_types.size());
  for (const std::unique_ptr<CompiledStatement>& step : steps_) {
    // The rows stay in `context_.result_bytes`, so the limit of a result bounds all steps together.
    StatementResult result;
    step->run(values, &result);
    Blob rows;
    append_packed_values(rows.bytes, result.values);
    values.emplace_back(std::move(rows));
  }
  return values;
}

}  // namespace quorate::sql
