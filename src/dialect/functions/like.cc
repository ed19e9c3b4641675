#include <fmt/format.h>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

constexpr uint64_t kStepsBetweenInterruptChecks = 1 << 19;

struct PatternElement {
  enum class Kind { kLiteral, kAnyCharacter, kAnySequence, kTrailingEscape };

  Kind kind;
  char byte = 0;  // Of a kLiteral.
};
using enum PatternElement::Kind;

// Consumes the first element of `rest`, which is not empty. A literal character of several bytes is read as
// several elements: a UTF-8 continuation byte is never a wildcard or the start of `escape`.
PatternElement read_element(std::string_view& rest, std::string_view escape) {
  const bool is_escaped = !escape.empty() && rest.front() == escape.front() && consume_prefix(rest, escape);
  if (rest.empty()) return {kTrailingEscape};
  const char byte = rest.front();
  rest.remove_prefix(1);
  if (is_escaped) return {kLiteral, byte};
  return {byte == '%' ? kAnySequence : byte == '_' ? kAnyCharacter : kLiteral, byte};
}

}  // namespace

// A mismatch only ever lengthens the match of the latest %, so the time is at worst the product of the sizes.
bool match_like(std::string_view subject, const LikePattern& pattern) {
  const auto skip_character = [&](std::string_view& text) {
    text.remove_prefix(
        pattern.is_binary || absl::ascii_isascii(text.front()) ? 1 : get_text_prefix(text, 1).size());
  };
  std::string_view rest = pattern.text;
  std::string_view retry_rest;  // What follows the latest %, or empty before the first.
  std::string_view retry_subject;
  for (uint64_t step_count = 0; !subject.empty(); ++step_count) {
    if (step_count == limits::kMaxLikeSteps) {
      throw SqlException(sqlstate::kProgramLimitExceeded,
                         fmt::format("LIKE exceeds the limit of {} comparisons for one value", step_count));
    }
    if ((step_count + 1) % kStepsBetweenInterruptChecks == 0) ExecutionHost::check_interrupt();
    if (!rest.empty()) {
      const PatternElement element = read_element(rest, pattern.escape);
      if (element.kind == kTrailingEscape)
        throw SqlException(sqlstate::kInvalidEscapeSequence,
                           "LIKE pattern must not end with escape character");
      if (element.kind == kAnySequence) {
        if (rest.empty()) return true;
        retry_rest = rest;
        retry_subject = subject;
        continue;
      }
      if (element.kind == kAnyCharacter) {
        skip_character(subject);
        continue;
      }
      if (consume_prefix(subject, {&element.byte, 1})) continue;
    }
    if (retry_rest.empty()) return false;
    skip_character(retry_subject);
    rest = retry_rest;
    subject = retry_subject;
  }
  while (!rest.empty()) {
    if (read_element(rest, pattern.escape).kind != kAnySequence) return false;
  }
  return true;
}

std::string get_like_prefix(const LikePattern& pattern) {
  std::string prefix;
  for (std::string_view rest = pattern.text; !rest.empty();) {
    const PatternElement element = read_element(rest, pattern.escape);
    if (element.kind != kLiteral) break;
    prefix += element.byte;
  }
  return prefix;
}

std::string convert_to_default_escape(const LikePattern& pattern) {
  std::string converted;
  for (std::string_view rest = pattern.text; !rest.empty();) {
    const PatternElement element = read_element(rest, pattern.escape);
    if (element.kind == kLiteral && contains_character("%_\\", element.byte)) converted += '\\';
    converted += element.kind == kTrailingEscape ? '\\' : element.byte;
  }
  return converted;
}

}  // namespace quorate::sql
