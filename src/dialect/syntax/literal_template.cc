#include "dialect/syntax/literal_template.h"

#include <fmt/format.h>

#include "base/error.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

bool is_comparison_operator(const Token& token) {
  return token.kind == TokenKind::kOperator && token.is_any({"=", "<", ">", "<=", ">=", "<>", "!="});
}

// Whether `next` takes no left operand.
bool ends_value(const Token& next) {
  if (next.kind == TokenKind::kOperator) return next.is_any({",", ")"});
  return next.kind == TokenKind::kEnd ||
         next.is_any({"AND", "OR", "WHERE", "RETURNING", "ORDER", "GROUP", "LIMIT", "FOR"});
}

class LiteralExtractor {
 public:
  LiteralExtractor(std::string_view text, const NameSet& fixed_columns)
      : cursor_(text), fixed_columns_(fixed_columns) {}

  std::optional<LiteralTemplate> extract_all(size_t max_bytes) {
    const bool is_insert = cursor_.get_token(0).is("INSERT");
    for (uint32_t index = 0; index < cursor_.get_token_count(); ++index) {
      const Token& token = cursor_.get_token(index);
      if (result_.text.size() > max_bytes) return std::nullopt;
      // The rows of a compound query take their types from each other, not from the table.
      if (is_insert && token.is_any({"UNION", "EXCEPT", "INTERSECT"})) return std::nullopt;
      // A result column equals a key of a grouping set only if their literals do.
      if (token.is_any({"ROLLUP", "CUBE", "GROUPING"})) return std::nullopt;
      track_rows(token);
      if (token.kind == TokenKind::kNumber || token.kind == TokenKind::kString) extract_literal(index);
    }
    result_.text += cursor_.get_text().substr(copied_size_);
    if (result_.literals.empty() || result_.text.size() > max_bytes) return std::nullopt;
    return std::move(result_);
  }

 private:
  // The token at `distance` before `index`, or kEnd.
  const Token& get_preceding(uint32_t index, uint32_t distance) const {
    return cursor_.get_token(index < distance ? cursor_.get_token_count() : index - distance);
  }

  void track_rows(const Token& token) {
    if (token.is("(")) {
      ++depth_;
    } else if (token.is(")")) {
      --depth_;
    } else if (depth_ == 0 && !token.is(",")) {
      is_in_rows_ = token.is("VALUES") && cursor_.get_token(0).is("INSERT");
    }
  }

  bool is_free_column(const Token& token) const {
    return token.is_identifier() &&
           (fixed_columns_.empty() || !fixed_columns_.contains(to_lower(unquote_token(token))));
  }

  // `begin` is the index of a literal's first token.
  bool is_value_position(uint32_t begin) const {
    const Token& previous = get_preceding(begin, 1);
    const Token& column = get_preceding(begin, 2);
    if (is_in_rows_ && depth_ == 1) return previous.is_any({"(", ","});
    if (is_comparison_operator(previous) || previous.is("BETWEEN")) return is_free_column(column);
    if (previous.is("AND"))
      return get_preceding(begin, 3).is("BETWEEN") && is_free_column(get_preceding(begin, 4));
    // column = column + literal.
    return previous.is_any({"+", "-"}) && get_preceding(begin, 3).is("=") && is_free_column(column) &&
           get_preceding(begin, 4).text == column.text;
  }

  // The casts that drivers write after a string. After others, such as to TEXT, a constant and a parameter
  // are converted further by different rules.
  bool has_driver_cast(uint32_t index) const {
    return cursor_.get_token(index).kind == TokenKind::kString && cursor_.get_token(index + 1).is("::") &&
           cursor_.get_token(index + 2).is_any({"DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "UUID", "BYTEA"});
  }

  void extract_literal(uint32_t index) {
    const Token& token = cursor_.get_token(index);
    if (!ends_value(cursor_.get_token(index + (has_driver_cast(index) ? 3 : 1)))) return;
    const bool is_number = token.kind == TokenKind::kNumber;
    if (is_number && token.text.find_first_of("xXeE") != std::string_view::npos) return;
    const bool is_negative = is_number && get_preceding(index, 1).is("-") && is_value_position(index - 1);
    if (!is_negative && !is_value_position(index)) return;

    std::string text = unquote_token(token);
    if (is_negative) text.insert(0, 1, '-');
    int64_t integer = 0;
    const bool is_integer = is_number && parse_number(text, integer);
    // Like an integer literal, an INT4 leaves the type of an operation to the other operand.
    const Type integer_type = std::in_range<int32_t>(integer) ? Type::kInt4 : Type::kInt8;
    result_.declared_types.push_back(is_integer ? integer_type : is_number ? Type::kNumeric : Type::kUnknown);
    result_.literals.push_back(is_integer ? Value(integer) : Value(std::move(text)));

    const size_t offset = cursor_.get_offset(get_preceding(index, is_negative ? 1 : 0));
    result_.text += cursor_.get_text().substr(copied_size_, offset - copied_size_);
    result_.text.append(" $").append(fmt::format_int(result_.literals.size()).c_str()).append(" ");
    copied_size_ = cursor_.get_offset(token) + token.text.size();
  }

  const TokenCursor cursor_;
  const NameSet& fixed_columns_;
  LiteralTemplate result_;
  size_t copied_size_ = 0;
  int depth_ = 0;
  bool is_in_rows_ = false;  // In the VALUES clause of an INSERT.
};

}  // namespace

std::optional<LiteralTemplate> extract_literals(std::string_view text, const NameSet& fixed_columns,
                                                size_t max_bytes) {
  return LiteralExtractor(text, fixed_columns).extract_all(max_bytes);
}

std::optional<std::vector<Value>> convert_literals(std::vector<Value> literals,
                                                   const Translation& translation) {
  try {
    for (size_t index = 0; index < literals.size(); ++index) {
      // Beside an untyped value, an untyped parameter may be read as a number, and a string may not.
      if (translation.parameter_types[index] == Type::kUnknown) return std::nullopt;
      if (const auto* text = std::get_if<std::string>(&literals[index]))
        check_array_input(*text, translation.parameter_types[index]);
      convert_parameter_value(literals[index], translation.parameter_types[index]);
    }
    for (const auto& [number, target] : translation.parameter_assignments) {
      Value assigned = literals[number - 1];
      assign_value(assigned, translation.parameter_types[number - 1], target);
    }
  } catch (const SqlException&) {
    return std::nullopt;
  }
  return literals;
}

NameSet list_partial_index_names(Schema& schema) {
  NameSet names;
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "index") continue;
    bool is_in_condition = false;
    Tokenizer tokenizer(object.sql);
    for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd;
         token = tokenizer.read_token()) {
      if (is_in_condition && token.is_identifier()) names.insert(to_lower(unquote_token(token)));
      is_in_condition |= token.is("WHERE");
    }
  }
  return names;
}

}  // namespace quorate::sql
