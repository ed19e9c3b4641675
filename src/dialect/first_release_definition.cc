#include "dialect/first_release_definition.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "dialect/resolve/scope.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {
namespace {

std::string format_assignment(std::string_view value, Type source, const DeclaredType& target) {
  return fmt::format("quorate_assign({}, {}, {}, {}, {})", value, get_type_oid(source),
                     get_type_oid(target.type), target.length, target.scale);
}

// That release let SQLite parse only a number with at most 4 fractional digits.
std::string format_real(std::string_view number, Type type) {
  if (number.find_first_not_of("-.0123456789") != std::string_view::npos ||
      std::cmp_greater(number.size(), limits::kMaxNumericDigits) || split_once(number, '.').second.size() > 4)
    return format_assignment(quote_literal(number), Type::kText, {type});
  return fmt::format("{}{}", number, contains_character(number, '.') ? "" : ".0");
}

std::string format_constant(const Value& value, Type type) {
  if (const auto* blob = std::get_if<Blob>(&value)) return "x'" + boost::algorithm::hex(blob->bytes) + "'";
  std::string text;
  append_text_value(text, value, Type::kUnknown);
  if (std::holds_alternative<double>(value)) return format_real(text, type);
  return std::holds_alternative<int64_t>(value) ? text : quote_literal(text);
}

class DefinitionTranslator {
 public:
  DefinitionTranslator(std::string_view text, Schema& schema)
      : schema_(schema), cursor_(text), rewriter_(cursor_), parser_(cursor_, rewriter_) {}

  std::optional<Translation> translate_definition() {
    TableDefinition table;
    if (cursor_.accept_sequence({"CREATE", "TABLE"})) {
      cursor_.accept_sequence({"IF", "NOT", "EXISTS"});
      parser_.parse_table_name();
      if (cursor_.accept_token("AS")) return std::nullopt;
      table = parser_.parse_table_definition();
    } else if (cursor_.accept_sequence({"ALTER", "TABLE"})) {
      parser_.parse_table_name();
      if (!cursor_.accept_token("ADD")) return std::nullopt;
      cursor_.accept_token("COLUMN");
      parser_.parse_column_definition(table);
    } else if (cursor_.accept_sequence({"CREATE", "INDEX"}) ||
               cursor_.accept_sequence({"CREATE", "UNIQUE", "INDEX"})) {
      translate_index();
    } else if (!cursor_.accept_sequence({"CREATE", "VIEW"})) {
      return std::nullopt;
    }
    translate_tokens();
    for (const ColumnDefinition& column : table.columns) {
      translate_type(column);
      add_constraints(column, table);
      if (column.default_value) translate_default(*column.default_value, column.type);
    }
    for (const Constraint& constraint : table.constraints) {
      if (constraint.condition) convert_compared_constants(*constraint.condition, table);
    }
    Translation translation;
    rewriter_.render_text(translation);
    if (has_token(translation.text, [](const Token& token, const Token&) { return token.is("::"); }))
      return std::nullopt;
    return translation;
  }

 private:
  void translate_index() {
    if (cursor_.accept_token("CONCURRENTLY")) rewriter_.replace_token(cursor_.get_index() - 1, "");
    while (!cursor_.accept_token("ON")) cursor_.read_token();
    const Table* table = schema_.find_table(parser_.parse_table_name().name);
    if (cursor_.accept_sequence({"USING", "btree"}))
      rewriter_.erase_range(cursor_.get_range_from(cursor_.get_index() - 2));
    cursor_.expect_token("(");
    parser_.parse_ordering();
    if (table != nullptr && cursor_.accept_sequence({")", "WHERE"}))
      convert_compared_constants(parser_.parse_expression(), *table);
  }

  void translate_tokens() {
    for (uint32_t index = 0; index < cursor_.get_token_count(); ++index) {
      cursor_.set_index(index);
      if (cursor_.accept_sequence({"public", "."})) {
        rewriter_.erase_range(cursor_.get_range_from(index));
      } else if (cursor_.accept_token("CURRENT_TIMESTAMP")) {
        rewriter_.replace_token(index, "now()");
      } else if (cursor_.accept_token("CURRENT_DATE")) {
        rewriter_.replace_token(index, "date(now())");
      }
    }
  }

  void translate_type(const ColumnDefinition& column) {
    const TokenRange range = column.type_range;
    const DeclaredType& type = column.type;
    if (is_json_type(type.type)) {
      rewriter_.replace_range(range, type.type == Type::kJson ? "JSON TEXT" : "JSONB TEXT");
    } else if (is_datetime_type(type.type) && type.scale >= 0) {
      rewriter_.replace_range(
          range, fmt::format("TIMESTAMP{}({})", type.type == Type::kTimestampTz ? "TZ" : "", type.scale));
    } else if (cursor_.get_token(range.begin).is("TIME")) {
      const int32_t scale = parse_written_type(cursor_.get_text(range)).scale;
      rewriter_.replace_range(range, scale < 0 ? "TIME TEXT" : fmt::format("TIME TEXT({})", scale));
    } else if (cursor_.get_token(range.begin).is("NAME")) {
      rewriter_.replace_range(range, "TEXT");
    }
  }

