#include "sql/schema/lowered_definitions.h"

#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/syntax/token_cursor.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/transaction_context.h"

namespace quorate::sql {
namespace {

// By the aliases that release 0.4.0 has generated.
bool has_lowered_part(const SchemaObject& object) {
  return std::ranges::any_of(std::array{"quorate_result", "quorate_groups", "quorate_distinct"},
                             [&](const char* alias) { return object.sql.find(alias) != std::string::npos; });
}

std::set<std::string> list_strings(const SchemaObject& object) {
  const TokenCursor cursor(object.sql, std::numeric_limits<uint32_t>::max());
  std::set<std::string> strings;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (const Token& token = cursor.get_token(index); token.kind == TokenKind::kString)
      strings.emplace(token.text);
  }
  return strings;
}

// Returns the string literals of the new translation.
std::set<std::string> retranslate_object(TransactionContext& context, const CatalogEntry& entry) {
  retranslate_objects(context, std::array{load_schema_object(context, entry)}, "translate it again");
  return list_strings(load_schema_object(context, entry));
}

// Release 0.4.0 recorded a view's zone only if the view's own text has a string, although it also read the
// time constants of inlined functions in that zone. Throws SqlException if one of those would change.
void refresh_definition(TransactionContext& context, const CatalogEntry& entry) {
  const std::set<std::string> stored_strings = list_strings(load_schema_object(context, entry));
  std::set<std::string> added_strings = retranslate_object(context, entry);
  std::erase_if(added_strings, [&](const std::string& text) { return stored_strings.contains(text); });
  if (added_strings.empty() || entry.kind != ObjectKind::kView || !get_source_zone(entry).empty()) return;

  CatalogStore& store = context.schema.get_store();
  const CatalogEntry original_entry = store.find_entry({entry.kind}, entry.name).value();
  CatalogEntry shifted_entry = original_entry;
  shifted_entry.properties[property::kTimeZone] = "Asia/Tokyo";  // Its offset is never 0.
  store.update_entry(shifted_entry);
  if (!std::ranges::includes(retranslate_object(context, entry), added_strings)) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "a function that it calls has a time constant whose zone was not recorded");
  }
  store.update_entry(original_entry);
  retranslate_object(context, entry);
}

}  // namespace

void refresh_lowered_definitions(TransactionRunner run_transaction, std::vector<std::string>& warnings) {
  std::vector<CatalogEntry> entries;
  run_offline_transaction(run_transaction, [&](TransactionContext& context) {
    CatalogStore& store = context.schema.get_store();
    if (!store.has_table()) return;
    for (const SchemaObject& object : context.schema.list_objects()) {
      if ((object.type != "view" && object.type != "trigger") || !has_lowered_part(object)) continue;
      const ObjectKind kind = object.type == "view" ? ObjectKind::kView : ObjectKind::kTrigger;
      if (std::optional<CatalogEntry> entry = store.find_entry({kind}, object.name))
        entries.push_back(std::move(*entry));
    }
  });
  for (const CatalogEntry& entry : entries) {
    const std::optional<std::string> error = try_offline_transaction(
        run_transaction, [&](TransactionContext& context) { refresh_definition(context, entry); });
    if (error)
      warnings.push_back(fmt::format(R"({} "{}" keeps its earlier translation; create it again: {})",
                                     describe_kind(entry.kind), entry.name, *error));
  }
}

}  // namespace quorate::sql
