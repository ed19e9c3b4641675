#include "sql/schema/dropped_columns.h"

#include <fmt/ranges.h>

#include <map>

#include "dialect/resolve/scope.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/table_names.h"
#include "dialect/translator.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kDroppedColumnTable = "quorate_internal_dropped_columns";
// The column name that is recorded for a view whose own table is missing. No later types match it.
constexpr std::string_view kUnknownColumns = "*";

// The column name that is recorded for a trigger for which has_outdated_insert must stay false.
constexpr std::string_view kCurrentInserts = "INSERT";

// Prefixes of a recorded name. Names are in lower case, so none has one of its own.
constexpr std::string_view kDefaultPrefix = "DEFAULT ";
constexpr std::string_view kPositionPrefix = "POSITION ";
constexpr std::string_view kNullabilityPrefix = "NULLABILITY ";
constexpr std::string_view kProcedurePrefix = "PROCEDURE ";

using ColumnTypes = std::map<std::string, std::string>;  // Type names by lower-case column name.

// Returns nothing if `relation` does not exist, or is a view of a table that does not.
ColumnTypes get_column_types(Schema& schema, const std::string& relation) {
  const std::string query = "SELECT * FROM " + quote_identifier(relation);
  ColumnTypes types;
  try {
    const Translation translation = translate_statement(query, parse_statement(query), schema, {});
    for (size_t index = 0; index < translation.columns.size(); ++index)
      types.emplace(to_lower(translation.columns[index].name),
                    format_type_name(translation.result_types[index]) +
                        (translation.result_types[index].is_exact ? " (stored as text)" : ""));
  } catch (const SqlException& exception) {
    if (!std::string_view(exception.get_error().sqlstate).starts_with("42")) throw;
  }
  return types;
}

// The default, the position and the nullability of each column of `relation`, under names with their
// prefixes.
ColumnTypes get_column_properties(Schema& schema, const std::string& relation) {
  ColumnTypes properties;
  int position = 0;
  const Table& table = *schema.find_table(relation);
  const ResolvedColumns view_columns =
      table.view_sql.empty() ? ResolvedColumns()
                             : parse_view_summary(table.view_sql).value_or(ViewSummary()).columns;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const TableColumn& column = table.columns[index];
    const bool is_not_null =
        index < view_columns.size() ? view_columns[index].type.is_not_null : column.is_not_null;
    const std::string name = to_lower(column.name);
    properties[std::string(kNullabilityPrefix) + name] = is_not_null ? "NOT NULL" : "";
    if (column.is_generated) continue;
    properties[std::string(kDefaultPrefix) + name] = column.default_expression;
    properties[std::string(kPositionPrefix) + name] = std::to_string(++position);
  }
  return properties;
}

// A translation omits NULLS LAST for a NOT NULL column.
bool may_assume_not_null(const SchemaObject& trigger, std::string_view column) {
  const auto precedes_star = [](const Token& token, const Token& next) {
    return token.is_any({"SELECT", "DISTINCT", "ALL", ",", "."}) && next.is("*");
  };
  return (mentions_name(trigger, column) || has_token(trigger.sql, precedes_star)) &&
         has_token(trigger.sql,
                   [](const Token& token, const Token& next) { return token.is("ORDER") && next.is("BY"); });
}

// What `dependent` relies on, other than types.
ColumnTypes list_used_properties(Schema& schema, const std::string& relation, const SchemaObject& dependent) {
  const TriggerTargets targets = find_trigger_targets(dependent, relation);
  ColumnTypes properties = get_column_properties(schema, relation);
  std::erase_if(properties, [&](const auto& property) {
    std::string_view name = property.first;
    if (consume_prefix(name, kNullabilityPrefix))
      return property.second.empty() || !may_assume_not_null(dependent, name);
    if (!targets.is_written) return true;
    if (!consume_prefix(name, kDefaultPrefix)) return !targets.has_positional_insert;
    return !(targets.has_positional_insert || mentions_name(dependent, name)) ||
           !may_contain_default(dependent, property.second);
  });
  return properties;
}

