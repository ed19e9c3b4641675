#pragma once

#include <string>
#include <string_view>

#include "pgwire/session/statement_table.h"

namespace quorate::pgwire {

// Finds out whether the part of a command that an error skips has a COMMIT.
class SkippedCommitFinder {
 public:
  void add_statement(std::string_view text);
  // A cancel request, or the error of a deferred statement, can skip the statement of an Execute message.
  void start_execution(sql::StatementKind kind) { has_commit_ = kind == sql::StatementKind::kCommit; }
  // Both ignore a malformed `body`, as for any skipped message.
  void add_parse_message(std::string_view body);
  void add_bind_message(std::string_view body, StatementTable& statements);

  // Call at the end of the command.
  bool take_result() {
    commit_name_.reset();
    return std::exchange(has_commit_, false);
  }

 private:
  std::optional<std::string> commit_name_;  // Of the COMMIT that a skipped Parse would have prepared.
  bool has_commit_ = false;
};

}  // namespace quorate::pgwire
