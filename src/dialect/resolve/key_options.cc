#include "dialect/resolve/key_options.h"

#include <fmt/format.h>

#include "dialect/catalog/stored_table.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

void translate_key_options(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table,
                           uint32_t end) {
  for (const Constraint& key : table.constraints) {
    if (key.kind != ConstraintKind::kUnique) continue;
    const auto has_pair = [&](std::string_view first, std::string_view second) {
      for (uint32_t index = key.range.begin; index + 1 < key.range.end; ++index) {
        if (cursor.get_token(index).is(first) && cursor.get_token(index + 1).is(second)) return true;
      }
      return false;
    };
    const bool has_equal_nulls = has_pair("NOT", "DISTINCT");
    const bool is_deferrable = has_pair(")", "DEFERRABLE") || has_pair("UNIQUE", "DEFERRABLE") ||
                               has_pair("DISTINCT", "DEFERRABLE") || has_pair("INITIALLY", "DEFERRED");
    if (!has_equal_nulls && !is_deferrable) continue;
    if (has_equal_nulls && is_deferrable)
      cursor.throw_unsupported(key.range.begin, "a DEFERRABLE key with NULLS NOT DISTINCT");
    if (has_pair("ON", "CONFLICT") || (!key.is_table_constraint && cursor.get_token(0).is("ALTER")))
      cursor.throw_unsupported(key.range.begin, "this form of a key with options", "Use ADD CONSTRAINT.");
    const std::string later_columns = quote_identifiers({key.columns.begin() + 1, key.columns.end()});
    const std::string sql =
        fmt::format("{}UNIQUE ({} NULLS {}{}{}){}",
                    key.name.empty() ? "" : fmt::format("CONSTRAINT {} ", quote_identifier(key.name)),
                    quote_identifier(key.columns.front()), is_deferrable ? "LAST" : "FIRST",
                    later_columns.empty() ? "" : ", ", later_columns,
                    has_pair("INITIALLY", "DEFERRED") ? kDeferredKeyComment : "");
    rewriter.overwrite_range(key.range, key.is_table_constraint ? sql : "");
    if (!key.is_table_constraint) rewriter.wrap_range({end - 1, end}, ", " + sql, "");
  }
}

}  // namespace quorate::sql
