#include "sql/writes/conflict_target.h"

#include <utility>

#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {
namespace {

// Includes the point if no other digit follows it. Is 0 unless `number` has the form digits.digits.
size_t count_trailing_zeros(std::string_view number) {
  constexpr std::string_view kDigits = "0123456789";
  const size_t point = number.find_first_not_of(kDigits);
  if (point == 0 || point == std::string_view::npos || number[point] != '.' ||
      number.find_first_not_of(kDigits, point + 1) != std::string_view::npos) {
    return 0;
  }
  const size_t last = number.find_last_not_of('0');
  return number.size() - (last == point ? point : last + 1);
}

}  // namespace

std::optional<std::string> respell_conflict_targets(std::string_view text, const Error& error) {
  if (!error.message.starts_with("ON CONFLICT ")) return std::nullopt;
  std::string result(text);
  Tokenizer tokenizer(text);
  bool is_in_target = false;
  for (Token previous, token = tokenizer.read_token(); token.kind != TokenKind::kEnd;
       previous = std::exchange(token, tokenizer.read_token())) {
    is_in_target = is_in_target ? !token.is("DO") : previous.is("ON") && token.is("CONFLICT");
    if (is_in_target && token.is("/")) return std::nullopt;
    if (!is_in_target || token.kind != TokenKind::kNumber) continue;
    const size_t zero_count = count_trailing_zeros(token.text);
    result.replace(token.text.end() - text.begin() - zero_count, zero_count, zero_count, ' ');
  }
  if (result == text) return std::nullopt;
  return result;
}

}  // namespace quorate::sql
