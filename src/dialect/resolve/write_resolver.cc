// Resolves INSERT, UPDATE, DELETE and CALL, and converts the values that they write.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/sequences.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// `values` are those of one row, or empty if a query supplies them.
void check_identity_values(std::span<const TableColumn> targets, std::span<const Expression> values) {
  for (size_t index = 0; index < targets.size(); ++index) {
    if (targets[index].default_expression.empty() ||
        (index < values.size() && values[index].kind == ExpressionKind::kDefault))
      continue;
    if (const auto sequence = find_column_sequence("", targets[index]); sequence && sequence->is_always) {
      throw SqlException(Error{.sqlstate = sqlstate::kGeneratedAlways,
                               .message = fmt::format("column {} is GENERATED ALWAYS, and takes only DEFAULT",
                                                      quote_for_message(targets[index].name)),
                               .hint = "In an INSERT, use OVERRIDING SYSTEM VALUE to override."});
    }
  }
}

// The text before and after a value of `target`. SQLite would take a NULL in an INTEGER PRIMARY KEY for an
// omitted key.
std::pair<std::string, std::string> format_null_key_check(const TableColumn& target) {
  if (target.rowid_table.empty()) return {};
  return {"ifnull(", fmt::format(", quorate_fail_null({}, {}))", quote_literal(target.rowid_table),
                                 quote_literal(target.name))};
}

}  // namespace

ResolvedColumns Resolver::translate_data_statement() {
  const bool is_explain = cursor_.accept_token("EXPLAIN");
  cursor_.accept_sequence({"QUERY", "PLAN"});
  ResolvedColumns columns = resolve_data_statement({});
  cursor_.expect_end();
  return is_explain ? ResolvedColumns() : std::move(columns);
}

ResolvedColumns Resolver::resolve_data_statement(const Scope& outer) {
  std::variant<Query, Write> statement = parser_.parse_data_statement();
  if (auto* query = std::get_if<Query>(&statement)) return resolve_query(*query, outer, {});
  return resolve_write(std::get<Write>(statement), outer);
}

ResolvedColumns Resolver::resolve_write(Write& write, const Scope& outer) {
  Scope statement_scope{.parent = &outer};
  resolve_common_tables(write.common_tables, statement_scope);
  const Table missing_table;
  const Table* found_table = find_table(write.target);
  const Table& table = found_table != nullptr ? *found_table : missing_table;
  const Source target{write.target.alias.empty() ? write.target.name : write.target.alias,
                      get_columns(table)};

  if (write.source != nullptr) {
    const std::vector<TableColumn> targets = get_target_columns(table, write.columns);
    QueryBlock& first_block = write.source->blocks.front();
    if (write.source->blocks.size() == 1 && write.source->common_tables.empty() &&
        !first_block.rows.empty()) {
      for (std::vector<Expression>& row : first_block.rows) {
        if (!write.overrides_identity) check_identity_values(targets, row);
        assign_row(row, targets, statement_scope);
      }
    } else {
      if (!write.overrides_identity) check_identity_values(targets, {});
      assign_query(*write.source, targets, statement_scope, write.has_upsert);
    }
  }

  Scope scope{.parent = &statement_scope,
              .sources = {target, {write.target.name, target.columns, true}},
              .returning_alias = write.target.alias};
  std::vector<ResultItem> returning = std::move(write.block.items);
  ResolvedColumns columns;
  for (OutputColumn& output : resolve_items(returning, scope)) {
    columns.push_back({std::move(output.name), output.expression->type});
  }
  scope.sources.pop_back();  // Only RETURNING refers to an aliased table by its name.
  scope.returning_alias.clear();
  if (write.has_upsert) scope.sources.push_back({"excluded", target.columns, true});
  resolve_tables(write.block, scope);
  for (Assignment& assignment : write.assignments) {
    const std::vector<TableColumn> targets = get_target_columns(table, assignment.columns);
    Expression& value = assignment.value;
    const std::span<Expression> row =
        value.kind == ExpressionKind::kRow ? std::span(value.operands) : std::span(&value, 1);
    check_identity_values(targets, row);
    if (targets.size() > 1 && value.kind == ExpressionKind::kSubquery) {
      assign_query(*value.query, targets, scope, false);
    } else {
      assign_row(row, targets, scope);
    }
  }
  resolve_clauses(write.block, scope);
  return columns;
}

// Without `names`, the columns that an INSERT without a column list writes.
std::vector<TableColumn> Resolver::get_target_columns(const Table& table,
                                                      const std::vector<std::string>& names) {
  std::vector<TableColumn> targets;
  if (names.empty()) {
    std::ranges::copy_if(table.columns, std::back_inserter(targets),
                         [](const TableColumn& column) { return !column.is_hidden && !column.is_generated; });
  }
  check_column_count(names.size());
  for (const std::string& name : names) {
    const TableColumn* column = find_by_name(table.columns, name);
    targets.push_back(column != nullptr ? *column : TableColumn{name});
  }
  if (table.view_sql.empty()) return targets;
  const ResolvedColumns view_columns = get_columns(table);
  for (TableColumn& target : targets) {
    if (const ResolvedColumn* column = find_by_name(view_columns, target.name))
      target.type = column->type.declared;
  }
  return targets;
}

