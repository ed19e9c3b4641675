#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

// Returns a name that `names` has twice, or null.
const std::string* find_repeated_name(const std::vector<std::string>& names) {
  std::set<std::string> earlier_names;
  const auto found = std::ranges::find_if(
      names, [&](const std::string& name) { return !earlier_names.insert(to_lower(name)).second; });
  return found == names.end() ? nullptr : &*found;
}

}  // namespace

Write Parser::parse_write() {
  const BlockScope scope(*this);
  Write write = parse_write_clauses();
  if (names_ != nullptr) {
    names_->writes.push_back({cursor_.get_range_from(write.first_token_index),
                              write.source != nullptr ? write.source->range : TokenRange(), block_number_});
  }
  return write;
}

Write Parser::parse_write_clauses() {
  Write write;
  const uint32_t begin = cursor_.get_index();
  write.first_token_index = begin;
  if (cursor_.accept_token("TRUNCATE")) {
    cursor_.accept_token("TABLE");
    rewriter_.replace_range(cursor_.get_range_from(begin), "DELETE FROM");
    write.target = parse_truncate_target();
    return write;
  }
  if (cursor_.accept_any({"INSERT", "REPLACE"})) {
    parse_insert(write);
    while (cursor_.accept_sequence({"ON", "CONFLICT"})) parse_upsert(write);
  } else if (cursor_.accept_sequence({"MERGE", "INTO"})) {
    parse_merge(write);
    return write;
  } else if (cursor_.accept_token("UPDATE")) {
    if (cursor_.accept_token("OR")) cursor_.read_token();
    parse_target(write);
    parse_assignments(write);
    write.block.source_range.begin = cursor_.get_index();
    if (cursor_.accept_token("FROM")) parse_joins(write.block);
  } else {
    write.is_delete = true;
    cursor_.expect_token("DELETE");
    cursor_.expect_token("FROM");
    parse_target(write);
    write.block.source_range.begin = cursor_.get_index();
    if (cursor_.accept_token("USING")) parse_joins(write.block);
  }
  parse_where(write.block);
  write.block.source_range.end = cursor_.get_index();
  skip_command_options();
  if (cursor_.accept_token("RETURNING")) parse_result_items(write.block);
  const auto is_star = [](const ResultItem& item) { return !item.expression && !item.name; };
  if (write.is_delete && !write.block.tables.empty() && std::ranges::any_of(write.block.items, is_star))
    cursor_.throw_unsupported(begin, "RETURNING * in DELETE ... USING", "List the target table's columns.");
  parse_order_and_limit(write.block);
  return write;
}

// No table inherits from another, and check_truncate refuses a table that others refer to. So ONLY and
// CASCADE have no effect.
TableReference Parser::parse_truncate_target() {
  if (cursor_.peek_token(1).is_identifier() && cursor_.accept_token("ONLY"))
    rewriter_.replace_token(cursor_.get_index() - 1, "");
  TableReference target = parse_table_name();
  record_table(target, /*is_target=*/true);
  const uint32_t options_index = cursor_.get_index();
  if (cursor_.accept_token(","))
    cursor_.throw_unsupported(options_index, "TRUNCATE of several tables",
                              "Use one TRUNCATE or DELETE for each table.");
  if (cursor_.accept_sequence({"RESTART", "IDENTITY"}))
    cursor_.throw_unsupported(options_index, "TRUNCATE ... RESTART IDENTITY",
                              "Restart each sequence with setval.");
  cursor_.accept_sequence({"CONTINUE", "IDENTITY"});
  cursor_.accept_any({"CASCADE", "RESTRICT"});
  rewriter_.erase_range(cursor_.get_range_from(options_index));
  return target;
}

void Parser::parse_target(Write& write) {
  skip_only_keyword();
  write.target = parse_table_name();
  const uint32_t alias_index = cursor_.get_index();
  if (cursor_.accept_token("AS") ||
      (is_at_name() && !cursor_.peek_token().is_any({"INDEXED", "WITH", "OVERRIDING"}))) {
    write.target.alias = cursor_.read_name();
    write.target.alias_range = cursor_.get_range_from(alias_index);
    rewriter_.replace_range(write.target.alias_range, "AS " + quote_identifier(write.target.alias));
  }
  record_table(write.target, /*is_target=*/true);
  parse_index_hint();
}

void Parser::parse_insert(Write& write) {
  if (cursor_.accept_token("OR")) cursor_.read_token();
  cursor_.expect_token("INTO");
  parse_target(write);
  const uint32_t list_index = cursor_.get_index();
  if (cursor_.peek_token().is("(") && !is_at_subquery()) write.columns = cursor_.read_name_list();
  record_references(&ParsedNames::target_columns, cursor_.get_range_from(list_index));
  if (const std::string* name = find_repeated_name(write.columns)) {
    cursor_.throw_error(write.target.name_range.end, sqlstate::kDuplicateColumn,
                        fmt::format("column \"{}\" specified more than once", *name));
  }
  const uint32_t overriding_index = cursor_.get_index();
  write.overrides_identity = cursor_.accept_sequence({"OVERRIDING", "SYSTEM", "VALUE"});
  rewriter_.erase_range(cursor_.get_range_from(overriding_index));
  if (cursor_.peek_token().is("(") && !is_at_query()) {
    write.source = parse_subquery();
    rewriter_.replace_token(write.source->range.begin - 1, "");
    rewriter_.replace_token(write.source->range.end, "");
  } else if (cursor_.accept_sequence({"DEFAULT", "VALUES"})) {
    write.has_default_values = true;
  } else {
    write.source = std::make_unique<Query>(parse_query());
  }
}

