// Parses FROM clauses.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/right_join.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxJoinedTables = 64;  // SQLite's limit.

}  // namespace

bool Parser::is_at_join() const {
  return cursor_.peek_token().is_any({"JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS"});
}

void Parser::parse_joins(QueryBlock& block) {
  size_t table_count = 0;
  do {
    const uint32_t begin = cursor_.get_index();
    TableReference table = parse_table_reference(table_count);
    // SQLite's comma may have a join's condition.
    const bool is_comma_join = !block.tables.empty() && is_at_join_condition();
    if (is_comma_join) {
      table = parse_join_condition({std::move(block.tables.back()), std::move(table), {begin}});
      block.tables.pop_back();
    }
    table = parse_join_chain(std::move(table), begin, table_count);
    // SQLite gives a comma the precedence of JOIN.
    if (!block.tables.empty() && !is_comma_join && has_right_join(table))
      rewriter_.wrap_range(cursor_.get_range_from(begin), "(", ")");
    block.tables.push_back(std::move(table));
  } while (cursor_.accept_token(","));
}

// `left` starts at the token `begin`.
TableReference Parser::parse_join_chain(TableReference left, uint32_t begin, size_t& table_count) {
  uint32_t open_join_index = 0;  // Of the right side of the last join that lacks its condition.
  size_t open_join_count = 0;
  while (is_at_join()) {
    Join join{.left = std::move(left), .range = {begin}};
    while (!cursor_.accept_token("JOIN")) {
      if (!is_at_join()) cursor_.throw_syntax_error();
      const Token& keyword = cursor_.read_token();
      join.preserves_left |= keyword.is_any({"LEFT", "FULL"});
      join.preserves_right |= keyword.is_any({"RIGHT", "FULL"});
      join.is_natural |= keyword.is("NATURAL");
      if (!keyword.is("NATURAL")) continue;
      rewriter_.replace_token(cursor_.get_index() - 1, "");
      record_column_set_use();
    }
    const uint32_t right_index = cursor_.get_index();
    join.right = parse_table_reference(table_count);
    if (!is_at_join_condition() && !join.is_natural && !cursor_.get_token(right_index - 2).is("CROSS")) {
      open_join_index = right_index;
      ++open_join_count;
    }
    left = parse_join_condition(std::move(join));
  }
  // In "a JOIN b JOIN c ON x ON y", the later joins form the right side of the first.
  if (open_join_index != 0 && is_at_join_condition()) {
    const TokenRange right = cursor_.get_range_from(open_join_index);
    restart_unless_recording({{right, fmt::format("({})", cursor_.get_text(right))}});
    // Each condition completes one of the open joins.
    while (is_at_join_condition() && open_join_count-- > 0) {
      left = parse_join_condition({std::move(left)});
      if (is_at_join()) left = parse_join_chain(std::move(left), begin, table_count);
    }
  }
  return left;
}

bool Parser::is_at_join_condition() const {
  return cursor_.peek_token().is_any({"ON", "USING"}) && !cursor_.peek_token(1).is("CONFLICT");
}

TableReference Parser::parse_join_condition(Join join) {
  if (is_at_join_condition()) {
    if (join.is_natural) cursor_.throw_syntax_error();
    const uint32_t begin = cursor_.get_index();
    if (cursor_.read_token().is("ON")) {
      join.condition = parse_expression();
    } else {
      join.using_columns = cursor_.read_name_list();
      record_references(&ParsedNames::columns, cursor_.get_range_from(begin + 1));
      check_column_count(join.using_columns.size());
      rewriter_.erase_range(cursor_.get_range_from(begin));
    }
  }
  join.range.end = cursor_.get_index();
  return {.join = std::make_unique<Join>(std::move(join))};
}

TableReference Parser::parse_table_reference(size_t& table_count) {
  TableReference table;
  const bool precedes_call = cursor_.peek_token(1).is_identifier() &&
                             (cursor_.peek_token(2).is_any({"(", "."}) || cursor_.peek_token(1).is("ROWS"));
  table.is_lateral = (cursor_.peek_token(1).is("(") || precedes_call) && cursor_.accept_token("LATERAL");
  if (table.is_lateral) rewriter_.replace_token(cursor_.get_index() - 1, "");
  // psql reads this view as a function.
  if (const uint32_t index = cursor_.get_index() + (cursor_.peek_token(1).is(".") ? 2 : 0);
      cursor_.get_token(index).is("pg_available_extensions") && cursor_.get_token(index + 1).is("(") &&
      cursor_.get_token(index + 2).is(")"))
    restart_unless_recording({{{index, index + 3}, "pg_available_extensions"}});
  const bool is_enclosed = cursor_.peek_token().is("(") && !is_at_subquery();
  if (is_at_subquery()) {
    table.query = parse_subquery();
  } else if (cursor_.accept_token("(")) {
    const NestingGuard guard(*this);
    const uint32_t begin = cursor_.get_index();
    table = parse_join_chain(parse_table_reference(table_count), begin, table_count);
    cursor_.expect_token(")");
  } else if (is_at_function_table()) {
    parse_function_table(table);
  } else {
    skip_only_keyword();
    table = parse_table_name();
    if (cursor_.peek_token().is("(")) table.arguments = parse_argument_list();
  }
  if (table.join == nullptr && ++table_count > kMaxJoinedTables) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("join exceeds the limit of {} tables", kMaxJoinedTables));
  }
  if (!table.arguments.empty() && cursor_.peek_token().is("WITH") && cursor_.peek_token(1).is("ORDINALITY")) {
    const TokenRange call = cursor_.get_range_from(table.name_range.begin);
    restart_unless_recording({{call, fmt::format("ROWS FROM ({})", cursor_.get_text(call))}});
    cursor_.accept_sequence({"WITH", "ORDINALITY"});
  }
  const uint32_t alias_index = cursor_.get_index();
  parse_table_alias(table);
  if (!is_enclosed) record_table(table, /*is_target=*/false);
  if (is_enclosed && cursor_.get_index() != alias_index) record_column_set_use();
  refuse_keywords({"TABLESAMPLE"});
  parse_index_hint();
  return table;
}

