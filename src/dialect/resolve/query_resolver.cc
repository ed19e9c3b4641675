// Resolves queries and set operations.
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include <ranges>

#include "base/sqlstate.h"
#include "dialect/catalog/enums.h"
#include "dialect/functions/text.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/grouping.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// A copy of a query costs SQLite about as much as this many nodes of an expression.
constexpr size_t kQueryNodeCount = 50;
// SQLite recurses once for each operand of a set operation.
constexpr size_t kSetOperandsPerLevel = 3;

// Whether PostgreSQL's planner may replace the references to a subquery's columns by their expressions.
bool may_be_inlined(const QueryBlock& block) {
  return !block.is_distinct && block.terms.empty() && block.ordering_terms.empty() && !block.limit &&
         !block.offset;
}

// Whether the recursive term, which was translated for values of `first`, would misread those of `overall`.
bool changes_recursive_type(const ValueType& first, const ValueType& overall) {
  if (overall.is_untyped()) return !first.is_stored_form;
  if (!overall.is_strict() && is_text_type(first.declared.type)) return false;
  return get_signature_type(first.declared) != get_signature_type(overall.declared) &&
         first.declared.type != overall.declared.type;
}

void check_recursive_types(const Query& query, const ResolvedColumns& fixed, const ResolvedColumns& columns,
                           ResolverContext& context) {
  for (size_t index = 0; index < columns.size(); ++index) {
    const ValueType& first = fixed[index].type;
    const ValueType& overall = columns[index].type;
    if (!changes_recursive_type(first, overall)) continue;
    if (is_number_type(first.declared.type))
      context.untyped_recursive_columns.emplace(query.range.begin, index);
    throw SqlException(Error{
        .sqlstate = sqlstate::kDatatypeMismatch,
        .message = fmt::format(
            "column {} of a recursive query has type {} in the non-recursive term but type {} overall",
            index + 1, format_type_name({first.declared.type}), format_type_name({overall.declared.type})),
        .hint = "Cast the output of the non-recursive term."});
  }
}

// Writes out the types that a set operation gives to its flexible values, before its operands become
// subqueries. Returns if it has none.
void cast_flexible_values(std::span<const std::vector<Expression*>> columns, Coercer& coercer, Schema& schema,
                          const TokenCursor& cursor) {
  std::vector<SourceEdit> edits;
  for (const std::vector<Expression*>& values : columns) {
    std::vector<Expression*> flexible_values;
    std::ranges::copy_if(values, std::back_inserter(flexible_values), &Expression::is_flexible);
    if (flexible_values.empty()) continue;
    const std::string type =
        format_written_type(schema, remove_modifiers(coercer.unify_values(values, "UNION").declared));
    for (const Expression* value : flexible_values) {
      if (!type.empty())
        edits.push_back({value->range, fmt::format(R"("?named"(CAST({} AS {}), '?column?'))",
                                                   cursor.get_text(value->range), type)});
    }
  }
  if (!edits.empty()) restart_translation(cursor, std::move(edits));
}

}  // namespace

// SQLite would make a repeated name unique with a suffix that may be random.
ResolvedColumns Resolver::name_columns(const std::vector<OutputColumn>& outputs) {
  ResolvedColumns columns;
  absl::flat_hash_set<std::string> used_names;
  for (const OutputColumn& output : outputs) {
    std::string sql_name = output.name;
    // SQLite gives no column the name of a boolean literal.
    while (Token{.text = sql_name}.is_any({"true", "false"}) || !used_names.insert(to_lower(sql_name)).second)
      sql_name += fmt::format(":{}", columns.size());
    columns.push_back({.name = output.name, .sql_name = std::move(sql_name)});
  }
  return columns;
}

void Resolver::QueryResult::add_row(const std::vector<OutputColumn>& outputs) {
  if (columns.empty()) {
    check_column_count(outputs.size());
    columns = name_columns(outputs);
    values.resize(outputs.size());
  }
  if (outputs.empty() || outputs.size() != columns.size()) {
    throw SqlException(
        sqlstate::kSyntaxError,
        "the rows of VALUES, and the queries of a set operation, must have the same number of columns");
  }
  for (size_t index = 0; index < outputs.size(); ++index) {
    values[index].push_back(outputs[index].expression);
    Expansion& expansion = columns[index].expansion;
    expansion = {expansion.node_count + outputs[index].expansion.node_count,
                 std::max(expansion.depth, outputs[index].expansion.depth)};
  }
}

