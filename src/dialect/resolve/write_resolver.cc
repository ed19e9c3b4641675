// Resolves INSERT, UPDATE, DELETE and CALL, and converts the values that they write.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/stored_table.h"
#include "dialect/functions/text.h"
#include "dialect/lower/function_calls.h"
#include "dialect/lower/lowerings.h"
#include "dialect/lower/view_writes.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/write_accesses.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/types/call_argument.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// `values` are those of one row, or empty if a query supplies them.
void check_identity_values(std::span<const TableColumn> targets, std::span<const Expression> values) {
  for (size_t index = 0; index < targets.size(); ++index) {
    if (targets[index].default_expression.empty() ||
        (index < values.size() && values[index].kind == ExpressionKind::kDefault))
      continue;
    if (const auto sequence = find_column_sequence("", "", targets[index].default_expression);
        sequence && sequence->is_always) {
      throw SqlException(Error{.sqlstate = sqlstate::kGeneratedAlways,
                               .message = fmt::format("column {} is GENERATED ALWAYS, and takes only DEFAULT",
                                                      quote_for_message(targets[index].name)),
                               .hint = "In an INSERT, use OVERRIDING SYSTEM VALUE to override."});
    }
  }
}

// PostgreSQL counts generated columns in a row without a column list, and SQLite skips them.
void check_generated_position(const TokenCursor& cursor, const Table& table,
                              std::span<const Expression> row) {
  for (size_t index = 0; index < std::min(row.size(), table.columns.size()); ++index) {
    if (table.columns[index].is_generated && row[index].kind == ExpressionKind::kDefault) {
      cursor.throw_unsupported(row[index].range.begin, "DEFAULT for a generated column without a column list",
                               "List the other columns.");
    }
  }
}

// Whether a row of `value_count` values, without a column list, leaves the later columns to their defaults.
bool may_omit_columns(const Table& table, size_t value_count) {
  return value_count != 0 &&
         std::ranges::none_of(std::span(table.columns).first(value_count), &TableColumn::is_generated);
}

std::string format_null_key_error(const TableColumn& key) {
  return fmt::format("quorate_fail_null({}, {})", quote_literal(key.rowid_table), quote_literal(key.name));
}

// The text before and after a value of `target`. SQLite would take a NULL in an INTEGER PRIMARY KEY for an
// omitted key.
std::pair<std::string, std::string> format_null_key_check(const TableColumn& target) {
  if (target.rowid_table.empty()) return {};
  return {"ifnull(", fmt::format(", {})", format_null_key_error(target))};
}

bool needs_explicit_key(const TableColumn& column) {
  return !column.rowid_table.empty() && !column.is_assigned_key &&
         !find_column_sequence(column.rowid_table, column.name, column.default_expression);
}

// Makes an INSERT fail at its first row if it omits a rowid alias that must not be assigned.
void refuse_omitted_key(const TokenCursor& cursor, Rewriter& rewriter, const Write& write, const Table& table,
                        std::span<const TableColumn> targets) {
  const auto key = std::ranges::find_if(table.columns, needs_explicit_key);
  if (key == table.columns.end() || find_by_name(targets, key->name) != nullptr) return;
  const std::string error = format_null_key_error(*key);
  if (write.source != nullptr)
    return rewriter.wrap_range(write.source->range, "SELECT * FROM (", ") WHERE " + error);
  uint32_t index = write.target.name_range.end;
  while (!cursor.get_token(index).is("DEFAULT")) ++index;
  rewriter.replace_range({index, index + 2},
                         fmt::format("({}) VALUES ({})", quote_identifier(key->name), error));
}

// Empty if a subquery supplies the values of several columns.
std::span<Expression> get_assigned_values(Assignment& assignment) {
  Expression& value = assignment.value;
  if (assignment.columns.size() > 1 && value.kind == ExpressionKind::kSubquery) return {};
  return value.kind == ExpressionKind::kRow ? std::span(value.operands) : std::span(&value, 1);
}

