#include "sql/schema/index_rebuild.h"

#include <fmt/format.h>

#include "dialect/syntax/token_cursor.h"
#include "sql/schema/stored_definition.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kUniquePrefix = "CREATE UNIQUE";
// It holds for all rows. SQLite uses a partial index only for a query that has each term of its condition.
constexpr std::string_view kInvalidIndexTerm = "length('invalid index') > 0";

bool has_computed_values(TransactionContext& context, const SchemaObject& index) {
  constexpr std::string_view kQuery = R"(
      SELECT 1 FROM pragma_index_list(?2) WHERE name = ?1 AND partial
      UNION ALL SELECT 1 FROM pragma_index_info(?1)
      WHERE name IS NULL OR name IN (SELECT name FROM pragma_table_xinfo(?2) WHERE hidden = ?3))";
  return !context.connection.run_query(kQuery, {index.name, index.table_name, kVirtualColumn}).empty();
}

void rebuild_index(TransactionContext& context, const SchemaObject& index) {
  context.connection.run_query("REINDEX main." + quote_identifier(index.name));
}

std::string add_invalid_index_term(const std::string& sql) {
  if (sql.ends_with(kInvalidIndexTerm)) return sql;
  TokenCursor cursor(sql);
  skip_terms_until(cursor, {"WHERE"});
  if (!cursor.accept_token("WHERE")) return fmt::format("{}\nWHERE {}", sql, kInvalidIndexTerm);
  const size_t offset = cursor.get_offset(cursor.peek_token());
  return fmt::format("{}({}\n) AND {}", sql.substr(0, offset), sql.substr(offset), kInvalidIndexTerm);
}

// A query through the index would miss rows: it has stale entries, or SQLite stops at the first of equal
// keys. A unique one gets an entry for every row if it can, so that it goes on refusing new duplicates.
void invalidate_index(TransactionRunner run_transaction, const SchemaObject& index) {
  const std::string sql = add_invalid_index_term(index.sql);
  const auto store_invalid_index = [&](TransactionContext& context) {
    store_definition(context, index, sql);
  };
  const auto fill_unique_index = [&](TransactionContext& context) {
    store_definition(context, index, "CREATE" + sql.substr(kUniquePrefix.size()));
    rebuild_index(context, index);
    store_invalid_index(context);
  };
  if (!sql.starts_with(kUniquePrefix) || try_offline_transaction(run_transaction, fill_unique_index))
    run_offline_transaction(run_transaction, store_invalid_index);
}

}  // namespace

std::vector<std::string> rebuild_indexes(TransactionRunner run_transaction,
                                         std::span<const std::string> tables) {
  std::vector<std::pair<SchemaObject, bool>> indexes;
  run_offline_transaction(run_transaction, [&](TransactionContext& context) {
    for (const SchemaObject& object : context.schema.list_objects()) {
      if (object.type != "index") continue;
      const bool is_computed = has_computed_values(context, object);
      if (is_computed || std::ranges::count(tables, object.table_name) != 0)
        indexes.emplace_back(object, is_computed);
    }
  });
  std::vector<std::string> warnings;
  const auto rebuild = [&](TransactionContext& context, size_t number) {
    rebuild_index(context, indexes[number].first);
  };
  for (const auto& [number, reason] : try_offline_actions(run_transaction, indexes.size(), rebuild)) {
    const auto& [index, is_computed] = indexes[number];
    // The index of a constraint has no definition of its own.
    const bool becomes_invalid = is_computed && !index.sql.empty();
    if (becomes_invalid) invalidate_index(run_transaction, index);
    warnings.push_back(fmt::format("index {} of table {} cannot be rebuilt: {}. {}",
                                   quote_identifier(index.name), quote_identifier(index.table_name), reason,
                                   becomes_invalid
                                       ? "No query uses it until you correct the rows and create it again"
                                       : "Correct the rows, and run REINDEX"));
  }
  return warnings;
}

}  // namespace quorate::sql
