#pragma once

#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// The parsed source of one catalog entry, and its edits. Names that it returns are in lower case.
class EditedSource {
 public:
  // A source that does not parse is discarded at once.
  explicit EditedSource(CatalogEntry entry);
  EditedSource(const EditedSource&) = delete;

  const CatalogEntry& get_entry() const { return entry_; }
  const TokenCursor& get_cursor() const { return cursor_; }
  const ParsedNames& get_names() const { return names_; }
  bool is_discarded() const { return is_discarded_; }

  std::string get_name(uint32_t index) const;
  // The table's name in `reference`, or the empty text.
  std::string get_qualifier(const ReferenceUse& reference) const;
  // The visible name of `use`, as it is spelled.
  std::string format_qualifier(const TableUse& use) const;
  // Whether a reference to a column `name` may lead to `use`.
  bool may_read(const TableUse& use, const std::string& name) const;
  std::vector<const TableUse*> list_block_tables(uint32_t block_number) const;
  // The tokens of "schema." in each reference such as schema.table.column to the table `use`.
  std::vector<TokenRange> list_schema_prefixes(const TableUse& use) const;

  void replace_range(TokenRange range, std::string text) { edits_[range.begin] = {range, std::move(text)}; }
  // Returns the text that gives `use` its visible name as an alias, which the caller must write.
  std::string make_alias(const TableUse& use);
  void set_column_list(const TableUse& use, std::span<const std::string> names);
  // Leaves the entry with only its translation.
  void discard() { is_discarded_ = true; }

  std::string render_text() const;
  // Call it once, inside Connection::run_as_ddl.
  void store(TransactionContext& context);

 private:
  CatalogEntry entry_;
  const std::string text_;
  const TokenCursor cursor_;
  ParsedNames names_;
  std::map<uint32_t, TextEdit> edits_;  // By first token.
  bool is_discarded_ = false;
};

}  // namespace quorate::sql
