#include "sql/schema/lowered_definitions.h"

#include <fmt/format.h>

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
    const std::optional<std::string> error =
        try_offline_transaction(run_transaction, [&](TransactionContext& context) {
          retranslate_objects(context, std::array{load_schema_object(context, entry)}, "translate it again");
        });
    if (error)
      warnings.push_back(fmt::format(R"({} "{}" keeps its earlier translation; create it again: {})",
                                     describe_kind(entry.kind), entry.name, *error));
  }
}

}  // namespace quorate::sql
