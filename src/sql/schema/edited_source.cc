#include "sql/schema/edited_source.h"

#include <fmt/format.h>

#include "dialect/syntax/identifiers.h"

namespace quorate::sql {

EditedSource::EditedSource(CatalogEntry entry)
    : entry_(std::move(entry)), text_(entry_.source), cursor_(text_) {
  std::optional<ParsedNames> names = find_names(cursor_, get_source_syntax(entry_.kind));
  is_discarded_ = !names;
  if (names) names_ = std::move(*names);
}

std::string EditedSource::get_name(uint32_t index) const {
  return to_lower(unquote_token(cursor_.get_token(index)));
}

std::string EditedSource::get_qualifier(const ReferenceUse& reference) const {
  return reference.range.end > reference.range.begin + 1 ? get_name(reference.range.end - 3) : "";
}

std::string EditedSource::format_qualifier(const TableUse& use) const {
  if (use.alias_range.is_empty() && use.kind == TableUse::Kind::kFunction)
    return format_identifier(use.visible_name);
  return format_identifier(fold_identifier(cursor_.get_token(use.alias_range.end - 1)));
}

bool EditedSource::may_read(const TableUse& use, const std::string& name) const {
  return std::ranges::any_of(names_.columns, [&](const ReferenceUse& reference) {
    const std::string qualifier = get_qualifier(reference);
    return has_last_name(cursor_, reference, name) && (qualifier.empty() || qualifier == use.visible_name);
  });
}

std::vector<const TableUse*> EditedSource::list_block_tables(uint32_t block_number) const {
  std::vector<const TableUse*> uses;
  for (const TableUse& use : names_.tables) {
    if (use.block_number == block_number && use.kind != TableUse::Kind::kRowType) uses.push_back(&use);
  }
  return uses;
}

std::vector<TokenRange> EditedSource::list_schema_prefixes(const TableUse& use) const {
  std::vector<TokenRange> prefixes;
  for (const auto* list : {&names_.columns, &names_.stars}) {
    for (const auto& [range, block_number] : *list) {
      if (range.end == range.begin + 5 && get_stored_name(cursor_, {range.begin, NameRole::kRelation,
                                                                    /*has_schema=*/true}) == use.stored_name)
        prefixes.push_back({range.begin, range.begin + 2});
    }
  }
  return prefixes;
}

std::string EditedSource::make_alias(const TableUse& use) {
  if (!use.alias_range.is_empty()) return " AS " + format_qualifier(use);
  // An alias has no schema, so it cannot tell the tables of two schemas apart.
  const std::vector<TokenRange> prefixes = list_schema_prefixes(use);
  for (const TokenRange prefix : prefixes) edits_.try_emplace(prefix.begin, TextEdit{prefix, ""});
  for (const TableUse& other : names_.tables) {
    if (other.visible_name == use.visible_name && other.stored_name != use.stored_name &&
        (other.block_number == use.block_number || !prefixes.empty()))
      discard();
  }
  return " AS " + format_qualifier(use);
}

void EditedSource::set_column_list(const TableUse& use, std::span<const std::string> names) {
  const uint32_t index = use.name_range.end - 1;
  replace_range({index, use.end_index},
                fmt::format("{}{}{}", cursor_.get_token(index).text, make_alias(use),
                            names.empty() ? "" : " (" + format_identifiers(names) + ")"));
}

std::string EditedSource::render_text() const {
  std::vector<TextEdit> edits;
  edits.reserve(edits_.size());
  for (const auto& [index, edit] : edits_) edits.push_back(edit);
  return apply_text_edits(cursor_, edits);
}

void EditedSource::store(TransactionContext& context) {
  if (text_.empty() || (!is_discarded_ && edits_.empty())) return;
  if (is_discarded_) entry_.properties[property::kFormerSource] = text_;
  entry_.source = is_discarded_ ? "" : render_text();
  context.schema.get_store().update_entry(entry_);
}

}  // namespace quorate::sql
