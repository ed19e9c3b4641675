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

Rewriter::Rewriter(const TokenCursor& cursor)
    : cursor_(cursor), last_edit_indexes_(cursor.get_token_count() + 1, kNoEdit) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.kind == TokenKind::kString && !token.text.starts_with('\''))
      replace_token(index, quote_literal(unquote_token(token)));
  }
}

void Rewriter::add_edit(uint32_t token_index, TokenRange range, Slot slot, std::string text) {
  inserted_bytes_ += text.size();
  if (inserted_bytes_ > limits::kMaxTranslationBytes) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("translated statement exceeds the limit of {} bytes", limits::kMaxTranslationBytes));
  }
  const uint32_t previous_index = std::exchange(last_edit_indexes_[token_index], edits_.size());
  edits_.push_back({range, slot, previous_index, std::move(text)});
}

void Rewriter::replace_range(TokenRange range, std::string text) {
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const uint32_t last_index = last_edit_indexes_[index];
    if (last_index != kNoEdit && edits_[last_index].slot == Slot::kReplacement && text.empty()) {
      edits_[last_index].text.clear();
    } else {
      add_edit(index, {index, index + 1}, Slot::kReplacement, std::exchange(text, {}));
    }
  }
}

void Rewriter::overwrite_range(TokenRange range, std::string text) {
  for (uint32_t index = range.begin; index < range.end; ++index) {
    for (Edit* edit : list_edits(index, range)) edit->text.clear();
  }
  replace_range(range, std::move(text));
}

void Rewriter::wrap_range(TokenRange range, std::string prefix, std::string suffix) {
  add_edit(range.begin, range, Slot::kPrefix, std::move(prefix));
  add_edit(range.end - 1, range, Slot::kSuffix, std::move(suffix));
}

TokenRange Rewriter::add_fragment(std::string text) {
  const auto index = static_cast<uint32_t>(last_edit_indexes_.size());
  last_edit_indexes_.push_back(kNoEdit);
  replace_token(index, std::move(text));
  return {index, index + 1};
}

std::vector<Rewriter::Edit*> Rewriter::list_edits(uint32_t token_index, TokenRange range) {
  std::vector<Edit*> edits;
  for (uint32_t index = last_edit_indexes_[token_index]; index != kNoEdit;
       index = edits_[index].previous_index) {
    Edit& edit = edits_[index];
    if (edit.range.begin >= range.begin && edit.range.end <= range.end) edits.push_back(&edit);
  }
  std::ranges::sort(edits, {}, [&](const Edit* edit) {
    const int64_t direction = edit->slot == Slot::kSuffix ? 1 : -1;
    return std::tuple(edit->slot, direction * (edit->range.end - edit->range.begin),
                      direction * (edit - edits_.data()));
  });
  return edits;
}

std::string Rewriter::format_token(uint32_t token_index, bool is_final) {
  const Token& token = cursor_.get_token(token_index);
  if (token.kind != TokenKind::kParameter) return std::string(token.text);
  const uint32_t number = get_parameter_number(cursor_, token_index);
  has_copied_parameter_ |= !is_final && number > kMaxNumberedParameter;
  const bool is_bare =
      !has_copied_parameter_ && number > kMaxNumberedParameter && number == highest_parameter_number_ + 1;
  if (is_final) highest_parameter_number_ = std::max(highest_parameter_number_, number);
  return is_bare ? "?" : fmt::format("?{}", number);
}

std::string Rewriter::render_tokens(TokenRange range, std::vector<SourceMapping>* source_map) {
  std::string output;
  bool follows_edit = true;
  for (uint32_t index = range.begin; index < range.end; ++index) {
    const Token& token = cursor_.get_token(index);
    const std::string_view gap(
        index == range.begin ? token.text.begin() : cursor_.get_token(index - 1).text.end(),
        token.text.begin());
    // Comments are dropped, because SQLite does not nest them.
    const bool is_plain_gap = gap.find_first_not_of(" \t\r\n") == std::string_view::npos;
    output += is_plain_gap ? gap : " ";
    const bool has_edit = last_edit_indexes_[index] != kNoEdit || token.kind == TokenKind::kParameter;
    if (!std::exchange(follows_edit, has_edit) && !has_edit && is_plain_gap) {
      output += token.text;
      continue;
    }
    if (source_map != nullptr) source_map->push_back({output.size(), cursor_.get_offset(token)});
    const std::vector<Edit*> edits = list_edits(index, range);
    auto edit = edits.begin();
    for (; edit != edits.end() && (*edit)->slot == Slot::kPrefix; ++edit)
      append_separated(output, (*edit)->text);
    const bool is_replaced = edit != edits.end() && (*edit)->slot == Slot::kReplacement;
    if (!is_replaced && output.ends_with('.') && cursor_.get_token(index - 1).is(".")) {
      output += token.text;
    } else {
      append_separated(output, is_replaced ? (*edit)->text : format_token(index, source_map != nullptr));
    }
    for (; edit != edits.end(); ++edit) {
      if ((*edit)->slot == Slot::kSuffix) append_separated(output, (*edit)->text);
    }
  }
  return output;
}

std::string Rewriter::render_range(TokenRange range) {
  return render_tokens(range, nullptr);
}

void Rewriter::render_text(Translation& translation) {
  translation.text = render_tokens({0, cursor_.get_token_count()}, &translation.source_map);
}

}  // namespace quorate::sql
