#pragma once

#include "pgwire/protocol/message_source.h"

namespace quorate::pgwire {

// Executes portals: it defers the executor's statements to the transaction, and runs the session's own.
// Errors are SqlException.
class PortalRunner {
 public:
  PortalRunner(SessionContext& context, Transaction& transaction, StatementTable& statements,
               MessageSource& messages)
      : context_(context), transaction_(transaction), statements_(statements), messages_(messages) {}

  // Adds up to `max_row_count` rows, or all for 0, to the open reply.
  Task<> execute(std::shared_ptr<Portal> portal, size_t max_row_count);
  bool is_receiving_copy_data() const { return is_receiving_copy_data_; }

 private:
  bool must_await_deferred_statements(const sql::ParsedStatement& parsed) const;
  Task<> finish_deferred_work_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count);
  bool must_wait(const sql::ParsedStatement& parsed);
  Task<> wait_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count);
  bool must_run_open_queries(sql::StatementKind next_kind) const;
  Task<> run_open_queries_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count);
  void start_open_queries(sql::StatementKind next_kind);
  sql::Statement take_statement(Portal& portal) const;
  bool needs_current_account(sql::StatementKind kind) const;
  bool must_confirm_login(sql::StatementKind kind) const;
  Task<> confirm_login(sql::StatementKind kind);
  Task<> confirm_login_and_execute(std::shared_ptr<Portal> portal, size_t max_row_count);
  Task<> hash_password(const PreparedStatement& statement, sql::Statement& logged);
  // Returns the statement to defer for `copy`.
  Task<sql::Statement> run_copy_input(const PreparedStatement& prepared, sql::Statement copy);
  Task<> receive_copy_data(const PreparedStatement& statement, std::shared_ptr<CopyInput> input,
                           const node::Interrupt& interrupt);
  // Returns the statement index for the portal's slot, if the result depends on a commit.
  std::optional<size_t> run_session_statement(Portal& portal);
  Task<> declare_cursor(Portal& portal);
  Task<> run_fetch(std::shared_ptr<Portal> portal, size_t max_row_count);
  void change_settings(Portal& portal);
  std::optional<size_t> run_transaction_end(Portal& portal);
  void run_cleanup_statement(const sql::ParsedStatement& parsed);

  SessionContext& context_;
  Transaction& transaction_;
  StatementTable& statements_;
  MessageSource& messages_;
  bool is_receiving_copy_data_ = false;
};

}  // namespace quorate::pgwire