// An exported trigger writes a view's column "true" by the suffixed name that it has in SQLite.
const TableColumn* find_target_column(const Table& table, const std::string& name) {
  if (const TableColumn* column = find_by_name(table.columns, name)) return column;
  const auto column = std::ranges::find(table.columns, name, &TableColumn::sql_name);
  return column != table.columns.end() && !name.empty() ? &*column : nullptr;
}

// Whether `condition` implies that the column `name` equals a literal or a parameter.
bool fixes_column(const Expression& condition, const std::string& name, const TokenCursor& cursor) {
  const Expression& test = skip_parentheses(condition);
  const Token& symbol = cursor.get_token(test.token_index);
  if (test.kind == ExpressionKind::kLogical && symbol.is("AND"))
    return std::ranges::any_of(
        test.operands, [&](const Expression& operand) { return fixes_column(operand, name, cursor); });
  if (test.kind != ExpressionKind::kComparison || !symbol.is("=")) return false;
  const Expression& column = test.operands.front();
  const Expression& cast = test.operands.back();
  const ExpressionKind kind = (cast.kind == ExpressionKind::kCast ? cast.operands.front() : cast).kind;
  return column.kind == ExpressionKind::kColumn &&
         equals_ignoring_case(unquote_token(cursor.get_token(column.token_index)), name) &&
         (kind == ExpressionKind::kLiteral || kind == ExpressionKind::kParameter);
}

// Whether the syntax of `write` shows that it changes at most one row. lower_view_write refuses a condition
// on a renamed column, so a key's name means the same in a view.
bool changes_one_row(const Write& write, Schema& schema, const TokenCursor& cursor) {
  if (write.source != nullptr) {
    const QueryBlock& block = write.source->blocks.front();
    return write.source->blocks.size() == 1 && block.rows.size() <= 1 && block.tables.empty() &&
           std::ranges::none_of(block.items, [&](const ResultItem& item) {
             return item.expression && has_set_returning_call(*item.expression, schema, cursor);
           });
  }
  const QueryBlock& block = write.block;
  const Table* table = find_written_table(schema.find_table(write.target.name), schema);
  if (table == nullptr || !block.tables.empty() || block.conditions.empty()) return write.has_default_values;
  return std::ranges::any_of(table->columns, &TableColumn::is_key) &&
         std::ranges::all_of(table->columns, [&](const TableColumn& column) {
           return !column.is_key || fixes_column(block.conditions.front(), column.name, cursor);
         });
}

// A write to a simple view changes its table. The triggers of any other view may change all that it reads.
void add_changing_tables(const Write& write, Schema& schema, std::vector<std::string>& names) {
  names.push_back(write.target.name);
  const Table* target = schema.find_table(write.target.name);
  if (target == nullptr || target->view_sql.empty()) return;
  if (const Table* table = find_written_table(target, schema)) return names.push_back(table->name);
  for (const Table* table : list_read_tables(target->view_sql, schema)) names.push_back(table->name);
}

bool is_star(const ResultItem& item) {
  return !item.expression;
}

// Whether a NULL in the `value` of an INTEGER PRIMARY KEY stands for an omitted key in the trigger of
// `cursor`: it is SQLite's literal for that, or an INSERT into a view may have omitted the column.
bool may_omit_key(const TokenCursor& cursor, const Expression* value) {
  if (value != nullptr && equals_ignoring_case(cursor.get_text(value->range), "NULL")) return true;
  for (uint32_t index = 0; index < cursor.get_token_count() && !cursor.get_token(index).is("ON"); ++index) {
    if (cursor.get_token(index).is("OF") && cursor.get_token(index + 1).is("INSERT")) return true;
  }
  return false;
}

bool has_star_item(const QueryBlock& block) {
  return std::ranges::any_of(block.items, is_star);
}

