#pragma once

#include <map>

#include "pgwire/session/transaction.h"

namespace quorate::pgwire {

// A connection's prepared statements. The empty name is the unnamed one. Errors are SqlException.
class StatementTable {
 public:
  StatementTable(SessionContext& context, Transaction& transaction)
      : context_(context), transaction_(transaction) {}

  // Parses and describes a statement.
  Task<> prepare(std::string_view name, std::string_view text, std::vector<sql::Type> declared_types);

  // Calls `use` with the StatementPointer, after describing the statement again if the schema has changed.
  // Throws 0A000 if its columns have.
  template <typename Function>
  Task<> use_validated(std::string_view name, Function use) {
    Entry& entry = get_entry(name);
    if (is_outdated(entry)) return validate_and_use(entry, name.empty(), std::move(use));
    entry.is_used = true;
    use(entry.statement);
    return {};
  }

  // Also checks that the table and the columns of a COPY FROM exist.
  Task<size_t> count_copy_columns(PreparedStatement statement);

  // Returns whether the statement existed.
  bool remove(std::string_view name);
  void remove_named();

  size_t estimate_bytes() const { return total_bytes_; }

  [[noreturn]] static void throw_missing(std::string_view name);

 private:
  // The schema that a description is valid for.
  struct SchemaState {
    uint64_t schema_version = 0;
    uint64_t ddl_count = 0;

    bool operator==(const SchemaState&) const = default;
  };

  struct Entry {
    StatementPointer statement;
    SchemaState schema;
    // Set if a deferred statement before the Parse failed, so that the client saw the Parse skipped.
    std::shared_ptr<bool> is_skipped;
    size_t bytes = 0;
    bool is_used = false;  // Whether it has been described or bound, so that the client may know its columns.
  };

  SchemaState get_schema_state() const;
  Entry* find(std::string_view name);
  // Throws unless the statement exists, and the transaction accepts it.
  Entry& get_entry(std::string_view name);
  bool is_outdated(const Entry& entry) const;
  Task<> validate_and_use(Entry& entry, bool is_unnamed, Callback<const StatementPointer&> use);
  Task<StatementPointer> describe(std::string_view text, std::vector<sql::Type> declared_types);
  Task<Index> describe_on_snapshot(PreparedStatement& statement);

  SessionContext& context_;
  Transaction& transaction_;
  std::map<std::string, Entry, std::less<>> entries_;
  size_t total_bytes_ = 0;
};

// In a failed transaction nothing is compiled, yet a syntax error in `text` takes precedence over 25P02.
void check_syntax_if_failed(const Transaction& transaction, std::string_view text);
// Throws 25P02 if the transaction has failed, unless a statement of `kind` can end that state.
void check_transaction_accepts(const Transaction& transaction, sql::StatementKind kind);

}  // namespace quorate::pgwire