// False for SQLite's table-valued functions.
bool Parser::is_at_function_table() const {
  if (cursor_.peek_token().is("ROWS") && cursor_.peek_token(1).is("FROM")) return true;
  const uint32_t distance = cursor_.peek_token(1).is(".") ? 2 : 0;
  if (!is_at_name() || !cursor_.peek_token(distance + 1).is("(")) return false;
  const std::string name = to_lower(unquote_token(cursor_.peek_token(distance)));
  return !name.starts_with("pragma_") && !name.starts_with("quorate_") &&
         !Token{.text = name}.is_any({"json_each", "jsonb_each", "json_tree", "jsonb_tree"});
}

void Parser::parse_function_table(TableReference& table) {
  const uint32_t begin = cursor_.get_index();
  if (cursor_.accept_sequence({"ROWS", "FROM"})) {
    table.calls = parse_argument_list();
    if (table.calls.empty()) cursor_.throw_syntax_error();
  } else if (cursor_.peek_token().is_any({"json_populate_record", "jsonb_populate_record",
                                          "json_populate_recordset", "jsonb_populate_recordset"}) &&
             cursor_.peek_token(2).is("NULL") && cursor_.peek_token(3).is("::")) {
    table.name = cursor_.read_name();
    cursor_.accept_sequence({"(", "NULL", "::"});
    const TableReference row_type = parse_table_name();
    record_row_type(row_type);
    table.row_type_name = row_type.name;
    cursor_.expect_token(",");
    table.calls.push_back(parse_expression());
    cursor_.expect_token(")");
    table.name_range = cursor_.get_range_from(begin);
    // The type record needs a list of columns, as json_to_record does.
    if (table.row_type_name != "record") return;
    if (names_ == nullptr) lower_populated_call(table, "", cursor_);
    return parse_record_definition(table);
  } else {
    table.calls.push_back(parse_prefix());
  }
  const Expression& first = table.calls.front();
  table.name = to_lower(unquote_token(cursor_.get_token(first.token_index)));
  table.has_ordinality = cursor_.accept_sequence({"WITH", "ORDINALITY"});
  table.name_range = cursor_.get_range_from(begin);
  if (table.calls.size() == 1 && first.operands.size() == 1 && !table.has_ordinality &&
      Token{.text = table.name}.is_any(
          {"json_to_record", "jsonb_to_record", "json_to_recordset", "jsonb_to_recordset"}))
    return parse_record_definition(table);
  if (table.name != "unnest" || table.calls.size() > 1 || first.operands.size() < 2) return;
  std::vector<std::string_view> arrays;
  arrays.reserve(first.operands.size());
  for (const Expression& array : first.operands) arrays.push_back(cursor_.get_text(array.range));
  add_lowering(begin, fmt::format("ROWS FROM (unnest({})){}", fmt::join(arrays, "), unnest("),
                                  table.has_ordinality ? " WITH ORDINALITY" : ""));
}

// No table inherits from another, so ONLY has no effect.
void Parser::skip_only_keyword() {
  if (is_at_name(1) && cursor_.accept_token("ONLY")) rewriter_.replace_token(cursor_.get_index() - 1, "");
}

// The resolver substitutes the references to renamed columns, and to the columns of an aliased join.
void Parser::parse_table_alias(TableReference& table) {
  uint32_t begin = cursor_.get_index();
  std::optional<std::string> alias = parse_alias();
  // In "(t)" and "(t AS a)", the inner call has set it.
  if (alias || table.alias_range.end == 0) table.alias_range = cursor_.get_range_from(begin);
  if (!alias) return;
  table.alias = std::move(*alias);
  if (table.join == nullptr) begin = cursor_.get_index();
  if (cursor_.peek_token().is("(")) table.column_names = cursor_.read_name_list();
  rewriter_.erase_range(cursor_.get_range_from(begin));
}

TableReference Parser::parse_table_name() {
  if (!is_at_name() && cursor_.peek_token().kind != TokenKind::kString) cursor_.throw_syntax_error();
  const uint32_t begin = cursor_.get_index();
  TableReference table{.name = cursor_.read_name()};
  if (cursor_.accept_token(".")) {
    table.schema = to_lower(table.name);
    const Token schema{.text = table.schema};
    if (schema.is_any({"public", "main"})) rewriter_.erase_range(cursor_.get_range_from(begin));
    if (!schema.is_any({"public", "main", "pg_catalog", "information_schema"}))
      table.schema_prefix_size = table.name.size() + 1;
    table.name = (table.name + ".").substr(0, table.schema_prefix_size) + cursor_.read_name();
    if (table.schema_prefix_size != 0)
      rewriter_.replace_range(cursor_.get_range_from(begin), quote_identifier(table.name));
  }
  table.name_range = cursor_.get_range_from(begin);
  return table;
}

void Parser::parse_index_hint() {
  if (cursor_.accept_sequence({"INDEXED", "BY"})) cursor_.read_name();
  cursor_.accept_sequence({"NOT", "INDEXED"});
}

}  // namespace quorate::sql
