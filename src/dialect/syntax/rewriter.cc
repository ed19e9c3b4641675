#include "dialect/syntax/rewriter.h"

#include <fmt/format.h>

#include <tuple>

#include "base/limits.h"
#include "base/sqlstate.h"

namespace quorate::sql {
namespace {

// SQLite looks up each ?n in a list, which takes quadratic time. A bare ? means the next unused number.
constexpr uint32_t kMaxNumberedParameter = 100;

// Adds a space where `text` could otherwise merge with the preceding token.
void append_separated(std::string& output, std::string_view text) {
  if (!output.empty() && !text.empty() && !contains_character(" \n(", output.back()) &&
      !contains_character(" ,()", text.front())) {
    output += ' ';
  }
  output += text;
}

}  // namespace

Rewriter::Rewriter(const TokenCursor& cursor) : cursor_(cursor) {
  uint32_t highest_number = 0;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.kind == TokenKind::kParameter) {
      const uint32_t number = get_parameter_number(cursor, index);
      const bool is_bare = number > kMaxNumberedParameter && number == highest_number + 1;
      replace_token(index, is_bare ? "?" : fmt::format("?{}", number));
      highest_number = std::max(highest_number, number);
    } else if (token.kind == TokenKind::kString && !token.text.starts_with('\'')) {
      replace_token(index, quote_literal(unquote_token(token)));
    }
  }
}

void Rewriter::add_edit(uint32_t token_index, Slot slot, std::string text) {
  inserted_bytes_ += text.size();
  if (inserted_bytes_ > limits::kMaxTranslationBytes) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("translated statement exceeds the limit of {} bytes", limits::kMaxTranslationBytes));
  }
  const auto sequence = static_cast<int64_t>(edits_.size());
  edits_.push_back({token_index, slot, slot == Slot::kSuffix ? sequence : -sequence, std::move(text)});
}

void Rewriter::replace_range(TokenRange range, std::string text) {
  if (range.is_empty()) return;
  add_edit(range.begin, Slot::kReplacement, std::move(text));
  for (uint32_t index = range.begin + 1; index < range.end; ++index) add_edit(index, Slot::kReplacement, "");
}

Rewriter::WrapId Rewriter::wrap_range(TokenRange range, std::string prefix, std::string suffix) {
  const auto id = static_cast<WrapId>(edits_.size());
  add_edit(range.begin, Slot::kPrefix, std::move(prefix));
  add_edit(range.end - 1, Slot::kSuffix, std::move(suffix));
  return id;
}

void Rewriter::remove_wrap(WrapId id) {
  edits_[id].text.clear();
  edits_[id + 1].text.clear();
}

void Rewriter::append_token(std::string& output, uint32_t token_index, std::span<const Edit> edits) const {
  auto edit = edits.begin();
  for (; edit != edits.end() && edit->slot == Slot::kPrefix; ++edit) append_separated(output, edit->text);
  const bool is_replaced = edit != edits.end() && edit->slot == Slot::kReplacement;
  append_separated(output, is_replaced ? edit->text : cursor_.get_token(token_index).text);
  for (; edit != edits.end(); ++edit) {
    if (edit->slot == Slot::kSuffix) append_separated(output, edit->text);
  }
}

void Rewriter::render_text(Translation& translation) {
  std::ranges::sort(edits_, {},
                    [](const Edit& edit) { return std::tuple(edit.token_index, edit.slot, edit.order); });
  std::string& output = translation.text;
  output.reserve(cursor_.get_text().size());
  auto next_edit = edits_.cbegin();
  bool follows_edit = true;
  for (uint32_t index = 0; index < cursor_.get_token_count(); ++index) {
    const Token& token = cursor_.get_token(index);
    const std::string_view gap(index == 0 ? token.text.begin() : cursor_.get_token(index - 1).text.end(),
                               token.text.begin());
    // Comments are dropped, because SQLite does not nest them.
    const bool is_plain_gap = gap.find_first_not_of(" \t\r\n") == std::string_view::npos;
    output += is_plain_gap ? gap : " ";
    const auto first_edit = next_edit;
    while (next_edit != edits_.cend() && next_edit->token_index == index) ++next_edit;
    const bool has_edit = first_edit != next_edit;
    if (has_edit || follows_edit || !is_plain_gap) {
      translation.source_map.push_back({output.size(), cursor_.get_offset(token)});
      append_token(output, index, {first_edit, next_edit});
    } else {
      output += token.text;
    }
    follows_edit = has_edit;
  }
}

}  // namespace quorate::sql
