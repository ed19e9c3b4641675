#pragma once

#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"

namespace quorate::sql {

// Collects edits of a statement's tokens and renders the result. Text that no edit touches is copied, so
// translation does not have to regenerate SQLite's syntax.
class Rewriter {
 public:
  using WrapId = uint32_t;

  // Starts with the edits that turn parameters and strings into SQLite's forms.
  explicit Rewriter(const TokenCursor& cursor);

  // Overrides earlier replacements in `range`, and keeps the text of wrap_range.
  void replace_range(TokenRange range, std::string text);
  void replace_token(uint32_t index, std::string text) { replace_range({index, index + 1}, std::move(text)); }
  void erase_range(TokenRange range) { replace_range(range, ""); }

  // Surrounds a non-empty range, outside the text of earlier calls.
  WrapId wrap_range(TokenRange range, std::string prefix, std::string suffix);
  void remove_wrap(WrapId id);

  // Sets `text` and `source_map`. Call it once.
  void render_text(Translation& translation);

 private:
  enum class Slot { kPrefix, kReplacement, kSuffix };

  struct Edit {
    uint32_t token_index;
    Slot slot;
    int64_t order;  // Among the edits of one slot.
    std::string text;
  };

  void add_edit(uint32_t token_index, Slot slot, std::string text);
  void append_token(std::string& output, uint32_t token_index, std::span<const Edit> edits) const;

  const TokenCursor& cursor_;
  std::vector<Edit> edits_;
  size_t inserted_bytes_ = 0;
};

}  // namespace quorate::sql