// The expressions of `block` that can supply result column `index` of `column_count`. Several remain only in
// VALUES or between two stars, and none if a star supplies the column.
std::vector<const Expression*> list_column_values(const QueryBlock& block, size_t index,
                                                  size_t column_count) {
  std::vector<const Expression*> values;
  for (const std::vector<Expression>& row : block.rows) {
    if (index < row.size()) values.push_back(&row[index]);
  }
  std::span<const ResultItem> items = block.items;
  size_t later_count = column_count - index - 1;
  for (; index > 0 && !items.empty() && !is_star(items.front()); --index) items = items.subspan(1);
  if (!items.empty() && !is_star(items.front())) return {&*items.front().expression};
  for (; later_count > 0 && !items.empty() && !is_star(items.back()); --later_count)
    items = items.first(items.size() - 1);
  if (!items.empty() && !is_star(items.back())) items = items.last(1);
  for (const ResultItem& item : items) {
    if (!is_star(item)) values.push_back(&*item.expression);
  }
  return values;
}

// Whether may_omit_key holds for every NULL in result column `index` of the `column_count` in `query`.
bool may_omit_key(const TokenCursor& cursor, const Query& query, size_t index, size_t column_count) {
  const auto is_omitted = [&](const Expression* value) { return may_omit_key(cursor, value); };
  const auto is_omitted_or_constant = [&](const Expression* value) {
    return is_omitted(value) || (value->constant && *value->constant != Value());
  };
  bool has_omitted_key = false;
  for (const QueryBlock& block : query.blocks) {
    if (block.set_operator == SetOperator::kIntersect || block.set_operator == SetOperator::kExcept) continue;
    const std::vector<const Expression*> values = list_column_values(block, index, column_count);
    const bool omits_key = std::ranges::any_of(values, is_omitted);
    has_omitted_key |= omits_key;
    if (has_star_item(block) ? !omits_key : !std::ranges::all_of(values, is_omitted_or_constant))
      return is_omitted(nullptr);
  }
  return has_omitted_key || is_omitted(nullptr);
}

// format_null_key_check would keep a trigger's * from taking added columns. So such an INSERT gets the
// comment that patches/sqlite/trigger-null-key.patch reads.
void add_null_key_marker(const TokenCursor& cursor, Rewriter& rewriter, const Write& write,
                         std::span<const TableColumn> targets) {
  const auto key =
      std::ranges::find_if(targets, [](const TableColumn& column) { return !column.rowid_table.empty(); });
  if (key == targets.end() || std::ranges::none_of(write.source->blocks, has_star_item) ||
      (key->is_assigned_key && may_omit_key(cursor, *write.source, key - targets.begin(), targets.size())))
    return;
  uint32_t end = write.target.name_range.begin;
  while (!cursor.get_token(end - 1).is("INTO")) --end;
  rewriter.wrap_range({end - 1, end}, "", " /*quorate_key_not_null*/");
}

}  // namespace