  void add_constraints(const ColumnDefinition& column, const TableDefinition& table) {
    const TokenRange range = column.type_range;
    const bool has_sequence =
        !column.identity_range.is_empty() ||
        cursor_.get_token(range.begin)
            .is_any({"SERIAL", "BIGSERIAL", "SMALLSERIAL", "SERIAL2", "SERIAL4", "SERIAL8"});
    const bool is_key = std::ranges::any_of(table.constraints, [&](const Constraint& constraint) {
      return constraint.kind == ConstraintKind::kPrimaryKey &&
             std::ranges::any_of(constraint.columns, [&](const std::string& name) {
               return equals_ignoring_case(name, column.name);
             });
    });
    std::string constraints = (is_key || has_sequence) && !column.is_not_null ? " NOT NULL" : "";
    if (has_sequence) {
      const bool is_wide = column.type.type == Type::kInt8;
      if (is_wide) rewriter_.replace_range(range, "INT");
      rewriter_.erase_range(column.identity_range);
      const std::string call =
          fmt::format("quorate_nextval({})", quote_literal(schema_.make_sequence_name()));
      constraints +=
          fmt::format(" DEFAULT ({})", is_wide ? call : format_assignment(call, Type::kInt8, column.type));
    }
    rewriter_.wrap_range({range.begin - 1, range.end}, "", std::move(constraints));
  }

  void translate_default(const Expression& value, const DeclaredType& type) {
    const std::string text = rewriter_.render_range(value.range);
    if (const bool is_date = text == "date(now())"; is_date || equals_ignoring_case(text, "now()")) {
      const Type source = is_date ? Type::kDate : Type::kTimestampTz;
      if (type != DeclaredType{source} && type.type != Type::kUnknown)
        rewriter_.replace_range(value.range, format_assignment(text, source, type));
    } else if (value.kind == ExpressionKind::kCast && cursor_.get_token(value.token_index).is("::")) {
      convert_constant(value.operands.front(), type);
      rewriter_.erase_range({value.token_index, value.range.end});
    } else {
      convert_constant(value, type);
    }
    rewriter_.wrap_range(value.range, " (", ")");
  }

  void convert_compared_constants(const Expression& condition, const auto& table) {
    for (const Expression& operand : condition.operands) convert_compared_constants(operand, table);
    if (condition.kind != ExpressionKind::kComparison) return;
    const Expression& subject = condition.operands.front();
    const auto* column = find_by_name(table.columns, unquote_token(cursor_.get_token(subject.token_index)));
    if (subject.kind != ExpressionKind::kColumn || column == nullptr) return;
    if (column->type.type != Type::kNumeric && !is_formatted_type(column->type.type)) return;
    for (const Expression& operand : condition.operands) convert_constant(operand, {column->type.type});
  }

  // Does nothing unless `expression` is a string or a decimal number.
  void convert_constant(const Expression& expression, const DeclaredType& type) {
    if (expression.kind != ExpressionKind::kLiteral || type.type == Type::kUnknown) return;
    const Token& token = cursor_.get_token(expression.token_index);
    const bool is_number =
        token.kind == TokenKind::kNumber && token.text.find_first_of("xX") == std::string_view::npos;
    if (!is_number && token.kind != TokenKind::kString) return;
    const std::string text =
        (expression.range.begin == expression.token_index ? "" : "-") + unquote_token(token);
    int64_t integer = 0;
    const bool is_integer = is_number && parse_number(text, integer);
    const Value literal = is_integer ? Value(integer) : Value(text);
    const bool is_decimal = is_number && !is_integer;
    const Type decimal_type = is_decimal && is_integer_type(type.type) ? Type::kNumeric : Type::kText;
    Value value = literal;
    assign_value(value, is_integer ? Type::kInt8 : decimal_type, type);
    if (is_decimal || value != literal)
      rewriter_.replace_range(expression.range, format_constant(value, type.type));
  }

  Schema& schema_;
  TokenCursor cursor_;
  Rewriter rewriter_;
  Parser parser_;
};

}  // namespace

bool has_first_release_mark(std::string_view text) {
  return text.ends_with("\n/*r2*/");
}

bool disable_first_release_translation(std::string& text) {
  if (!has_first_release_mark(text) || !Tokenizer(text).read_token().is_any({"CREATE", "ALTER"}))
    return false;
  text += ' ';
  return true;
}

std::optional<Translation> translate_first_release_definition(std::string_view text, Schema& schema) {
  return DefinitionTranslator(text, schema).translate_definition();
}

}  // namespace quorate::sql
