// The parts of the parser that fill a ParsedNames. Each does nothing unless record_names has been called.
#include <ranges>
#include <set>

#include "dialect/syntax/parsed_names.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/string_forms.h"

namespace quorate::sql {
namespace {

const Expression& skip_casts(const Expression& expression) {
  const Expression& inner = skip_parentheses(expression);
  return inner.kind == ExpressionKind::kCast && !inner.operands.empty() ? skip_casts(inner.operands.front())
                                                                        : inner;
}

bool is_string(const Expression& expression, const TokenCursor& cursor) {
  return expression.kind == ExpressionKind::kLiteral && expression.range.end == expression.range.begin + 1 &&
         cursor.get_token(expression.range.begin).kind == TokenKind::kString;
}

bool has_name(const Token& token, std::initializer_list<std::string_view> names) {
  return Token{.text = unquote_token(token)}.is_any(names);
}

}  // namespace

void Parser::record_names(ParsedNames& names) {
  names_ = &names;
  for (const SourceEdit& edit : list_string_form_edits(cursor_))
    string_form_ends_[edit.range.begin] = edit.range.end;
}

void Parser::restart_unless_recording(std::vector<SourceEdit> edits) const {
  if (names_ == nullptr) restart_translation(cursor_, std::move(edits));
}

void Parser::record_object(uint32_t index, NameRole role) {
  if (names_ == nullptr || (role == NameRole::kType && !cursor_.get_token(index).is_identifier())) return;
  names_->objects.push_back({index, role, cursor_.get_token(index + 1).is(".")});
}

void Parser::record_table(const TableReference& table, bool is_target) {
  if (names_ == nullptr) return;
  using enum TableUse::Kind;
  TableUse use{.kind = is_target ? kTarget : kRelation,
               .name_range = table.name_range,
               .stored_name = to_lower(table.name),
               .visible_name = to_lower(table.get_visible_name()),
               .alias_range = table.alias_range,
               .column_names = table.column_names,
               .end_index = cursor_.get_index(),
               .block_number = block_number_};
  if (table.alias.empty()) use.alias_range = {table.name_range.end, table.name_range.end};
  if (!table.calls.empty() && table.row_type_name.empty()) {
    use.kind = kFunction;
    const Token& schema = cursor_.get_token(table.calls.front().range.begin);
    if (table.calls.front().range.begin != table.calls.front().token_index && !has_name(schema, {"public"}))
      use.stored_name = to_lower(unquote_token(schema)) + "." + use.stored_name;
  } else if (table.query != nullptr || !table.calls.empty() || !table.arguments.empty()) {
    use.kind = kOther;
  } else {
    record_object(table.name_range.begin, NameRole::kRelation);
  }
  names_->tables.push_back(std::move(use));
}

void Parser::record_row_type(const TableReference& table) {
  if (names_ == nullptr) return;
  record_object(table.name_range.begin, NameRole::kRelation);
  names_->tables.push_back({.kind = TableUse::Kind::kRowType,
                            .name_range = table.name_range,
                            .stored_name = to_lower(table.name),
                            .block_number = block_number_});
}

// A common table is visible behind its own query, or with RECURSIVE in the whole WITH clause.
void Parser::record_common_tables(std::span<const CommonTable> tables) {
  if (names_ == nullptr || tables.empty()) return;
  std::map<std::string, uint32_t> scope_begins;
  for (const CommonTable& table : tables) {
    scope_begins.try_emplace(names_->common_table_names.emplace_back(to_lower(table.name)),
                             table.is_recursive ? tables.front().name_index : table.body_range.end);
  }
  // The uses inside the statement that ends here are the last ones.
  const uint32_t begin = tables.front().name_index;
  std::set<uint32_t> common_indexes;
  for (TableUse& use : std::views::reverse(names_->tables)) {
    if (use.kind == TableUse::Kind::kOther) continue;
    if (use.name_range.begin < begin) break;
    const auto found = scope_begins.find(use.stored_name);
    if (found == scope_begins.end() || use.name_range.begin < found->second ||
        use.name_range.end != use.name_range.begin + 1 || use.kind == TableUse::Kind::kTarget ||
        cursor_.get_token(use.name_range.begin - 1).is("::"))
      continue;
    use.kind = TableUse::Kind::kOther;
    common_indexes.insert(use.name_range.begin);
  }
  auto first = names_->objects.end();
  while (first != names_->objects.begin() && std::prev(first)->index >= begin) --first;
  names_->objects.erase(
      std::remove_if(first, names_->objects.end(),
                     [&](const ObjectPosition& position) { return common_indexes.contains(position.index); }),
      names_->objects.end());
}

void Parser::record_references(std::vector<ReferenceUse> ParsedNames::* list, TokenRange range) {
  for (uint32_t index = range.begin; names_ != nullptr && index < range.end; ++index) {
    if (cursor_.get_token(index).kind != TokenKind::kOperator)
      (names_->*list).push_back({{index, index + 1}, block_number_});
  }
}

void Parser::record_column_set_use() {
  if (names_ != nullptr) names_->column_set_blocks.push_back(block_number_);
}

void Parser::record_expression(const Expression& expression) {
  using enum ExpressionKind;
  if (expression.kind == kColumn) {
    names_->columns.push_back({expression.range, block_number_});
  } else if (expression.kind == kRow) {
    for (const Expression& field : expression.operands) {
      if (field.kind == kColumn && cursor_.get_token(field.token_index).is("*")) record_column_set_use();
    }
  } else if (expression.kind == kExists) {
    // The columns of its * have no effect.
    const std::vector<QueryBlock>& blocks = expression.query->blocks;
    if (blocks.size() != 1 || blocks.front().is_distinct || blocks.front().items.size() != 1) return;
    const uint32_t index = blocks.front().items.front().range.begin;
    std::erase_if(names_->stars, [&](const ReferenceUse& star) { return star.range.begin == index; });
  } else if (expression.kind == kCast && expression.get_type() == Type::kRegClass) {
    if (const Expression& name = skip_parentheses(expression.operands.front()); is_string(name, cursor_))
      record_object(name.range.begin, NameRole::kRelationText);
  } else if (expression.kind == kFunction && !expression.operands.empty() &&
             has_name(cursor_.get_token(expression.token_index),
                      {"nextval", "setval", "currval", "pg_get_serial_sequence"})) {
    const Expression& name = skip_casts(expression.operands.front());
    if (is_string(name, cursor_)) {
      record_object(name.range.begin, NameRole::kRelationText);
    } else if (name.kind != kFunction ||
               !has_name(cursor_.get_token(name.token_index), {"pg_get_serial_sequence"})) {
      names_->computed_sequence_indexes.push_back(expression.token_index);
    }
  }
}

void Parser::skip_identity_options() {
  if (!cursor_.peek_token().is("(")) return;
  const uint32_t begin = cursor_.get_index();
  cursor_.skip_parentheses();
  for (uint32_t index = begin; index < cursor_.get_index(); ++index) {
    if (cursor_.get_token(index).is("SEQUENCE") && cursor_.get_token(index + 1).is("NAME"))
      record_object(index + 2, NameRole::kCreated);
  }
}

// The translator's text has lost a statement's options clause.
void Parser::skip_command_options() {
  if (names_ != nullptr && cursor_.peek_token(1).is("(") && cursor_.accept_token("WITH"))
    cursor_.skip_parentheses();
}

}  // namespace quorate::sql