// A NUMERIC parameter is written to text as 1.50, and not as its stored form, 1.5.
void Resolver::keep_parameter_text(Expression& value, Type target) {
  if (value.parameter_number == 0 || context_.procedure != nullptr || value.get_type() != Type::kNumeric ||
      !(is_text_type(target) || is_json_type(target))) {
    return;
  }
  context_.text_parameter_numbers.push_back(value.parameter_number);
  coercer_.widen_numeric(value);
  rewriter_.wrap_range(value.range, "quorate_format_numeric(", ")");
  value.type = {{Type::kText}, true};
}

void Resolver::assign_column(Expression& value, const DeclaredType& target) {
  const uint32_t parameter_number = value.parameter_number;
  keep_parameter_text(value, target.type);
  coercer_.assign_to(value, target);
  if (parameter_number != 0 && value.parameter_number == 0)
    context_.parameter_assignments.push_back({parameter_number, target});
}

void Resolver::assign_row(std::span<Expression> row, std::span<const TableColumn> targets,
                          const Scope& scope) {
  for (size_t index = 0; index < row.size(); ++index) {
    Expression& value = row[index];
    // SQLite reports a row of the wrong size.
    const TableColumn* target = row.size() == targets.size() ? &targets[index] : nullptr;
    if (value.kind == ExpressionKind::kDefault) {
      const bool has_default = target != nullptr && !target->default_expression.empty();
      rewriter_.replace_range(value.range, has_default ? "(" + target->default_expression + ")" : "NULL");
      continue;
    }
    resolve_expression(value, scope);
    if (target == nullptr) continue;
    if (value.parameter_number != 0)
      context_.parameter_columns.push_back({value.parameter_number, target->name});
    try {
      assign_column(value, target->type);
      const bool may_be_null = !value.constant || *value.constant == Value();
      if (auto [prefix, suffix] = format_null_key_check(*target);
          may_be_null && !is_stored_ && !prefix.empty())
        rewriter_.wrap_range(value.range, std::move(prefix), std::move(suffix));
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      error.column = target->name;
      throw SqlException(std::move(error));
    }
  }
}

// The conversions go around the query, so that its DISTINCT, GROUP BY and ORDER BY see the original values.
// SQLite needs a WHERE between a FROM and ON CONFLICT.
void Resolver::assign_query(Query& query, std::span<const TableColumn> targets, const Scope& scope,
                            bool needs_where) {
  QueryUse use;
  for (const TableColumn& target : targets) use.suggested_types.push_back(target.type.type);
  const ResolvedColumns columns = resolve_query(query, scope, use);
  if (columns.size() != targets.size() || columns.empty()) return;
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (size_t index = 0; index < columns.size(); ++index) {
    names.push_back(fmt::format("c{}", index + 1));
    const auto [key_prefix, key_suffix] = format_null_key_check(targets[index]);
    values.push_back(is_stored_ ? names.back() : fmt::format("{}{}{}", key_prefix, names.back(), key_suffix));
    if (!needs_conversion(columns[index].type, targets[index].type)) continue;
    const auto [prefix, suffix] = format_conversion(columns[index].type.declared, targets[index].type, false);
    values.back() = fmt::format("{}{}{}", prefix, names.back(), suffix);
  }
  if (values == names && !needs_where) return;
  rewriter_.wrap_range(query.range, fmt::format("WITH {}({}) AS (", kSourceTableName, fmt::join(names, ", ")),
                       fmt::format(") SELECT {} FROM {} WHERE 1", fmt::join(values, ", "), kSourceTableName));
}

std::optional<std::vector<Operand>> Resolver::translate_call(const std::string& procedure_name) {
  cursor_.expect_token("CALL");
  read_object_name(cursor_);
  const uint32_t list_begin = cursor_.get_index();
  std::vector<Expression> arguments = parser_.parse_argument_list();
  const ProcedureDetails* procedure = context_.schema.find_procedure(procedure_name);
  if (procedure == nullptr || procedure->parameters.size() != arguments.size()) {
    cursor_.throw_error(
        1, sqlstate::kUndefinedFunction,
        fmt::format("procedure {} {}", quote_for_message(procedure_name),
                    procedure == nullptr ? "does not exist"
                                         : fmt::format("takes {} arguments, not {}",
                                                       procedure->parameters.size(), arguments.size())));
  }
  std::vector<Operand> operands;
  for (size_t index = 0; index < arguments.size(); ++index) {
    Expression& argument = arguments[index];
    const DeclaredType& type = procedure->parameters[index].type;
    resolve_expression(argument, {});
    if (argument.parameter_number != 0) {
      coercer_.suggest_type(argument, type.type);
      keep_parameter_text(argument, type.type);
      coercer_.widen_numeric(argument);
      operands.push_back({argument.parameter_number});
      continue;
    }
    coercer_.assign_to(argument, type);
    if (argument.constant && type.type != Type::kUnknown)
      operands.push_back({0, std::move(*argument.constant)});
  }
  if (operands.size() == arguments.size()) return operands;
  rewriter_.replace_range({0, list_begin + 1}, "SELECT ");
  rewriter_.replace_token(cursor_.get_index() - 1, "");
  return std::nullopt;
}

}  // namespace quorate::sql
