#pragma once

#include <functional>

#include "sql/long_changes/shadow_table.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Gives a table definitions under which its rows are stored differently. From the first of them until finish,
// the table is empty, so the rows are copied only once. Its indexes and triggers remain. Call the methods
// inside Connection::run_as_ddl.
class TableRewrite {
 public:
  explicit TableRewrite(TransactionContext& context) : context_(context) {}

  // Each column keeps its values, apart from `column` if that is not empty. It gets the client's `expression`
  // of the old row. If that is empty, the column has just been added, and gets its default or is generated.
  void replace_definition(StoredTable table, const std::string& column = "",
                          const std::string& expression = "");

  // Runs `check` once the table has its rows.
  void run_after_copy(std::function<void()> check);

  // Copies the rows, which must meet the table's keys and valid checks, but not its foreign keys. A large
  // table is copied in steps, so this may stop the statement. Does nothing unless a definition has been
  // replaced.
  void finish();

 private:
  // The table before the first replace_definition.
  struct Source {
    std::string name;  // Under which its rows are kept.
    StoredTable definition;
    std::vector<std::string> key;  // See find_row_key.
  };

  ShadowTable make_shadow_table(const StoredTable& table) const;
  bool can_copy_in_steps(StoredTable& table, const ShadowTable& shadow);
  void copy_rows(const StoredTable& table, const RowCopy& copy);
  StoredTable remove_invalid_checks(StoredTable table) const;

  TransactionContext& context_;
  std::optional<Source> source_;
  std::map<std::string, std::string> expressions_;  // By column.
  std::vector<std::function<void()>> checks_;
};

}  // namespace quorate::sql