ResolvedColumns Resolver::translate_data_statement() {
  if (cursor_.peek_token().is("LOCK")) {
    translate_table_lock();
    return {};
  }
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
  parser_.apply_lowerings();
  Scope statement_scope{.parent = &outer};
  if (!is_stored_ && !changes_one_row(write, context_.schema, cursor_))
    add_changing_tables(write, context_.schema, changing_tables_);
  resolve_common_tables(write.common_tables, statement_scope);
  const Table& table = get_table(write.target);
  if (table.is_materialized)
    cursor_.throw_error(write.target.name_range.begin, sqlstate::kWrongObjectType,
                        "cannot change materialized view " + quote_for_message(table.name));
  add_write_accesses(write, table, cursor_, context_.accesses);
  Source target{write.target.get_visible_name(), get_columns(table)};
  target.qualified_name = get_qualified_name(write.target, {});
  if (write.target.alias.empty() && target.name != write.target.name) target.sql_name = write.target.name;
  if (!write.merge_clauses.empty() || (write.is_delete && !write.block.tables.empty())) {
    // Both lowerings also name the target in FROM, where a common table would hide it.
    if (const TokenRange range = write.target.name_range;
        write.target.schema.empty() && statement_scope.has_common_table(write.target.name))
      restart_translation(cursor_, {{range, fmt::format("public.{}", cursor_.get_text(range))}});
    Scope scope{.parent = &statement_scope, .sources = {target}};
    const size_t earlier_volatile_count = call_counts_.volatile_count;
    resolve_joined_tables(write, scope);
    const bool is_source_volatile = call_counts_.volatile_count != earlier_volatile_count;
    for (const MergeClause& clause : write.merge_clauses) expand_row_stars(clause.values, scope);
    // A view has no key by which to find the joined rows.
    if (!table.view_sql.empty() && !is_stored_) {
      if (write.is_delete) {
        for (Expression& condition : write.block.conditions) resolve_condition(condition, scope, "WHERE");
        resolve_returning(write, scope);
      }
      lower_view_write(write, table, context_.schema, cursor_);
    }
    write.is_delete
        ? lower_delete_using(write, target, cursor_)
        : lower_merge(write, scope.sources.back(), is_source_volatile, target, context_.schema, cursor_);
  }
  // plan_write may evaluate a DELETE's condition and its RETURNING clause in one query.
  if (write.is_delete && !write.target.alias.empty() && !write.block.items.empty()) {
    rewriter_.erase_range(write.target.alias_range);
    target.sql_name = write.target.name;
  }

  if (write.source != nullptr) resolve_inserted_rows(write, table, statement_scope);
  if (write.has_default_values) refuse_omitted_key(cursor_, rewriter_, write, table, {});
  resolve_conflict_targets(write, table);
  context_.has_index_predicate |= write.has_index_predicate;

  Scope scope{.parent = &statement_scope, .sources = {target}};
  if (!write.assignments.empty() && write.has_upsert && has_strict_typing() &&
      equals_ignoring_case(target.name, "excluded"))
    cursor_.throw_unsupported(write.target.name_range.begin, "DO UPDATE in a table named excluded",
                              "Give the table an alias.");
  if (write.has_upsert) scope.sources.push_back({"excluded", target.columns, true});
  resolve_joined_tables(write, scope);
  scope.progress.clause = Clause::kWhere;
  for (Expression& condition : write.block.conditions) resolve_condition(condition, scope, "WHERE");
  for (Expression& key : write.block.terms) {
    resolve_expression(key, scope);
    coercer_.make_equatable(key);
  }
  resolve_ordering(write.block, scope);
  scope.progress.clause = Clause::kOther;
  resolve_limits(write.block, statement_scope);
  resolve_assignments(write.assignments, table, scope);
  if (!is_stored_) add_changing_tables(write, context_.schema, changing_tables_);
  ResolvedColumns columns = resolve_returning(write, scope);
  if (!table.view_sql.empty() && !is_stored_) lower_view_write(write, table, context_.schema, cursor_);
  skip_changed_rows(write, target);
  return columns;
}

void Resolver::resolve_joined_tables(Write& write, Scope& scope) {
  if (has_strict_typing()) scope.first_visible_index = scope.sources.size();
  resolve_tables(write.block, scope);
  scope.first_visible_index = 0;
}

