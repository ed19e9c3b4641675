#pragma once

#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"

namespace quorate::sql {

// Collects edits of a statement's tokens and renders the result. Text that no edit touches is copied, so
// translation does not have to regenerate SQLite's syntax.
class Rewriter {
 public:
  // Starts with the edits that turn strings into SQLite's form.
  explicit Rewriter(const TokenCursor& cursor);

  // Overrides earlier replacements in `range`, and keeps the text of wrap_range.
  void replace_range(TokenRange range, std::string text);
  void replace_token(uint32_t index, std::string text) { replace_range({index, index + 1}, std::move(text)); }
  void erase_range(TokenRange range) { replace_range(range, ""); }
  // Like replace_range, but also discards the wraps of `range` and of its parts.
  void overwrite_range(TokenRange range, std::string text);

  // Surrounds a non-empty range: outside the wraps of its parts and its own earlier ones, and inside those of
  // wider ranges.
  void wrap_range(TokenRange range, std::string prefix, std::string suffix);

  // Returns a range outside the statement that holds `text`. It can be edited and rendered like any other.
  TokenRange add_fragment(std::string text);
  bool is_wrapped(TokenRange fragment) const {
    return edits_[last_edit_indexes_[fragment.begin]].slot == Slot::kSuffix;
  }

  // The current translation of `range`, without the wraps of wider ranges.
  std::string render_range(TokenRange range);
  // Call it before an edit refers to a parameter after the statement's own.
  void number_all_parameters() { has_copied_parameter_ = true; }

  // Sets `text` and `source_map`. Call it once.
  void render_text(Translation& translation);

 private:
  static constexpr uint32_t kNoEdit = -1;

  enum class Slot : uint8_t { kPrefix, kReplacement, kSuffix };

  struct Edit {
    TokenRange range;
    Slot slot;
    uint32_t previous_index;  // Of the same token's previous edit, or kNoEdit.
    std::string text;
  };

  void add_edit(uint32_t token_index, TokenRange range, Slot slot, std::string text);
  // The edits of a token that lie inside `range`, in the order of their text.
  std::vector<Edit*> list_edits(uint32_t token_index, TokenRange range);
  std::string format_token(uint32_t token_index, bool is_final);
  // `source_map` is null unless `range` is the whole statement.
  std::string render_tokens(TokenRange range, std::vector<SourceMapping>* source_map);

  const TokenCursor& cursor_;
  std::vector<Edit> edits_;
  std::vector<uint32_t> last_edit_indexes_;  // By token index. Fragments follow the kEnd token.
  size_t inserted_bytes_ = 0;
  uint32_t highest_parameter_number_ = 0;  // In the final text so far.
  bool has_copied_parameter_ = false;
};

}  // namespace quorate::sql
