// Parses PREPARE and EXECUTE. An execution is the prepared text with literals in place of its parameters.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {

bool parse_prepare_statement(TokenCursor& cursor, ParsedStatement& statement) {
  if (!cursor.peek_token().is_any({"PREPARE", "EXECUTE"})) return false;
  const bool is_prepare = cursor.read_token().is("PREPARE");
  if (cursor.peek_token(1).kind == TokenKind::kString) cursor.throw_unsupported(0, "two-phase commit");
  PrepareDetails details{.name = cursor.read_folded_name()};
  if (cursor.accept_token("(")) {
    do {
      const uint32_t begin = cursor.get_index();
      if (is_prepare) {
        details.parameter_types.push_back(cursor.read_type().type);
        continue;
      }
      cursor.accept_token("-");
      if (cursor.peek_token().kind == TokenKind::kNumber) {
        cursor.read_token();
      } else if (const std::optional<Operand> operand = read_operand(cursor);
                 !operand || operand->parameter_number != 0) {
        cursor.throw_unsupported(begin, "an argument of EXECUTE that is not a literal");
      }
      details.arguments.emplace_back(cursor.get_text(cursor.get_range_from(begin)));
    } while (cursor.accept_token(","));
    cursor.expect_token(")");
  }
  if (is_prepare) {
    cursor.expect_token("AS");
    if (!cursor.peek_token().is_any({"SELECT", "VALUES", "WITH", "INSERT", "UPDATE", "DELETE", "MERGE", "("}))
      cursor.throw_syntax_error();
    details.text = cursor.get_text({cursor.get_index(), cursor.get_token_count()});
  } else {
    cursor.expect_end();
  }
  statement.kind = is_prepare ? StatementKind::kPrepare : StatementKind::kExecute;
  statement.verb = is_prepare ? "PREPARE" : "EXECUTE";
  statement.details = std::move(details);
  return true;
}

std::string substitute_parameters(std::string_view text, std::span<const Type> types,
                                  std::span<const std::string> arguments) {
  if (arguments.size() != types.size()) {
    throw SqlException(
        sqlstate::kSyntaxError,
        fmt::format("the prepared statement takes {} parameters, not {}", types.size(), arguments.size()));
  }
  const TokenCursor cursor(text);
  std::vector<SourceEdit> edits;
  size_t total_bytes = 0;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).kind != TokenKind::kParameter) continue;
    const size_t parameter_index = get_parameter_number(cursor, index) - 1;
    const Type type = types[parameter_index];
    std::string value = "(" + arguments[parameter_index] + ")";
    if (type != Type::kUnknown && !is_enum_type(type) && !is_enum_array_type(type))
      value = fmt::format("({}::{})", value, type == Type::kChar ? "bpchar" : format_type_name({type}));
    total_bytes += value.size();
    if (total_bytes > limits::kMaxTranslationBytes) {
      throw SqlException(
          sqlstate::kProgramLimitExceeded,
          fmt::format("the arguments of EXECUTE exceed the limit of {} bytes", limits::kMaxTranslationBytes));
    }
    edits.push_back({{index, index + 1}, std::move(value)});
  }
  return apply_edits(cursor, {0, cursor.get_token_count()}, std::move(edits));
}

}  // namespace quorate::sql