// Replaces each ON CONSTRAINT with the columns of the key that has that name in the catalog.
void Resolver::resolve_conflict_targets(const Write& write, const Table& table) {
  if (write.constraint_targets.empty() || !context_.schema.is_checked_by_sqlite()) return;
  StoredTable definition;
  for (const SchemaObject& object : context_.schema.list_objects()) {
    if (object.type == "table" && equals_ignoring_case(object.name, table.name))
      definition = parse_stored_table(object.sql);
  }
  name_constraints(definition, split_stored_name(context_.schema, definition.name).name);
  std::vector<StoredConstraint>& keys = definition.constraints;
  std::erase_if(keys, [](const StoredConstraint& constraint) { return !constraint.is_key(); });
  for (const TokenRange range : write.constraint_targets) {
    const Token& token = cursor_.get_token(range.end - 1);
    const std::string name = token.kind == TokenKind::kWord ? to_lower(token.text) : unquote_token(token);
    const bool has_exact_match = std::ranges::count(keys, name, &StoredConstraint::name) != 0;
    const auto has_name = [&](const StoredConstraint& entry) {
      return has_exact_match ? entry.name == name : equals_ignoring_case(entry.name, name);
    };
    if (std::ranges::count_if(keys, has_name) > 1) {
      cursor_.throw_unsupported(range.end - 1, "ON CONSTRAINT with a name that matches several keys",
                                "List the columns of the key.");
    }
    const auto key = std::ranges::find_if(keys, has_name);
    if (key == keys.end()) {
      cursor_.throw_error(range.end - 1, sqlstate::kUndefinedObject,
                          fmt::format("table {} has no primary key or unique constraint {}",
                                      quote_for_message(table.name), quote_for_message(name)));
    }
    rewriter_.replace_range(range, fmt::format("({})", quote_identifiers(key->columns)));
  }
}

void Resolver::resolve_inserted_rows(Write& write, const Table& table, const Scope& scope) {
  Query& source = *write.source;
  QueryBlock& first_block = source.blocks.front();
  std::vector<TableColumn> targets = get_target_columns(table, write.columns);
  write_target_names(
      {std::max(write.target.name_range.end, write.target.alias_range.end), source.range.begin}, table);
  const bool is_values = source.blocks.size() == 1 && source.common_tables.empty() &&
                         !first_block.rows.empty() && first_block.range.end == source.range.end;
  const std::vector<Expression*> fields =
      is_values ? std::vector<Expression*>() : resolve_assigned_fields(source, targets, scope);
  // A column list keeps a trigger's INSERT valid when its table gets another column. One that selects *
  // follows its source.
  if (write.columns.empty() && !(is_stored_ && std::ranges::any_of(first_block.items, is_star))) {
    const size_t value_count = is_values ? first_block.rows.front().size() : fields.size();
    if (value_count > targets.size() && !context_.schema.is_checked_by_sqlite())
      throw SqlException(sqlstate::kSyntaxError, "INSERT has more expressions than target columns");
    const bool omits_columns =
        value_count < targets.size() && may_omit_columns(table, value_count) && has_strict_typing();
    if (omits_columns) targets.resize(value_count);
    if (omits_columns || qualifies_all_names()) write_column_list(write, targets);
  }
  if (is_values) {
    for (std::vector<Expression>& row : first_block.rows) {
      if (!write.overrides_identity) check_identity_values(targets, row);
      if (write.columns.empty() && has_strict_typing()) check_generated_position(cursor_, table, row);
      context_.has_outdated_insert |= is_stored_ && write.columns.empty() && row.size() != targets.size();
      resolve_row(row, scope);
      assign_row(row, targets);
    }
    return refuse_omitted_key(cursor_, rewriter_, write, table, targets);
  }
  if (!write.overrides_identity) check_identity_values(targets, {});
  assign_query(source, fields, targets, RowCount::kAnyInserted);
  if (is_stored_ && has_strict_typing()) add_null_key_marker(cursor_, rewriter_, write, targets);
  context_.has_outdated_insert |=
      is_stored_ && write.columns.empty() && is_insert_outdated(source, fields, targets.size());
  refuse_omitted_key(cursor_, rewriter_, write, table, targets);
  // SQLite needs a WHERE between a FROM and ON CONFLICT.
  if (write.has_upsert) rewriter_.wrap_range(source.range, "SELECT * FROM (", ") WHERE 1");
}