ResolvedColumns Resolver::resolve_query(Query& query, const Scope& outer, const QueryUse& use) {
  const ExpansionMeter::Level level(
      expansion_, {kQueryNodeCount * query.blocks.size(), 1 + query.blocks.size() / kSetOperandsPerLevel});
  parser_.apply_lowerings();
  const Scope query_scope{.parent = &outer};
  resolve_common_tables(query.common_tables, query_scope);
  const CallCounts earlier_counts = call_counts_;
  const size_t earlier_node_count = expansion_.get_node_count();
  pass_locking_clauses_down(query);
  QueryResult result;
  for (QueryBlock& block : query.blocks) {
    if (block.items.empty() && block.rows.empty() &&
        !(use.is_existence_test && query.blocks.size() == 1 && has_strict_typing())) {
      cursor_.throw_error(block.range.begin, sqlstate::kSyntaxError,
                          "an empty select list is supported only in EXISTS (SELECT FROM ...)",
                          "Write SELECT 1.");
    }
    std::vector<OutputColumn> outputs = block.rows.empty() ? resolve_select(query, block, query_scope, result)
                                                           : resolve_values(block, query_scope, result);
    result.parts.push_back({.range = block.range,
                            .set_operator = block.set_operator,
                            .is_distinct = block.is_distinct,
                            .has_group_keys = !block.terms.empty(),
                            .row_count = std::max<size_t>(block.rows.size(), 1),
                            .outputs = std::move(outputs)});
    // SQLite runs the recursive term once for each row, and PostgreSQL once for all rows of an iteration.
    if (use.common_table != nullptr && use.common_table->columns && block.is_distinct &&
        block.set_operator == SetOperator::kUnionAll && has_strict_typing()) {
      cursor_.throw_unsupported(block.range.begin, "DISTINCT in a recursive term after UNION ALL",
                                "Use UNION, or apply DISTINCT to the result.");
    }
    if (use.common_table != nullptr)
      use.common_table->fix_columns = [&] { return fix_recursive_columns(query, result); };
    // PostgreSQL matches types one operator at a time, so two flexible values are text.
    for (const std::vector<Expression*>& values : result.values) {
      if (values.size() == 2 && std::ranges::all_of(values, &Expression::is_flexible))
        coercer_.unify_values(values, "UNION");
    }
  }
  if (const auto block = std::ranges::find_if(query.blocks, &QueryBlock::keeps_duplicates);
      block != query.blocks.end()) {
    cast_flexible_values(result.values, coercer_, context_.schema, cursor_);
    lower_duplicate_preserving_operation(query, block - query.blocks.begin(), result.columns, cursor_);
  }
  const bool is_recursive = use.common_table != nullptr && use.common_table->columns;
  if (!is_recursive) isolate_set_operands(result);
  unify_columns(query, use, result);
  if (is_recursive) check_recursive_types(query, *use.common_table->columns, result.columns, context_);
  QueryBlock& last = query.blocks.back();
  if (last.keeps_ties)
    cursor_.throw_unsupported(last.range.begin, "WITH TIES after VALUES", "Use a subquery.");
  if (query.blocks.size() > 1 || !last.rows.empty()) resolve_result_ordering(last, result);
  if (use.inlined != nullptr) *use.inlined = split_plain_query(query, result);
  write_parts(result.parts, use.is_table || !result.locked_tables.empty() ? &result.columns : nullptr);
  resolve_limits(last, query_scope);
  const bool has_effect = call_counts_.effect_count != earlier_counts.effect_count || result.has_eager_effect;
  if (has_effect) check_effect_query(query, result.has_eager_effect);
  if (result.ordered_scan && call_counts_.volatile_count == earlier_counts.volatile_count)
    apply_ordered_scan(last, std::move(*result.ordered_scan),
                       expansion_.get_node_count() - earlier_node_count);
  if (!result.locked_tables.empty()) apply_row_locks(query, result);
  query.has_at_most_one_row |= last.limit && get_integer_constant(*last.limit).value_or(2) <= 1;
  const bool may_take_condition = !last.limit && !query.has_at_most_one_row && use.common_table == nullptr;
  for (size_t index = 0; has_effect && may_take_condition && index < result.columns.size(); ++index) {
    result.columns[index].is_beside_effect = !has_column_effect(result.parts, index);
  }
  // An OFFSET keeps SQLite from flattening VALUES into the right side of a LEFT JOIN, where it loses the
  // matches after an unmatched row.
  if (use.is_table && !is_recursive && last.rows.size() > 1)
    rewriter_.wrap_range(query.range, "SELECT * FROM (", ") LIMIT -1 OFFSET 0");
  query.first_column_name = result.columns.front().name;
  return std::move(result.columns);
}

