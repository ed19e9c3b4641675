#include "dialect/resolve/procedure_parameters.h"

#include <fmt/format.h>

#include "dialect/resolve/scope.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// The parameter's number follows.
constexpr std::string_view kLoweredPrefix = ":quorate_bare_parameter_";

uint32_t find_number_by_name(const ProcedureDetails& procedure, std::string_view name) {
  const ProcedureParameter* parameter = find_by_name(procedure.parameters, name);
  return parameter == nullptr ? 0 : static_cast<uint32_t>(parameter - procedure.parameters.data() + 1);
}

// Beside any :name, or the $n of the same parameter, a bare name is always a column. Otherwise `id = :id` and
// `id = $1` would become true for all rows when the column is renamed.
bool has_marked_reference(const ProcedureDetails& procedure, uint32_t parameter_number) {
  return std::ranges::any_of(procedure.statements, [&](const std::string& statement) {
    const TokenCursor cursor(statement);
    for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
      const TokenKind kind = cursor.get_token(index).kind;
      if (kind == TokenKind::kNamedParameter ||
          (kind == TokenKind::kParameter && get_parameter_number(cursor, index) == parameter_number))
        return true;
    }
    return false;
  });
}

}  // namespace

std::string format_lowered_parameter(const ProcedureDetails& procedure, std::string_view name,
                                     bool is_qualified) {
  const uint32_t number = find_number_by_name(procedure, name);
  if (number == 0 || (!is_qualified && has_marked_reference(procedure, number))) return "";
  return fmt::format("{}{}", kLoweredPrefix, number);
}

bool is_lowered_parameter(const Token& token) {
  return token.text.starts_with(kLoweredPrefix);
}

uint32_t find_parameter_number(const ProcedureDetails& procedure, const Token& token) {
  uint32_t number = 0;
  if (is_lowered_parameter(token) && parse_number(token.text.substr(kLoweredPrefix.size()), number))
    return number;
  return find_number_by_name(procedure, token.text.substr(1));
}

}  // namespace quorate::sql