// See Translation::has_outdated_insert. A * may be too short or too long between two ADD COLUMN statements.
bool Resolver::is_insert_outdated(const Query& source, std::span<Expression* const> fields,
                                  size_t target_count) const {
  const std::vector<ResultItem>& items = source.blocks.front().items;
  const auto star = std::ranges::find_if(items, is_star);
  if (fields.size() != target_count) return star == items.end();
  return star != items.end() &&
         std::ranges::any_of(fields.subspan(star - items.begin()),
                             [&](const Expression* field) { return rewriter_.is_wrapped(field->range); });
}

void Resolver::write_target_names(TokenRange range, const Table& table) {
  if (table.view_sql.empty()) return;
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const TableColumn* column = find_by_name(table.columns, unquote_token(cursor_.get_token(index)));
    if (column != nullptr && !column->sql_name.empty())
      rewriter_.replace_token(index, quote_identifier(column->sql_name));
  }
}

void Resolver::write_column_list(const Write& write, std::span<const TableColumn> targets) {
  std::vector<std::string> names;
  std::ranges::transform(targets, std::back_inserter(names), &TableColumn::get_sql_name);
  const uint32_t end = std::max(write.target.name_range.end, write.target.alias_range.end);
  rewriter_.wrap_range({end - 1, end}, "", fmt::format(" ({})", quote_identifiers(names)));
}

// All values are resolved before any is assigned, so that a parameter cannot take the type of one column and
// be converted to that of another.
void Resolver::resolve_assignments(std::vector<Assignment>& assignments, const Table& table,
                                   const Scope& scope) {
  for (Assignment& assignment : assignments) {
    if (assignment.value.kind == ExpressionKind::kRow) expand_row_stars(assignment.value.operands, scope);
  }
  for (Assignment& assignment : assignments) resolve_row(get_assigned_values(assignment), scope);
  for (Assignment& assignment : assignments) {
    const std::vector<TableColumn> targets = get_target_columns(table, assignment.columns);
    // Each name is followed by one token, and the last may be followed by ") =".
    const uint32_t value_index = assignment.value.range.begin;
    write_target_names({value_index - 2 * static_cast<uint32_t>(targets.size()) - 1, value_index}, table);
    const std::span<Expression> row = get_assigned_values(assignment);
    check_identity_values(targets, row);
    if (row.empty()) {
      Query& query = *assignment.value.query;
      assign_query(query, resolve_assigned_fields(query, targets, scope), targets, RowCount::kAtMostOne);
    }
    assign_row(row, targets);
  }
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
    const TableColumn* column = find_target_column(table, name);
    // SQLite would write the INTEGER PRIMARY KEY, without that column's checks.
    const auto is_rowid = [](const TableColumn& other) { return !other.rowid_table.empty(); };
    if (column == nullptr && has_strict_typing() &&
        (equals_ignoring_case(name, "oid") || std::ranges::any_of(table.columns, is_rowid) ||
         !context_.schema.is_checked_by_sqlite())) {
      throw SqlException(sqlstate::kUndefinedColumn,
                         fmt::format("column {} of relation {} does not exist", quote_for_message(name),
                                     quote_for_message(table.name)));
    }
    targets.push_back(column != nullptr ? *column : TableColumn{name});
  }
  if (table.view_sql.empty()) return targets;
  const ResolvedColumns view_columns = get_columns(table);
  for (TableColumn& target : targets) {
    if (const ResolvedColumn* column = find_by_name(view_columns, target.name)) {
      target.type = column->type.declared;
      target.type.is_exact = !column->type.is_stored_form;
    }
  }
  return targets;
}

void Resolver::assign_column(Expression& value, const DeclaredType& target) {
  const uint32_t parameter_number = value.parameter_number;
  coercer_.assign_to(value, target);
  if (parameter_number != 0 && value.parameter_number == 0)
    context_.parameter_assignments.push_back({parameter_number, target});
}

