#include "sql/schema/analysis.h"

#include "sql/direct/btree_page.h"
#include "sql/long_changes/garbage.h"
#include "sql/privilege_check.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/tree_sample.h"
#include "sqlite/sqlite_value.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr int64_t kMaxScannedPageCount = 2048;  // Of a table with its indexes.
constexpr size_t kMaxSampledLeafCount = 256;

// A row of sqlite_stat1.
struct TreeStatistics {
  std::optional<std::string> index;
  std::string text;  // The row count, and then the rows for each value of the first 1, 2, ... key columns.
};

struct SampledTable {
  std::string name;
  std::vector<TreeStatistics> trees;
};

// Estimates the number of distinct values of each prefix of a key, from how often neighbors differ. A value
// that fills many leaves seldom ends in a sampled one, so the values that were seen are a lower bound.
class KeySample {
 public:
  explicit KeySample(size_t column_count) : neighbor_changes_(column_count), all_changes_(column_count) {}

  void add_page(const SampledPage& sampled) {
    const auto [page, weight, parent, child_index] = sampled;
    const size_t cell_count = direct::get_cell_count(page);
    if (direct::get_page_type(page) != direct::PageType::kTableInterior)
      row_count_ += weight * static_cast<double>(cell_count);
    if (!direct::is_leaf(page) || all_changes_.empty()) return;
    // Values tend to end where leaves do, so the parent's keys on both sides count as neighbors.
    const bool has_left_key = parent != nullptr && child_index > 0;
    if (has_left_key) add_key(direct::get_payload(parent, child_index - 1), 0);
    for (size_t index = 0; index < cell_count; ++index)
      add_key(direct::get_payload(page, index), index > 0 || has_left_key ? weight : 0);
    if (parent != nullptr && child_index < direct::get_cell_count(parent))
      add_key(direct::get_payload(parent, child_index), weight);
  }

  std::string format_statistics() const {
    std::string text = fmt::to_string(std::llround(row_count_));
    for (size_t column = 0; column < all_changes_.size(); ++column) {
      const double value_count = std::max(
          {1.0, all_changes_[column], row_count_ * neighbor_changes_[column] / std::max(pair_count_, 1.0)});
      // Like SQLite, this rounds up unless the key is nearly unique.
      const double rows_per_value = row_count_ / value_count;
      text += fmt::format(" {}", rows_per_value <= 1.1 ? 1 : std::llround(std::ceil(rows_per_value)));
    }
    return text;
  }

 private:
  // `weight` is 0 unless the last key is its neighbor. A column in an overflow page counts as different.
  void add_key(const direct::Payload& payload, double weight) {
    Row key;
    direct::RecordReader reader(payload.local_bytes);
    for (Datum field; key.size() < all_changes_.size() && reader.has_whole_header() && !reader.is_at_end() &&
                      reader.try_read_field(field);)
      key.push_back(copy_datum(field));
    for (size_t column = std::ranges::mismatch(key, last_key_).in1 - key.begin();
         column < all_changes_.size(); ++column) {
      neighbor_changes_[column] += weight;
      ++all_changes_[column];
    }
    pair_count_ += weight;
    last_key_ = std::move(key);
  }

  double row_count_ = 0;
  double pair_count_ = 0;
  std::vector<double> neighbor_changes_;  // Weighted like `pair_count_`.
  std::vector<double> all_changes_;
  Row last_key_;
};

std::vector<TreeStatistics> sample_table(Connection& connection, const std::string& table) {
  const auto sample = [&](const std::string& name, size_t column_count) {
    KeySample keys(column_count);
    sample_tree(connection, connection.find_root_page(name), name, kMaxSampledLeafCount,
                [&](const SampledPage& page) { keys.add_page(page); });
    return keys.format_statistics();
  };
  std::vector<TreeStatistics> statistics;
  bool has_row_count = false;
  for (const Row& index : connection.run_query("SELECT name, partial FROM pragma_index_list(?1)", {table})) {
    // The key of a WITHOUT ROWID table has the table's tree and name.
    const std::string name = connection.find_root_page(get_text(index[0])) != 0 ? get_text(index[0]) : table;
    statistics.push_back({name, sample(name, run_pragma(connection, "index_info", name).size())});
    has_row_count |= index[1] == Value(int64_t{0});
  }
  if (!has_row_count) statistics.push_back({std::nullopt, sample(table, 0)});
  return statistics;
}

// Returns the tables that the statement names. Their columns and the options make no difference.
std::vector<std::string> read_table_names(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("ANALYZE");
  if (cursor.peek_token().is("(")) {
    cursor.skip_parentheses();
  } else {
    cursor.accept_token("VERBOSE");
  }
  std::vector<std::string> tables;
  if (cursor.peek_token().kind == TokenKind::kEnd || cursor.peek_token().is(";")) return tables;
  do {
    cursor.accept_token("ONLY");
    const CatalogEntry relation =
        get_relation_entry(context, read_qualified_name(cursor).get_stored_name(), {kTable, kView, kIndex});
    if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    tables.push_back(get_text(
        context.connection
            .run_query(
                "SELECT tbl_name FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE AND type != 'trigger'",
                {relation.name})
            .at(0)[0]));
  } while (cursor.accept_token(","));
  return tables;
}

}  // namespace

void analyze_tables(TransactionContext& context, TokenCursor& cursor) {
  Connection& connection = context.connection;
  std::vector<std::string> tables = read_table_names(context, cursor);
  cursor.expect_end();
  for (const std::string& table : tables) {
    if (is_temporary_object(table)) {
      check_temporary_access(context, table);
    } else {
      context.check_may_write("ANALYZE of a permanent table", Role::kAdmin);
    }
  }
  if (tables.empty()) context.check_may_write("ANALYZE", Role::kAdmin);
  const bool has_all_tables = tables.empty();
  if (has_all_tables) {
    for (CatalogEntry& table : context.schema.get_store().list_children(0, kTable))
      tables.push_back(std::move(table.name));
  }
  // The sample reads pages past SQLite's cache. It depends on the shapes of trees, which differ between
  // layouts.
  connection.check_result(sqlite3_db_cacheflush(connection.get_handle()));
  const auto sampled_tables = decode<std::vector<SampledTable>>(context.inputs.get_master_answer([&] {
    std::vector<SampledTable> statistics;
    for (const std::string& table : tables) {
      if (has_more_pages(context, table, kMaxScannedPageCount))
        statistics.push_back({table, sample_table(connection, table)});
    }
    return encode(statistics);
  }));
  // Each statement loads the statistics of all tables.
  if (has_all_tables && sampled_tables.empty()) return void(connection.run_query("ANALYZE"));
  // It creates sqlite_stat1 and loads it, and analyzes nothing.
  const auto load_statistics = [&] { connection.run_query("ANALYZE main.sqlite_schema"); };
  load_statistics();
  for (const auto& [table, trees] : sampled_tables) {
    std::erase(tables, table);
    connection.run_query("DELETE FROM sqlite_stat1 WHERE tbl = ?1 COLLATE NOCASE", {table});
    for (const auto& [index, text] : trees)
      connection.run_query("INSERT INTO sqlite_stat1 VALUES (?1, ?2, ?3)",
                           {table, index ? Value(*index) : Value(), text});
  }
  for (const std::string& table : tables) connection.run_query("ANALYZE main." + quote_identifier(table));
  load_statistics();
}

}  // namespace quorate::sql
