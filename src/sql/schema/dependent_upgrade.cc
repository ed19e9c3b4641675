#include "sql/schema/dependent_upgrade.h"

#include <absl/cleanup/cleanup.h>

#include <map>
#include <ranges>

#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_translation.h"
#include "sql/schema/numeric_upgrade.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/typed_source.h"

namespace quorate::sql {
namespace {

// Keyed by the index of an object in the schema, or of a clause in its table.
using Sources = std::map<size_t, std::string>;

struct TablePlan {
  std::string name;
  std::vector<std::string> columns;
  Sources check_sources;
};

// Returns a source that 2843095 translates to `stored_text`, and that has the same meaning in this release.
std::optional<std::string> recover_source(TransactionContext& context, std::string_view stored_text,
                                          absl::FunctionRef<std::string(const std::string&)> translate) {
  const absl::Cleanup reset_release = [&] { context.is_from_earlier_release = false; };
  try {
    std::string source = restore_typed_source(stored_text);
    if (!has_same_operations(add_round_scales(stored_text), translate(source))) return std::nullopt;
    context.is_from_earlier_release = true;
    return is_same_translation(stored_text, translate(source)) ? std::optional(source) : std::nullopt;
  } catch (const SqlException& exception) {
    if (is_local_error(exception.get_error())) throw;
    return std::nullopt;
  }
}

// Adds the views and triggers that name `relation`, or such a view. Returns false if one has no source.
bool add_dependent_sources(TransactionContext& context, std::span<const SchemaObject> objects,
                           const std::string& relation, Sources& sources) {
  for (size_t index = 0; index < objects.size(); ++index) {
    const SchemaObject& object = objects[index];
    if (object.type == "table" || object.type == "index" || sources.contains(index) ||
        !has_name(object.sql, relation))
      continue;
    const auto source = recover_source(
        context, object.sql, [&](const std::string& text) { return translate_definition(context, text); });
    if (!source) return false;
    sources[index] = *source;
    if (object.type == "view" && !add_dependent_sources(context, objects, object.name, sources)) return false;
  }
  return true;
}

// Returns nullopt if a check that reads `column` has no source.
std::optional<Sources> recover_check_sources(TransactionContext& context, const std::string& table,
                                             const std::string& column) {
  const std::string sql = load_table_object(context, table).sql;
  Sources sources;
  size_t index = 0;
  for (const TableExpression& check : list_table_checks(sql)) {
    const std::string stored_text = sql.substr(check.offset, check.size);
    if (has_name(stored_text, column)) {
      const auto source = recover_source(context, stored_text, [&](const std::string& text) {
        return translate_table_expression(context, *context.schema.find_table(table), check, text);
      });
      if (!source) return std::nullopt;
      sources[index] = *source;
    }
    ++index;
  }
  return sources;
}

TablePlan plan_table(TransactionContext& context, const std::string& table) {
  TablePlan plan{table};
  for (const std::string& column : list_inexact_columns(context, table)) {
    if (find_form_dependent(context, table, column, /*has_sources=*/true)) continue;
    if (auto sources = recover_check_sources(context, table, column)) {
      plan.columns.push_back(column);
      plan.check_sources.merge(*sources);
    }
  }
  return plan;
}

// A view may be older than the views that it reads, so this repeats until no text changes.
void translate_objects(TransactionContext& context, std::vector<SchemaObject> objects,
                       const Sources& sources) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const auto& [index, source] : sources) {
      const std::string sql = translate_definition(context, source);
      if (std::exchange(objects[index].sql, sql) == sql) continue;
      store_definition(context, objects[index], sql);
      has_changed = true;
    }
  }
  for (const size_t index : std::views::keys(sources)) compile_object(context, objects[index]);
}

}  // namespace

std::vector<std::string> convert_columns_with_dependents(TransactionContext& context,
                                                         std::span<const std::string> tables) {
  const std::vector<SchemaObject> objects = context.schema.list_objects();
  std::vector<TablePlan> plans;
  Sources sources;
  for (const std::string& table : tables) {
    TablePlan plan = plan_table(context, table);
    Sources extended_sources = sources;
    if (plan.columns.empty() || !add_dependent_sources(context, objects, table, extended_sources)) continue;
    sources = std::move(extended_sources);
    plans.push_back(std::move(plan));
  }
  std::vector<std::string> warnings;
  for (const TablePlan& plan : plans) {
    warnings.push_back(convert_to_exact_columns(context, plan.name, plan.columns));
    translate_checks(context, plan.name, plan.check_sources);
  }
  translate_objects(context, objects, sources);
  return warnings;
}

}  // namespace quorate::sql
