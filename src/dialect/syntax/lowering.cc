#include "dialect/syntax/lowering.h"

#include <algorithm>
#include <map>

namespace quorate::sql {

std::string apply_edits(const TokenCursor& cursor, TokenRange range, std::vector<SourceEdit> edits) {
  if (range.is_empty()) return "";
  // Edits of one range keep their order.
  std::multimap<std::pair<size_t, size_t>, SourceEdit> sorted_edits;
  for (SourceEdit& edit : edits) {
    const std::pair<size_t, size_t> key(edit.range.begin, edit.range.end);
    sorted_edits.emplace(key, std::move(edit));
  }
  std::string text;
  const char* copied_end = cursor.get_token(range.begin).text.data();
  for (const auto& [key, edit] : sorted_edits) {
    if (edit.range.begin < range.begin || edit.range.end > range.end) continue;
    if (edit.range.begin > range.begin)
      text.append(copied_end, std::max(copied_end, cursor.get_token(edit.range.begin - 1).text.end()));
    // A subscript must stay adjacent to a closing parenthesis.
    text.append(" ").append(edit.text).append(edit.text.ends_with(')') ? "" : " ");
    if (edit.range.end > range.begin) copied_end = cursor.get_token(edit.range.end - 1).text.end();
  }
  return text.append(copied_end, cursor.get_token(range.end - 1).text.end());
}

void restart_translation(const TokenCursor& cursor, std::vector<SourceEdit> edits) {
  throw LoweringRequest(apply_edits(cursor, {0, cursor.get_token_count()}, std::move(edits)));
}

}  // namespace quorate::sql