void Parser::parse_upsert(Write& write) {
  write.has_upsert = true;
  if (cursor_.accept_sequence({"ON", "CONSTRAINT"})) {
    const uint32_t begin = cursor_.get_index() - 2;
    cursor_.read_name();
    write.constraint_targets.push_back(cursor_.get_range_from(begin));
  } else if (cursor_.accept_token("(")) {
    parse_ordering_terms(write.block.terms);
    cursor_.expect_token(")");
    write.has_index_predicate |= cursor_.peek_token().is("WHERE");
    parse_where(write.block);
  }
  cursor_.expect_token("DO");
  if (cursor_.accept_token("NOTHING")) return;
  cursor_.expect_token("UPDATE");
  parse_assignments(write);
  parse_where(write.block);
}

void Parser::parse_merge(Write& write) {
  if (!cursor_.get_token(0).is_any({"MERGE", "WITH", "EXPLAIN"}))
    cursor_.throw_unsupported(write.first_token_index, "MERGE in a definition");
  parse_target(write);
  cursor_.expect_token("USING");
  const uint32_t source_index = cursor_.get_index();
  size_t table_count = 0;
  if (write.block.tables.emplace_back(parse_table_reference(table_count)).join != nullptr || is_at_join())
    cursor_.throw_unsupported(source_index, "a join as the source of MERGE", "Put it in a subquery.");
  write.block.source_range = cursor_.get_range_from(source_index);
  cursor_.expect_token("ON");
  write.block.conditions.push_back(parse_expression());
  do {
    const uint32_t clause_index = cursor_.get_index();
    MergeClause clause = parse_merge_clause();
    if (std::ranges::any_of(write.merge_clauses, [&](const MergeClause& earlier) {
          return earlier.match == clause.match && !earlier.condition;
        }))
      cursor_.throw_error(clause_index, sqlstate::kSyntaxError,
                          "unreachable WHEN clause specified after unconditional WHEN clause");
    write.merge_clauses.push_back(std::move(clause));
  } while (cursor_.peek_token().is("WHEN"));
  skip_command_options();
  if (cursor_.accept_token("RETURNING")) parse_result_items(write.block);
  write.block.range = cursor_.get_range_from(write.first_token_index);
}

MergeClause Parser::parse_merge_clause() {
  MergeClause clause;
  cursor_.expect_token("WHEN");
  if (cursor_.accept_sequence({"NOT", "MATCHED"})) {
    clause.match =
        cursor_.accept_sequence({"BY", "SOURCE"}) ? MergeMatch::kTargetOnly : MergeMatch::kSourceOnly;
    if (clause.match == MergeMatch::kSourceOnly) cursor_.accept_sequence({"BY", "TARGET"});
  } else {
    cursor_.expect_token("MATCHED");
  }
  if (cursor_.accept_token("AND")) clause.condition = parse_expression();
  cursor_.expect_token("THEN");
  if (cursor_.accept_sequence({"DO", "NOTHING"})) return clause;
  if (clause.match == MergeMatch::kSourceOnly) {
    cursor_.expect_token("INSERT");
    clause.action = MergeAction::kInsert;
    if (cursor_.accept_sequence({"DEFAULT", "VALUES"})) return clause;
    if (cursor_.peek_token().is("(")) clause.columns = cursor_.read_name_list();
    clause.overrides_identity = cursor_.accept_sequence({"OVERRIDING", "SYSTEM", "VALUE"});
    cursor_.expect_token("VALUES");
    clause.values = parse_argument_list();
    if (clause.values.empty()) cursor_.throw_syntax_error();
  } else if (cursor_.accept_token("DELETE")) {
    clause.action = MergeAction::kDelete;
  } else {
    cursor_.expect_token("UPDATE");
    clause.action = MergeAction::kUpdate;
    const uint32_t begin = cursor_.get_index();
    Write update;
    parse_assignments(update);
    clause.assignment_range = cursor_.get_range_from(begin);
  }
  return clause;
}

void Parser::parse_assignments(Write& write) {
  const uint32_t begin = cursor_.get_index();
  cursor_.expect_token("SET");
  std::vector<std::string> names;
  do {
    Assignment assignment;
    const uint32_t target_index = cursor_.get_index();
    assignment.columns =
        cursor_.peek_token().is("(") ? cursor_.read_name_list() : std::vector{cursor_.read_name()};
    record_references(&ParsedNames::target_columns, cursor_.get_range_from(target_index));
    if (const uint32_t name_index = cursor_.get_index() - 1; cursor_.accept_token("[")) {
      const std::string_view subscript = parse_source();
      if (!cursor_.accept_sequence({"]", "="}))
        cursor_.throw_unsupported(name_index, "an assignment to a slice or to a nested element");
      const std::string_view value = parse_source();
      add_lowering(name_index, fmt::format(R"({0} = "?assign"({0}, {1}, {2}))",
                                           cursor_.get_token(name_index).text, subscript, value));
      continue;
    }
    cursor_.expect_token("=");
    assignment.value = parse_expression();
    std::ranges::copy(assignment.columns, std::back_inserter(names));
    write.assignments.push_back(std::move(assignment));
  } while (cursor_.accept_token(","));
  if (const std::string* name = find_repeated_name(names)) {
    cursor_.throw_error(begin, sqlstate::kSyntaxError,
                        fmt::format("multiple assignments to same column \"{}\"", *name));
  }
}

}  // namespace quorate::sql
