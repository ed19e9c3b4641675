#include "dialect/lower/domain_casts.h"

#include <fmt/format.h>

#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/object_names.h"
#include "dialect/signatures/volatility.h"
#include "dialect/syntax/lowering.h"

namespace quorate::sql {

void lower_domain_cast(const Expression& cast, Schema& schema, const TokenCursor& cursor) {
  const Expression& operand = cast.operands.front();
  if (operand.range.end == cast.range.end) return;
  const std::optional<CatalogEntry> domain = find_domain(schema, cursor, operand.range.end + 1);
  if (!domain) return;
  const std::string value = fmt::format("CAST({} AS {})", cursor.get_text(operand.range),
                                        format_written_type(schema, cast.type.declared));
  std::string text = value;
  for (const CatalogEntry& check : schema.list_catalog_entries(domain->oid, std::nullopt)) {
    if (find_volatility(value, schema) != Volatility::kNone)
      cursor.throw_unsupported(cast.token_index, "a cast of a volatile value to a domain",
                               "Compute it in a subquery in FROM.");
    text = fmt::format(R"("?check_domain"({}, ({}), {}, {}))", text, format_domain_condition(check, value),
                       quote_literal(domain->name), quote_literal(check.name));
  }
  const bool has_own_name =
      operand.kind == ExpressionKind::kColumn || operand.kind == ExpressionKind::kFunction;
  const std::string name = has_own_name ? fold_identifier(cursor.get_token(operand.token_index))
                                        : split_stored_name(schema, domain->name).name;
  restart_translation(cursor, {{cast.range, fmt::format(R"("?named"({}, {}))", text, quote_literal(name))}});
}

}  // namespace quorate::sql