void Resolver::resolve_row(std::span<Expression> row, const Scope& scope) {
  for (Expression& value : row) {
    if (value.kind != ExpressionKind::kDefault) resolve_expression(value, scope);
  }
}

void Resolver::assign_row(std::span<Expression> row, std::span<const TableColumn> targets) {
  for (size_t index = 0; index < row.size(); ++index) {
    Expression& value = row[index];
    // SQLite reports a row of the wrong size.
    const TableColumn* target = row.size() == targets.size() ? &targets[index] : nullptr;
    if (value.kind == ExpressionKind::kDefault) {
      const bool has_default = target != nullptr && !target->default_expression.empty() &&
                               (!target->is_assigned_key || !has_strict_typing() ||
                                !has_autoincrement_key(context_.schema, target->rowid_table));
      const bool needs_key = target != nullptr && needs_explicit_key(*target);
      rewriter_.replace_range(value.range, needs_key     ? format_null_key_error(*target)
                                           : has_default ? "(" + target->default_expression + ")"
                                                         : "NULL");
      continue;
    }
    if (target == nullptr) continue;
    if (value.parameter_number != 0)
      context_.parameter_columns.push_back({value.parameter_number, target->name});
    try {
      assign_column(value, target->type);
      const bool may_be_null = !value.constant || *value.constant == Value();
      if (auto [prefix, suffix] = format_null_key_check(*target);
          may_be_null && !prefix.empty() &&
          (!is_stored_ || !target->is_assigned_key ||
           (has_strict_typing() && !may_omit_key(cursor_, &value))))
        rewriter_.wrap_range(value.range, std::move(prefix), std::move(suffix));
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      error.column = target->name;
      throw SqlException(std::move(error));
    }
  }
}

std::vector<Expression*> Resolver::resolve_assigned_fields(Query& query, std::span<const TableColumn> targets,
                                                           const Scope& scope) {
  std::vector<DeclaredType> types(targets.size());
  std::ranges::transform(targets, types.begin(), &TableColumn::type);
  return resolve_subquery_fields(query, scope, std::move(types));
}

// The conversions go around the query, so that its DISTINCT, GROUP BY and ORDER BY see the original values.
void Resolver::assign_query(const Query& query, std::span<Expression* const> fields,
                            std::span<const TableColumn> targets, RowCount row_count) {
  if (fields.size() != targets.size()) return;  // SQLite reports it.
  for (size_t index = 0; index < fields.size(); ++index) {
    coercer_.assign_to(*fields[index], targets[index].type);
    auto [prefix, suffix] = format_null_key_check(targets[index]);
    if (prefix.empty()) continue;
    if (is_stored_) {
      if (!has_strict_typing() || std::ranges::any_of(query.blocks, has_star_item) ||
          (targets[index].is_assigned_key && may_omit_key(cursor_, query, index, fields.size())))
        continue;
    }
    rewriter_.wrap_range(fields[index]->range, std::move(prefix), std::move(suffix));
  }
  select_subquery_fields(query, fields, row_count);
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
    const uint32_t parameter_number = argument.parameter_number;
    const Type source = prepare_call_argument(argument, &type);
    context_.argument_types.push_back(source);
    if (parameter_number != 0) operands.push_back({parameter_number});
    if (!argument.constant || type.type == Type::kUnknown) continue;
    Value value = *argument.constant;
    try {
      convert_argument(value, source, type);
    } catch (const SqlException& exception) {
      cursor_.throw_error(argument.range.begin, exception.get_error());
    }
    operands.push_back({0, std::move(value)});
  }
  if (operands.size() == arguments.size()) return operands;
  rewriter_.replace_range({0, list_begin + 1}, "SELECT ");
  rewriter_.replace_token(cursor_.get_index() - 1, "");
  return std::nullopt;
}

}  // namespace quorate::sql