void write_record(TransactionContext& context, const std::string& relation, const std::string& column,
                  const SchemaObject& dependent, const std::string& type) {
  context.connection.run_query(fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (relation TEXT, column_name TEXT, dependent_type TEXT, dependent_name "
      "TEXT, "
      "column_type TEXT, PRIMARY KEY (relation, column_name, dependent_type, dependent_name)) WITHOUT ROWID",
      kDroppedColumnTable));
  context.connection.run_query(
      fmt::format("REPLACE INTO {} VALUES (?1, ?2, ?3, ?4, ?5)", kDroppedColumnTable),
      {relation, column, dependent.type, dependent.name, type});
}

// The definitions that pass arguments to a job of the procedure `name`.
std::vector<SchemaObject> list_callers(Schema& schema, const std::string& name) {
  std::vector<SchemaObject> objects = schema.list_objects();
  std::erase_if(objects, [&](const SchemaObject& object) {
    return std::ranges::none_of(
        list_first_arguments(object, {"enqueue", "enqueue_unique"}, ","),
        [&](const std::string& argument) { return equals_ignoring_case(argument, name); });
  });
  return objects;
}

std::string format_parameter_types(const ProcedureDetails& procedure) {
  std::vector<std::string> types;
  types.reserve(procedure.parameters.size());
  for (const ProcedureParameter& parameter : procedure.parameters) {
    // The executor checks the range of each argument, so a caller serves both widths.
    const Type type = parameter.type.type;
    types.push_back(format_type_name({type == Type::kInt4     ? Type::kInt8
                                      : type == Type::kFloat4 ? Type::kFloat8
                                                              : type}));
  }
  return fmt::to_string(fmt::join(types, ", "));
}

std::string make_procedure_key(const ProcedureDetails& procedure) {
  return std::string(kProcedurePrefix) + to_lower(procedure.name);
}

std::string describe_change(const std::string& relation, std::string_view name, const std::string& old_value,
                            const std::string& new_value) {
  if (consume_prefix(name, kNullabilityPrefix))
    return fmt::format("column {} of {} must stay NOT NULL", quote_identifier(name),
                       quote_identifier(relation));
  const bool is_default = consume_prefix(name, kDefaultPrefix);
  const bool is_position = consume_prefix(name, kPositionPrefix);
  return fmt::format("column {} of {} cannot change {}", quote_identifier(name), quote_identifier(relation),
                     is_default    ? "its default"
                     : is_position ? "its position"
                                   : fmt::format("from type {} to {}", old_value, new_value));
}

// `record` is a row of kDroppedColumnTable.
[[noreturn]] void throw_dependent_error(const Row& record, const std::string& refusal) {
  const std::string dependent =
      fmt::format("{} {}", get_text(record[2]), quote_identifier(get_text(record[3])));
  throw SqlException(
      Error{.sqlstate = kDependentObjectsStillExist,
            .message = fmt::format("{}, because {} depends on the earlier definition", refusal, dependent),
            .hint = fmt::format("Drop {} first, and create it again afterwards.", dependent)});
}

}  // namespace

void record_dropped_columns(TransactionContext& context, const std::string& relation) {
  std::vector<SchemaObject> dependents = context.schema.list_objects();
  if (find_by_name(dependents, relation) == nullptr) return;
  std::erase_if(dependents, [&](const SchemaObject& object) {
    // A relation's own triggers go with it.
    return equals_ignoring_case(object.table_name, relation) || !mentions_name(object, relation) ||
           (object.type == "view" && !list_source_names(object.sql).contains(to_lower(relation)));
  });
  if (dependents.empty()) return;
  ColumnTypes types = get_column_types(context.schema, relation);
  if (types.empty()) types.emplace(kUnknownColumns, "");
  for (const SchemaObject& dependent : dependents) {
    ColumnTypes records = types;
    if (!types.contains(std::string(kUnknownColumns))) {
      records.merge(list_used_properties(context.schema, relation, dependent));
      if (dependent.type == "trigger" && !has_outdated_insert(context.schema, dependent))
        records.emplace(kCurrentInserts, "");
    }
    for (const auto& [column, type] : records)
      write_record(context, to_lower(relation), column, dependent, type);
  }
}