std::vector<OutputColumn> Resolver::resolve_select(Query& query, QueryBlock& block, const Scope& outer,
                                                   QueryResult& result) {
  Scope scope{.parent = &outer, .block = &block};
  Clause& clause = scope.progress.clause;
  const size_t outer_volatile_count = call_counts_.volatile_count;
  const auto count_parent_references = [&] { return outer.parent->progress.reference_count; };
  const size_t parent_reference_count = count_parent_references();
  resolve_tables(block, scope);
  const bool has_independent_tables =
      !block.tables.empty() && count_parent_references() == parent_reference_count;
  const size_t earlier_volatile_count = call_counts_.volatile_count;
  clause = Clause::kWindow;
  for (Window& window : block.windows) resolve_window(window, scope);
  const size_t window_aggregate_count = scope.progress.aggregate_count;
  clause = Clause::kItems;
  scope.outputs = resolve_items(block.items, scope);
  clause = Clause::kWhere;
  for (Expression& condition : block.conditions) resolve_condition(condition, scope, "WHERE");
  const size_t item_aggregate_count = scope.progress.aggregate_count - window_aggregate_count;
  clause = Clause::kHaving;
  if (block.having) resolve_condition(*block.having, scope, "HAVING");
  clause = Clause::kOrderBy;
  const std::vector<Expression*> ordering_keys =
      query.blocks.size() == 1 ? resolve_ordering(block, scope) : std::vector<Expression*>();
  std::vector<Expression*> distinct_keys;
  distinct_keys.reserve(block.distinct_terms.size());
  for (Expression& term : block.distinct_terms) distinct_keys.push_back(&resolve_key(term, scope));
  if (!query.locking_clauses.empty() && (!distinct_keys.empty() || !block.grouping_sets.empty() ||
                                         !scope.progress.set_call_token_indexes.empty()))
    cursor_.throw_unsupported(block.range.begin,
                              "FOR UPDATE or FOR SHARE with DISTINCT ON, grouping sets or a set-returning "
                              "function in the select list");
  if (query.blocks.back().keeps_ties) {
    if (ordering_keys.empty() || !query.locking_clauses.empty() || !distinct_keys.empty())
      cursor_.throw_unsupported(block.range.begin,
                                "WITH TIES beside a set operation, DISTINCT ON or FOR UPDATE",
                                "Use a subquery.");
    lower_ties(scope, ordering_keys, query.range.end, cursor_);
  }
  if (!distinct_keys.empty()) lower_distinct_on(scope, distinct_keys, ordering_keys, cursor_);
  clause = Clause::kGroupBy;
  std::vector<Expression*> keys;
  keys.reserve(block.terms.size());
  for (Expression& term : block.terms) {
    keys.push_back(&resolve_key(term, scope));
    if (call_counts_.volatile_count != earlier_volatile_count &&
        find_volatility(cursor_.get_text(keys.back()->range), context_.schema) != Volatility::kNone) {
      check_volatile_key(*keys.back(), scope);
    }
  }
  for (const uint32_t index : scope.progress.aggregate_token_indexes) {
    const auto contains_call = [&](const Expression* key) {
      return key->range.begin <= index && index < key->range.end;
    };
    if (std::ranges::any_of(keys, contains_call))
      cursor_.throw_error(index, sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
  }

  if (const std::vector<uint32_t>& indexes = scope.progress.set_call_token_indexes; !indexes.empty()) {
    const auto contains_call = [&](const Expression* key) {
      return key->range.begin <= indexes.front() && indexes.front() < key->range.end;
    };
    const bool follows_grouping = (!keys.empty() || block.having || scope.progress.aggregate_count != 0 ||
                                   !block.grouping_sets.empty()) &&
                                  std::ranges::none_of(keys, contains_call);
    if (!follows_grouping) lower_set_returning_items(block, cursor_);
    // The lowering of one grouping set moves the grouping into a subquery.
    if (block.grouping_sets.empty())
      std::ranges::copy(std::views::iota(size_t{0}, keys.size()),
                        std::back_inserter(block.grouping_sets.emplace_back()));
  }
  if (!block.grouping_sets.empty()) {
    if (const uint32_t index = block.source_range.begin; block.items.empty())
      restart_translation(cursor_, {{{index, index}, "1"}});
    // Each set reads the tables again.
    if (call_counts_.volatile_count != outer_volatile_count && block.grouping_sets.size() > 1)
      cursor_.throw_unsupported(block.range.begin, "a volatile function in a query with grouping sets",
                                "Call it in a WITH query.");
    lower_grouping_sets(scope, keys, query.blocks.size() == 1, cursor_);
  }
  const bool is_grouped = !keys.empty() || block.having || scope.progress.aggregate_count != 0;
  if (is_grouped && context_.typing == Typing::kStrict)
    check_grouping(scope, keys, context_.procedure != nullptr, cursor_);
  // Without GROUP BY, SQLite groups only if a result column has an aggregate.
  if (block.items.empty()) {
    rewriter_.replace_token(block.range.begin, is_grouped ? "SELECT count(*)" : "SELECT 1");
    scope.outputs.push_back({.expression = &make_placeholder({kIntegerType}, "")});
  } else if (is_grouped && keys.empty() && item_aggregate_count == 0) {
    Expression& value = *scope.outputs.front().expression;
    if (value.constant != Value()) coercer_.suggest_type(value, {Type::kText});
    rewriter_.wrap_range(value.range, "iif(count(*) >= 0,", ", NULL)");
  }
  if (!is_grouped && !block.is_distinct && query.blocks.size() == 1 &&
      scope.progress.window_call_count == 0) {
    result.locked_tables = list_locked_tables(query, scope);
    if (!result.skips_locked_rows()) result.ordered_scan = find_ordered_scan(block, scope);
  } else if (!query.locking_clauses.empty()) {
    cursor_.throw_unsupported(
        block.range.begin,
        "FOR UPDATE or FOR SHARE with grouping, DISTINCT, a window function or a set operation");
  }
  query.has_at_most_one_row =
      query.blocks.size() == 1 && (block.tables.empty() || (is_grouped && keys.empty()));
  result.has_eager_effect |= scope.progress.has_eager_effect;
  result.add_row(scope.outputs);
  if (has_independent_tables && !is_grouped && may_be_inlined(block) &&
      scope.progress.window_call_count == 0 && scope.hidden_names.empty())
    result.inlined_sources = std::move(scope.sources);
  return std::move(scope.outputs);
}

// Returns the first row.
std::vector<OutputColumn> Resolver::resolve_values(QueryBlock& block, const Scope& outer,
                                                   QueryResult& result) {
  std::vector<OutputColumn> first_outputs;
  for (std::vector<Expression>& row : block.rows) {
    std::vector<OutputColumn> outputs;
    outputs.reserve(row.size());
    for (Expression& value : row) {
      outputs.push_back({.name = first_outputs.empty() ? fmt::format("column{}", outputs.size() + 1) : "",
                         .expression = &value,
                         .expansion = resolve_output(value, outer)});
    }
    result.add_row(outputs);
    if (first_outputs.empty()) first_outputs = std::move(outputs);
  }
  for (const std::vector<Expression*>& values : result.values)
    coercer_.unify_values(std::span(values).last(block.rows.size()), "VALUES");
  return first_outputs;
}

// The types of a recursive query are those of its non-recursive term, in forms that hold any later value.
ResolvedColumns Resolver::fix_recursive_columns(const Query& query, QueryResult& result) {
  isolate_set_operands(result);
  ResolvedColumns columns = result.columns;
  for (size_t index = 0; index < columns.size(); ++index) {
    for (Expression* value : result.values[index]) {
      coercer_.widen_numeric(*value);
      if (!context_.untyped_recursive_columns.contains({query.range.begin, index})) continue;
      coercer_.expose_to_sqlite(*value);
      value->type = {{Type::kFloat8}, true, Typing::kDynamic};
      value->constant.reset();
    }
    columns[index].type = coercer_.unify_values(result.values[index], "UNION");
    columns[index].type.declared = remove_modifiers(columns[index].type.declared);
    // Later values may have other lengths, so each must carry its own padding.
    if (columns[index].type.declared.type == Type::kChar)
      columns[index].type = coercer_.unify_padded_values(result.values[index]);
    columns[index].type.is_not_null = false;
    // The recursive term reads this column as untyped, and may give it values.
    columns[index].type.is_error = false;
    for (Expression* value : result.values[index]) value->type.is_error = false;
  }
  return columns;
}

void Resolver::unify_columns(const Query& query, const QueryUse& use, QueryResult& result) {
  for (size_t index = 0; index < result.columns.size(); ++index) {
    const std::vector<Expression*>& values = result.values[index];
    if (values.size() == 1 && may_be_inlined(query.blocks.front()))
      result.columns[index].folding = values.front()->folding;
    if (query.blocks.size() == 1 && index < use.suggested_types.size()) {
      coercer_.suggest_type(*values.front(), use.suggested_types[index]);
      result.columns[index].type = values.front()->type;
    } else {
      result.columns[index].type = coercer_.unify_values(values, "UNION");
    }
  }
}

std::vector<Expression*> Resolver::resolve_subquery_fields(Query& query, const Scope& scope,
                                                           std::vector<DeclaredType> suggested_types) {
  std::vector<Expression*> fields;
  for (const ResolvedColumn& column : resolve_query(query, scope, {std::move(suggested_types), true}))
    fields.push_back(&make_placeholder(column.type, quote_identifier(column.sql_name)));
  return fields;
}

void Resolver::select_subquery_fields(const Query& query, std::span<Expression* const> fields,
                                      RowCount row_count) {
  const bool needs_check = row_count == RowCount::kAtMostOne && !query.has_at_most_one_row;
  std::vector<std::string> items;
  // A trigger's table may be created again without NOT NULL.
  const bool may_be_null = !fields.front()->type.is_not_null || (qualifies_all_names() && !is_view_);
  bool is_changed = row_count == RowCount::kAny && may_be_null && may_probe_descending_index(query);
  for (const Expression* field : fields) {
    if (needs_check) rewriter_.wrap_range(field->range, "quorate_single(", ")");
    is_changed |= rewriter_.is_wrapped(field->range);
    items.push_back(rewriter_.render_range(field->range));
  }
  if (is_changed)
    rewriter_.wrap_range(query.range, fmt::format("SELECT {} FROM (", fmt::join(items, ", ")), ")");
}

// SQLite answers IN (SELECT column FROM table) from an index, and looks for a NULL only in its first entry. A
// descending index has its NULLs last. A stored query may meet an index that is created later.
bool Resolver::may_probe_descending_index(const Query& query) const {
  const QueryBlock& block = query.blocks.front();
  if (block.tables.size() != 1 || !block.conditions.empty()) return false;
  return is_stored_ || std::ranges::any_of(context_.schema.list_objects(), [&](const SchemaObject& object) {
           if (!equals_ignoring_case(object.table_name, block.tables.front().name)) return false;
           Tokenizer tokenizer(object.sql);
           Token token = tokenizer.read_token();
           while (token.kind != TokenKind::kEnd && !token.is("DESC")) token = tokenizer.read_token();
           return token.kind != TokenKind::kEnd;
         });
}

}  // namespace quorate::sql
