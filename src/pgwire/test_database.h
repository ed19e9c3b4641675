// A scripted node::Database for tests and fuzzers. It runs callbacks on the calling thread.
#pragma once

#include <deque>
#include <thread>

#include "base/sqlstate.h"
#include "dialect/syntax/statement.h"
#include "node/database.h"

namespace quorate::pgwire {

// A statement that contains "missing" cannot be described, and one that contains "duplicate" fails when it
// runs. One that contains SELECT or RETURNING returns `row_count` rows, which hold the snapshot's index.
class TestDatabase final : public node::Database {
 public:
  struct Write {
    node::WriteRequest request;
    Callback<node::WriteOutcome> on_outcome;
  };

  struct Snapshot {
    node::SnapshotRequest request;
    Callback<node::LocalTransactionOrError> on_ready;
  };

  void submit_write(node::WriteRequest request, Callback<node::WriteOutcome> on_outcome) override {
    writes.push_back({std::move(request), std::move(on_outcome)});
  }
  node::AdmissionVerdict check_admission(Priority /*priority*/, const node::ClientLoad& load) const override {
    if (refuses_writes) return node::AdmissionVerdict::kRefuse;
    return load.write_count >= max_connection_write_count ? node::AdmissionVerdict::kPause
                                                          : node::AdmissionVerdict::kAdmit;
  }
  Error refuse_write(Priority /*priority*/) override {
    return {sqlstate::kBusy, "the cluster is overloaded", "retry_after_ms=100"};
  }
  void cancel_writes(node::ConnectionId /*connection_id*/) override { ++cancel_count; }
  void begin_local(node::SnapshotRequest request, Callback<node::LocalTransactionOrError> on_ready) override {
    const bool is_refused = request.is_linearizable && !has_quorum;
    snapshots.push_back({std::move(request), std::move(on_ready)});
    if (is_refused) {
      snapshots.back().on_ready(Error{sqlstate::kCannotConnectNow, "no quorum"});
    } else if (!holds_snapshots) {
      open_snapshot(snapshots.size() - 1, commit_index);
    }
  }
  // Grants every lock.
  void submit_lock_request(node::LockRequest request, Callback<node::LockOutcome> on_outcome) override {
    node::LockOutcome outcome{.lease = request.lease ? request.lease : std::make_shared<node::LockLease>()};
    if (const auto* acquire = std::get_if<node::AcquireLocks>(&request.operation))
      outcome.result.states.assign(acquire->locks.size(), node::LockState::kGranted);
    if (on_outcome) on_outcome(std::move(outcome));
  }
  void run_on_reader(Callback<> task) override { task(); }
  void change_cluster(node::ClusterChange /*change*/, node::Interrupt /*interrupt*/,
                      Callback<node::ClusterChangeOutcome> on_outcome) override {
    on_outcome(Error{sqlstate::kCannotConnectNow, "this node is not the master"});
  }
  uint64_t get_schema_version() const override { return schema_version; }

  void open_snapshot(size_t snapshot_index, Index index) {
    snapshots.at(snapshot_index).on_ready(std::make_unique<Transaction>(*this, index));
  }

  // Executes the write at the next log index.
  void finish_write(size_t write_index) {
    node::WriteOutcome outcome{.commit_index = ++commit_index};
    try {
      for (const sql::Statement& statement : writes.at(write_index).request.command.statements) {
        outcome.result.statements.push_back(run_statement(statement.text, commit_index));
      }
    } catch (const SqlException& exception) {
      outcome.result.error = exception.get_error();
    }
    writes.at(write_index).on_outcome(std::move(outcome));
  }

  void fail_write(size_t write_index, const char* sqlstate) {
    writes.at(write_index).on_outcome({.result = {.error = Error{sqlstate, "refused"}}});
  }

  std::deque<Write> writes;
  std::deque<Snapshot> snapshots;
  std::vector<std::string> local_statements;
  std::vector<sql::Column> columns = {{"n", sql::Type::kInt8}};
  std::optional<sql::User> user = sql::User{};
  Duration local_execution_time{};
  size_t row_count = 1;
  size_t cancel_count = 0;
  size_t describe_count = 0;
  Index commit_index{1};
  uint64_t schema_version = 1;
  size_t max_connection_write_count = SIZE_MAX;
  bool refuses_writes = false;  // Only in check_admission.
  bool holds_snapshots = false;
  bool has_quorum = true;

 private:
  class Transaction final : public node::LocalTransaction {
   public:
    Transaction(TestDatabase& database, Index index) : database_(database), index_(index) {}

    Index get_commit_index() const override { return index_; }
    void set_interrupt(node::Interrupt /*interrupt*/) override {}
    sql::StatementDescription describe(const std::string& /*user*/, const std::string& text,
                                       const std::vector<sql::Type>& /*parameter_types*/) override {
      ++database_.describe_count;
      if (has_word(text, "missing")) throw SqlException(sqlstate::kUndefinedTable, "no such table");
      return {std::vector(sql::parse_statement(text).parameter_count, sql::Type::kInt8),
              database_.get_columns(text)};
    }
    sql::StatementResult read(const std::string& /*user*/, const sql::Statement& statement) override {
      database_.local_statements.push_back(statement.text);
      return database_.run_statement(statement.text, index_);
    }
    sql::StatementResult execute(const std::string& user_name, sql::Statement& statement) override {
      statement.expectation.emplace();
      std::this_thread::sleep_for(database_.local_execution_time);
      return read(user_name, statement);
    }
    void check_request_id(const std::string& user_name, const std::string& request_id) override {
      read(user_name, {.text = "SET LOCAL quorate.request_id = " + sql::quote_literal(request_id)});
    }
    std::optional<sql::User> find_user(const std::string& /*name*/) override { return database_.user; }

   private:
    TestDatabase& database_;
    Index index_;
  };

  static bool has_word(std::string_view text, std::string_view word) {
    return text.find(word) != std::string_view::npos;
  }

  std::vector<sql::Column> get_columns(std::string_view text) const {
    return has_word(text, "SELECT") || has_word(text, "RETURNING") ? columns : std::vector<sql::Column>();
  }

  sql::StatementResult run_statement(const std::string& text, Index index) const {
    if (has_word(text, "duplicate"))
      throw SqlException(Error{.sqlstate = sqlstate::kUniqueViolation, .position = 1});
    sql::StatementResult result{text.starts_with("SELECT") ? "SELECT" : sql::parse_statement(text).verb,
                                get_columns(text)};
    result.values.resize(row_count * result.columns.size(), static_cast<int64_t>(index.value));
    return result;
  }
};

}  // namespace quorate::pgwire