void record_dropped_procedure(TransactionContext& context, const ProcedureDetails& procedure) {
  for (const SchemaObject& caller : list_callers(context.schema, procedure.name))
    write_record(context, make_procedure_key(procedure), "", caller, format_parameter_types(procedure));
}

void check_new_procedure(TransactionContext& context, const ProcedureDetails& procedure) {
  const ProcedureDetails* replaced = context.schema.find_procedure(procedure.name);
  const std::string key = make_procedure_key(procedure);
  const bool has_records = context.schema.find_table(kDroppedColumnTable) != nullptr;
  // Only these need a conversion in the session's time zone, which a caller that came first lacks.
  const bool has_datetime = std::ranges::any_of(
      procedure.parameters,
      [](const ProcedureParameter& parameter) { return is_datetime_type(parameter.type.type); });
  for (const SchemaObject& caller : list_callers(context.schema, procedure.name)) {
    std::optional<std::string> earlier_types;
    if (replaced != nullptr) {
      earlier_types = format_parameter_types(*replaced);
    } else if (has_records) {
      for (const Row& row : context.connection.run_query(
               fmt::format("DELETE FROM {} WHERE (relation, dependent_type, dependent_name) = (?1, ?2, ?3) "
                           "RETURNING column_type",
                           kDroppedColumnTable),
               {key, caller.type, caller.name})) {
        earlier_types = get_text(row[0]);
      }
    }
    if (earlier_types ? *earlier_types == format_parameter_types(procedure) : !has_datetime) continue;
    throw SqlException(Error{
        .sqlstate = kDependentObjectsStillExist,
        .message =
            fmt::format(R"({} "{}" enqueues procedure "{}", and was not created for these parameter types)",
                        caller.type, caller.name, procedure.name),
        .hint =
            fmt::format(R"(Drop {} "{}" first, and create it again afterwards.)", caller.type, caller.name)});
  }
}

void check_dropped_columns(TransactionContext& context) {
  context.schema.clear();
  if (context.schema.find_table(kDroppedColumnTable) == nullptr) return;
  context.connection.run_query(fmt::format(
      "DELETE FROM {} WHERE (dependent_type, dependent_name) NOT IN (SELECT type, name FROM sqlite_schema)",
      kDroppedColumnTable));
  std::map<std::string, ColumnTypes> relations;
  for (const Row& row : context.connection.run_query(fmt::format("SELECT * FROM {}", kDroppedColumnTable))) {
    if (get_text(row[0]).starts_with(kProcedurePrefix)) continue;
    const auto [relation, is_new] = relations.try_emplace(get_text(row[0]));
    if (is_new) relation->second = get_column_types(context.schema, relation->first);
    if (is_new && !relation->second.empty())
      relation->second.merge(get_column_properties(context.schema, relation->first));
    if (get_text(row[1]) == kUnknownColumns && !relation->second.empty())
      throw_dependent_error(row,
                            fmt::format("{} cannot be created again", quote_identifier(relation->first)));
    if (get_text(row[1]) == kCurrentInserts && !relation->second.empty()) {
      for (const SchemaObject& object : context.schema.list_objects()) {
        if (object.type == "trigger" && object.name == get_text(row[3]) &&
            has_outdated_insert(context.schema, object))
          throw_dependent_error(
              row, fmt::format("{} cannot have these columns", quote_identifier(relation->first)));
      }
      relation->second.emplace(kCurrentInserts, "");  // The record is deleted below.
    }
    const auto column = relation->second.find(get_text(row[1]));
    if (column == relation->second.end()) continue;
    if (column->second != get_text(row[4]))
      throw_dependent_error(
          row, describe_change(relation->first, column->first, get_text(row[4]), column->second));
    context.connection.run_query(
        fmt::format("DELETE FROM {} WHERE relation = ?1 AND column_name = ?2", kDroppedColumnTable),
        {row[0], row[1]});
  }
}

}  // namespace quorate::sql
