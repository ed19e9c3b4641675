#include "dialect/catalog/object_names.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/identifiers.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxGeneratedNameBytes = 63;

// Does not split a character.
std::string_view clip_text(std::string_view text, size_t max_bytes) {
  while (max_bytes < text.size() && (text[max_bytes] & 0xc0) == 0x80) --max_bytes;
  return text.substr(0, max_bytes);
}

}  // namespace

std::string QualifiedName::format_text(bool qualifies_public) const {
  if (schema == kPublicSchema && !qualifies_public) return format_identifier(name);
  return format_identifier(schema) + "." + format_identifier(name);
}

QualifiedName split_stored_name(Schema& schema, const std::string& stored_name) {
  const auto [prefix, rest] = split_once(stored_name, '.');
  if (rest.empty()) return {.name = stored_name};
  const std::optional<CatalogEntry> entry =
      schema.find_catalog_entry({ObjectKind::kSchema}, std::string(prefix));
  if (!entry || entry->oid == kPublicSchemaOid) return {.name = stored_name};
  return {entry->name, std::string(rest)};
}

void check_new_name(Schema& schema, const QualifiedName& name) {
  if (equals_ignoring_case(split_stored_name(schema, name.get_stored_name()).schema, name.schema)) return;
  if (name.schema == kPublicSchema) {
    throw SqlException(
        sqlstate::kFeatureNotSupported,
        fmt::format("the name {} starts with that of a schema and a dot, which is not supported",
                    quote_for_message(name.name)));
  }
  throw SqlException(sqlstate::kInvalidSchemaName,
                     fmt::format("schema {} does not exist", quote_for_message(name.schema)));
}

bool is_relation_name_taken(Schema& schema, const std::string& stored_name) {
  using enum ObjectKind;
  return schema.find_catalog_entry({kTable, kView, kIndex, kKey, kSequence}, stored_name).has_value();
}

std::string generate_object_name(std::string_view table, std::span<const std::string> columns,
                                 std::string_view suffix,
                                 absl::FunctionRef<bool(const std::string&)> is_taken) {
  const std::string middle = fmt::to_string(fmt::join(columns, "_"));
  for (int number = 0;; ++number) {
    const std::string ending =
        number == 0 ? fmt::format("_{}", suffix) : fmt::format("_{}{}", suffix, number);
    const size_t max_bytes = kMaxGeneratedNameBytes - ending.size() - (columns.empty() ? 0 : 1);
    size_t table_bytes = table.size();
    size_t middle_bytes = middle.size();
    while (table_bytes + middle_bytes > max_bytes)
      --(table_bytes > middle_bytes ? table_bytes : middle_bytes);
    std::string name = fmt::format("{}{}{}{}", clip_text(table, table_bytes), columns.empty() ? "" : "_",
                                   clip_text(middle, middle_bytes), ending);
    if (!is_taken(name)) return name;
  }
}

std::string generate_relation_name(Schema& schema, const std::string& table,
                                   std::span<const std::string> columns, std::string_view suffix) {
  const QualifiedName name = split_stored_name(schema, table);
  return name.get_sibling_name(
      generate_object_name(name.name, columns, suffix, [&](const std::string& candidate) {
        return is_relation_name_taken(schema, name.get_sibling_name(candidate));
      }));
}

}  // namespace quorate::sql
