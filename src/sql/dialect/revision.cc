#include "sql/dialect/revision.h"

namespace quorate::sql {
namespace {

// The line break ends a comment that starts with "--".
constexpr std::string_view kMark = "\n/*r2*/";

std::string concatenate_texts(std::string_view first, std::string_view second) {
  std::string text;
  text.reserve(first.size() + second.size());
  text.append(first).append(second);
  return text;
}

}  // namespace

std::string mark_statement(std::string_view text) {
  return concatenate_texts(text, kMark);
}

std::string mark_definition(std::string_view text) {
  return concatenate_texts(kMark, text);
}

Revision get_revision(std::string_view marked_text) {
  return marked_text.ends_with(kMark) || marked_text.starts_with(kMark) ? Revision::k2 : Revision::k1;
}

}  // namespace quorate::sql
