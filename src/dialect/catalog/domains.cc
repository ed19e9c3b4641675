#include "dialect/catalog/domains.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kHiddenCheckPrefix = "quorate_domain ";

}  // namespace

DeclaredType find_user_type(Schema& schema, const std::string& name, bool is_array) {
  const std::optional<CatalogEntry> entry =
      schema.find_catalog_entry({ObjectKind::kEnum, ObjectKind::kDomain}, name);
  if (!entry) return {};
  const auto type = static_cast<Type>(entry->oid);
  if (entry->kind == ObjectKind::kEnum) return {is_array ? get_array_type(type) : type};
  if (is_array) throw SqlException(sqlstate::kFeatureNotSupported, "an array of a domain is not supported");
  return get_base_type(schema, *entry);
}

std::optional<CatalogEntry> find_domain(Schema& schema, const TokenCursor& cursor, uint32_t index) {
  if (!cursor.get_token(index).is_identifier()) return std::nullopt;
  std::string name = fold_identifier(cursor.get_token(index));
  if (cursor.get_token(index + 1).is(".")) {
    name = (name == "public" ? "" : name + ".") + fold_identifier(cursor.get_token(index + 2));
  } else if (parse_written_type(name).type != Type::kUnknown) {
    return std::nullopt;
  }
  return schema.find_catalog_entry({ObjectKind::kDomain}, name);
}

DeclaredType get_base_type(Schema& schema, const CatalogEntry& domain) {
  TokenCursor cursor(domain.source);
  cursor.set_type_lookup(
      [&](const std::string& name, bool is_array) { return find_user_type(schema, name, is_array); });
  cursor.accept_sequence({"NULL", "::"});
  return cursor.read_type();
}

std::string format_domain_condition(const CatalogEntry& check, const std::string& value) {
  const TokenCursor cursor(check.source);
  std::vector<TextEdit> edits;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is("VALUE")) edits.push_back({{index, index + 1}, value});
  }
  return apply_text_edits(cursor, edits);
}

std::string format_hidden_check_name(const std::string& domain, const std::string& check,
                                     int64_t column_number) {
  return fmt::format("{}{} {} {}", kHiddenCheckPrefix, quote_literal(domain), quote_literal(check),
                     column_number);
}

bool is_hidden_check(std::string_view constraint_name) {
  return constraint_name.starts_with(kHiddenCheckPrefix);
}

Error make_domain_violation(const std::string& domain, const std::string& check) {
  if (check.empty())
    return {sqlstate::kNotNullViolation, fmt::format("domain {} does not allow null values", domain)};
  return {.sqlstate = sqlstate::kCheckViolation,
          .message = fmt::format("value for domain {} violates check constraint {}", domain,
                                 quote_for_message(check)),
          .constraint = check};
}

Error make_domain_violation(const std::string& constraint_name) {
  const TokenCursor cursor(constraint_name);
  return make_domain_violation(unquote_token(cursor.get_token(1)), unquote_token(cursor.get_token(2)));
}

}  // namespace quorate::sql
