#include "sql/long_changes/key_scan.h"

#include <fmt/ranges.h>

#include "dialect/resolve/scope.h"

namespace quorate::sql {
namespace {

std::string format_list(std::span<const std::string> key, std::string_view prefix,
                        std::string_view suffix = "") {
  std::vector<std::string> items;
  items.reserve(key.size());
  for (const std::string& column : key)
    items.push_back(fmt::format("{}{}{}", prefix, quote_identifier(column), suffix));
  return fmt::to_string(fmt::join(items, ", "));
}

std::string format_parameters(size_t first_number, size_t count) {
  std::vector<std::string> items;
  items.reserve(count);
  for (size_t offset = 0; offset < count; ++offset)
    items.push_back(fmt::format("?{}", first_number + offset));
  return fmt::format("({})", fmt::join(items, ", "));
}

bool has_collation(Connection& connection, const std::string& table, const std::string& column,
                   const std::string& expected) {
  const char* collation = nullptr;
  connection.check_result(sqlite3_table_column_metadata(connection.get_handle(), "main", table.c_str(),
                                                        column.c_str(), nullptr, &collation, nullptr, nullptr,
                                                        nullptr));
  return equals_ignoring_case(collation, expected);
}

}  // namespace

std::vector<std::string> find_row_key(TransactionContext& context, const std::string& table) {
  const std::vector<Row> fields = context.connection.run_query(
      R"(SELECT name, "desc", coll FROM pragma_index_xinfo(?1) WHERE key)", {table});
  std::vector<std::string> key;
  if (fields.empty()) {
    // Columns can have all names of the rowid.
    key = context.schema.get_traits(table).key_columns;
    const auto is_column = [&](const std::string& name) {
      return find_by_name(context.schema.find_table(table)->columns, name) != nullptr;
    };
    return std::ranges::any_of(key, is_column) ? std::vector<std::string>() : key;
  }
  for (const Row& field : fields) {
    key.push_back(get_text(field[0]));
    if (field[1] != Value(int64_t{0}) ||
        !has_collation(context.connection, table, key.back(), get_text(field[2])))
      return {};
  }
  return key;
}

// SQLite ignores NOT INDEXED on a WITHOUT ROWID table.
std::string format_table_tree_clause(Connection& connection, const std::string& table) {
  if (connection.run_query("SELECT 1 FROM pragma_index_info(?1)", {table}).empty()) return "NOT INDEXED";
  const std::vector<Row> keys =
      connection.run_query("SELECT name FROM pragma_index_list(?1) WHERE origin = 'pk'", {table});
  return "INDEXED BY " + quote_identifier(get_text(keys.at(0).at(0)));
}

std::string format_key(std::span<const std::string> key, std::string_view prefix) {
  return fmt::format("({})", format_list(key, prefix));
}

std::string KeyRange::format_condition(std::span<const std::string> key, std::string_view prefix) const {
  const std::string row = format_key(key, prefix);
  std::string condition = fmt::format("{} <= {}", row, format_parameters(1, key.size()));
  if (has_lower_bound)
    condition += fmt::format(" AND {} > {}", row, format_parameters(key.size() + 1, key.size()));
  return condition;
}

KeyScan KeyScan::start(Connection& connection, const std::string& table, std::span<const std::string> key) {
  std::vector<Row> rows = connection.run_query(
      fmt::format("SELECT {} FROM {} NOT INDEXED ORDER BY {} LIMIT 1", format_list(key, ""),
                  quote_identifier(table), format_list(key, "", " DESC")));
  return {.end_key = rows.empty() ? Row() : std::move(rows.front())};
}

KeyRange KeyScan::take_range(Connection& connection, const std::string& table,
                             std::span<const std::string> key, size_t max_row_count) {
  KeyRange range{!last_key.empty(), end_key};
  range.parameters.insert(range.parameters.end(), last_key.begin(), last_key.end());
  std::vector<Row> rows = connection.run_query(
      fmt::format("SELECT {0} FROM {1} NOT INDEXED WHERE {2} ORDER BY {0} LIMIT 1 OFFSET {3}",
                  format_list(key, ""), quote_identifier(table), range.format_condition(key),
                  max_row_count - 1),
      range.parameters);
  if (rows.empty()) {
    end_key.clear();
    return range;
  }
  last_key = std::move(rows.front());
  std::ranges::copy(last_key, range.parameters.begin());
  row_count += max_row_count;
  return range;
}

}  // namespace quorate::sql
