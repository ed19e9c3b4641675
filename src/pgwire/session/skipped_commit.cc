#include "pgwire/session/skipped_commit.h"

namespace quorate::pgwire {
namespace {

// A longer text is no COMMIT, and is not tokenized to its end.
constexpr size_t kMaxCommitTokenCount = 8;

bool is_commit(std::string_view text) {
  try {
    return sql::parse_statement(text, kMaxCommitTokenCount).kind == sql::StatementKind::kCommit;
  } catch (const SqlException&) {
    return false;
  }
}

// Removes it from `body`.
std::string_view take_string(std::string_view& body) {
  const std::string_view text = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(text.size() + 1, body.size()));
  return text;
}

}  // namespace

void SkippedCommitFinder::add_statement(std::string_view text) {
  has_commit_ = has_commit_ || is_commit(text);
}

void SkippedCommitFinder::add_parse_message(std::string_view body) {
  const std::string_view name = take_string(body);
  if (is_commit(take_string(body))) {
    commit_name_ = name;
  } else if (commit_name_ == name) {
    commit_name_.reset();
  }
}

void SkippedCommitFinder::add_bind_message(std::string_view body, StatementTable& statements) {
  take_string(body);
  const std::string_view name = take_string(body);
  const PreparedStatement* statement = statements.find_statement(name);
  has_commit_ |=
      commit_name_ == name || (statement != nullptr && statement->parsed.kind == sql::StatementKind::kCommit);
}

}  // namespace quorate::pgwire
