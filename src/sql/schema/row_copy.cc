#include "sql/schema/row_copy.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_support.h"

namespace quorate::sql {

RowCopy RowCopy::translate(TransactionContext& context, const std::string& table, const std::string& source,
                           const std::string& rowid_name, const std::vector<std::string>& columns,
                           std::span<const std::string> values) {
  const std::string rowid = rowid_name.empty() ? "" : quote_identifier(rowid_name) + ", ";
  // A conflict clause of the table could drop a row.
  const std::string text =
      translate_generated_definition(
          context,
          fmt::format(
              "INSERT OR ABORT INTO {0} ({1}{2}) OVERRIDING SYSTEM VALUE SELECT {1}{3}\nFROM {4} AS {5}",
              quote_identifier(table), rowid, quote_identifiers(columns), fmt::join(values, "\n, "),
              quote_identifier(source), quote_identifier(split_stored_name(context.schema, table).name)))
          .text;
  std::string_view target_name;
  has_token(text, [&](const Token& token, const Token& next) {
    if (token.is("INTO")) target_name = next.text;
    return token.is("INTO");
  });
  const std::vector<Token> sources = list_source_tokens(text);
  const auto source_name =
      std::ranges::find_if(sources, [&](const Token& name) { return unquote_token(name) == source; });
  if (target_name.empty() || source_name == sources.end() || source_name->text.data() < target_name.data())
    throw SqlException(sqlstate::kInternalError, "the translation of a table's copy has an unexpected form");
  const std::string_view whole = text;
  return {std::string(whole.begin(), target_name.begin()),
          std::string(target_name.end(), source_name->text.begin()),
          std::string(source_name->text.end(), whole.end()), rowid_name};
}

// The translator may have wrapped the query, so the condition cannot be appended.
std::string RowCopy::format_insert(const std::string& target, const std::string& source,
                                   const std::string& condition) const {
  return fmt::format("{}{}{}(SELECT {}* FROM {} NOT INDEXED WHERE {}){}", before_target,
                     quote_identifier(target), before_source,
                     rowid_name.empty() ? "" : fmt::format("{0} AS {0}, ", quote_identifier(rowid_name)),
                     quote_identifier(source), condition, after_source);
}

void RowCopy::copy_rows(TransactionContext& context, const std::string& target, const std::string& source,
                        const std::string& condition, const Row& parameters) const {
  context.rows.begin_statement();
  remove_error_position(
      [&] { context.connection.run_query(format_insert(target, source, condition), parameters); });
  context.rows.end_statement();
}

}  // namespace quorate::sql
