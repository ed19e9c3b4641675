// Parses transaction control, settings and the other statements that concern one connection.

#include <fmt/format.h>
#include <re2/re2.h>

#include <array>

#include "dialect/syntax/ascii.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_lock.h"
#include "dialect/types/time_zone.h"

namespace quorate::sql {
namespace {

struct SessionFunction {
  std::string_view name;
  size_t min_argument_count;
  size_t max_argument_count;
};

constexpr auto kSessionFunctions = std::to_array<SessionFunction>({{"set_config", 3, 3},
                                                                   {"current_setting", 1, 2},
                                                                   {"current_database", 0, 0},
                                                                   {"pg_backend_pid", 0, 0},
                                                                   {"pg_advisory_unlock_all", 0, 0},
                                                                   {"quorate_transfer_master", 0, 1},
                                                                   {"quorate_add_node", 6, 6},
                                                                   {"quorate_set_node", 6, 6},
                                                                   {"quorate_remove_node", 1, 1}});

// Returns true, as a parser that has recognized its statement does.
bool set_result(ParsedStatement& statement, StatementKind kind, std::string verb,
                decltype(ParsedStatement::details) details = {}) {
  statement.kind = kind;
  statement.verb = std::move(verb);
  statement.details = std::move(details);
  return true;
}

// Every level runs as serializable.
void skip_isolation_level(TokenCursor& cursor) {
  if (!cursor.accept_token("SERIALIZABLE") && !cursor.accept_sequence({"REPEATABLE", "READ"}) &&
      !cursor.accept_sequence({"READ", "COMMITTED"}) && !cursor.accept_sequence({"READ", "UNCOMMITTED"})) {
    cursor.throw_syntax_error();
  }
}

TransactionDetails read_transaction_modes(TokenCursor& cursor) {
  TransactionDetails modes;
  while (!cursor.is_at_end()) {
    if (cursor.accept_sequence({"ISOLATION", "LEVEL"})) {
      skip_isolation_level(cursor);
    } else if (cursor.accept_sequence({"READ", "ONLY"})) {
      modes.is_read_only = true;
    } else if (cursor.accept_sequence({"READ", "WRITE"})) {
      modes.is_read_only = false;
    } else {
      cursor.accept_token("NOT");
      cursor.expect_token("DEFERRABLE");
    }
    cursor.accept_token(",");
  }
  return modes;
}

bool parse_transaction_end(TokenCursor& cursor, ParsedStatement& statement) {
  if (!cursor.peek_token().is_any({"COMMIT", "END", "ROLLBACK", "ABORT"})) return false;
  const bool is_commit = cursor.read_token().is_any({"COMMIT", "END"});
  cursor.accept_any({"TRANSACTION", "WORK"});
  if (!is_commit && cursor.accept_token("TO")) {
    cursor.accept_token("SAVEPOINT");
    return set_result(statement, StatementKind::kRollbackTo, "ROLLBACK",
                      NameDetails{cursor.read_folded_name()});
  }
  if (cursor.accept_sequence({"AND", "CHAIN"})) cursor.throw_unsupported(cursor.get_index() - 2, "AND CHAIN");
  cursor.accept_sequence({"AND", "NO", "CHAIN"});
  return is_commit ? set_result(statement, StatementKind::kCommit, "COMMIT")
                   : set_result(statement, StatementKind::kRollback, "ROLLBACK");
}

bool parse_transaction_control(TokenCursor& cursor, ParsedStatement& statement) {
  if (cursor.accept_token("BEGIN")) {
    cursor.accept_any({"DEFERRED", "IMMEDIATE", "EXCLUSIVE"});
    cursor.accept_any({"TRANSACTION", "WORK"});
    return set_result(statement, StatementKind::kBegin, "BEGIN", read_transaction_modes(cursor));
  }
  if (cursor.accept_sequence({"START", "TRANSACTION"})) {
    return set_result(statement, StatementKind::kBegin, "START TRANSACTION", read_transaction_modes(cursor));
  }
  if (cursor.accept_token("SAVEPOINT")) {
    return set_result(statement, StatementKind::kSavepoint, "SAVEPOINT",
                      NameDetails{cursor.read_folded_name()});
  }
  if (cursor.accept_token("RELEASE")) {
    cursor.accept_token("SAVEPOINT");
    return set_result(statement, StatementKind::kRelease, "RELEASE", NameDetails{cursor.read_folded_name()});
  }
  return parse_transaction_end(cursor, statement);
}

std::string read_setting_name(TokenCursor& cursor) {
  if (cursor.accept_sequence({"TIME", "ZONE"})) return "timezone";
  if (cursor.accept_sequence({"TRANSACTION", "ISOLATION", "LEVEL"})) return "transaction_isolation";
  if (cursor.accept_sequence({"SESSION", "AUTHORIZATION"})) return "session_authorization";
  if (cursor.peek_token(1).kind == TokenKind::kString && cursor.accept_token("SCHEMA")) return "search_path";
  if (cursor.accept_token("NAMES")) return "client_encoding";
  std::string name = cursor.read_folded_name();
  while (cursor.accept_token(".")) name += "." + cursor.read_folded_name();
  return to_lower(name);
}

std::string read_setting_item(TokenCursor& cursor) {
  if (cursor.peek_token().kind == TokenKind::kString) return cursor.read_string();
  if (cursor.peek_token().is("NULL")) cursor.throw_syntax_error();
  if (cursor.peek_token().is_identifier()) return cursor.read_folded_name();
  const bool is_negative = cursor.peek_token().is("-");
  cursor.accept_any({"-", "+"});
  if (cursor.peek_token().kind != TokenKind::kNumber) cursor.throw_syntax_error();
  return fmt::format("{}{}", is_negative ? "-" : "", cursor.read_token().text);
}

// Reads '-08:00' [HOUR TO MINUTE] after SET TIME ZONE INTERVAL, and returns the zone in POSIX's syntax.
std::string read_interval_time_zone(TokenCursor& cursor) {
  static const RE2 kOffset(R"(([-+]?)(\d{1,2})(?::([0-5]\d)(?::00)?| hours?))");
  const uint32_t token_index = cursor.get_index();
  std::string sign;
  int hour_count = 0;
  std::string minutes;
  if (!RE2::FullMatch(cursor.read_string(), kOffset, &sign, &hour_count, &minutes))
    cursor.throw_unsupported(token_index,
                             "a time zone interval that is not hours and minutes, as in '-08:00',");
  cursor.accept_sequence({"HOUR", "TO", "MINUTE"});
  const int offset_s = (hour_count * 60 + (minutes.empty() ? 0 : std::stoi(minutes))) * 60;
  return format_fixed_zone_name(sign == "-" ? -offset_s : offset_s);
}

bool parse_set(TokenCursor& cursor, ParsedStatement& statement) {
  if (cursor.accept_sequence({"SESSION", "CHARACTERISTICS", "AS", "TRANSACTION"})) {
    return set_result(statement, StatementKind::kSetSessionCharacteristics, "SET",
                      read_transaction_modes(cursor));
  }
  SettingDetails setting{.is_local = cursor.peek_token().is("LOCAL")};
  if (!cursor.peek_token(1).is("AUTHORIZATION")) cursor.accept_any({"LOCAL", "SESSION"});
  if (cursor.accept_token("TRANSACTION")) {
    return set_result(statement, StatementKind::kSetTransaction, "SET", read_transaction_modes(cursor));
  }
  const bool has_keyword_syntax =
      cursor.peek_token().is_any({"TIME", "NAMES", "ROLE", "SCHEMA", "SESSION"}) &&
      !cursor.peek_token(1).is_any({"=", "TO", "."});
  setting.name = read_setting_name(cursor);
  if (!has_keyword_syntax && !cursor.accept_any({"=", "TO"})) cursor.throw_syntax_error();
  if (has_keyword_syntax && setting.name == "timezone" && cursor.accept_token("INTERVAL")) {
    setting.value = read_interval_time_zone(cursor);
  } else if (!cursor.accept_token("DEFAULT") && !(has_keyword_syntax && cursor.accept_token("LOCAL"))) {
    const auto read_item = [&] {
      const bool keeps_quotes =
          setting.name == "search_path" && cursor.peek_token().kind == TokenKind::kQuotedIdentifier;
      return keeps_quotes ? format_identifier(unquote_token(cursor.read_token())) : read_setting_item(cursor);
    };
    setting.value = read_item();
    while (cursor.accept_token(",")) *setting.value += ", " + read_item();
  }
  return set_result(statement, StatementKind::kSet, "SET", std::move(setting));
}

std::optional<SessionFunctionDetails> read_session_function(TokenCursor& cursor) {
  if (!cursor.accept_token("SELECT")) return std::nullopt;
  cursor.accept_sequence({"pg_catalog", "."});
  const auto* function = std::ranges::find_if(kSessionFunctions, [&](const SessionFunction& candidate) {
    return cursor.peek_token().is(candidate.name);
  });
  if (function == kSessionFunctions.end() || !cursor.accept_sequence({function->name, "("}))
    return std::nullopt;
  SessionFunctionDetails call{.function = std::string(function->name)};
  while (!cursor.accept_token(")")) {
    if (!call.arguments.empty() && !cursor.accept_token(",")) return std::nullopt;
    std::optional<Operand> argument = read_operand(cursor);
    if (!argument) return std::nullopt;
    call.arguments.push_back(std::move(*argument));
  }
  call.column_name = cursor.accept_token("AS") ? cursor.read_folded_name() : call.function;
  const bool is_valid = cursor.is_at_end() && call.arguments.size() >= function->min_argument_count &&
                        call.arguments.size() <= function->max_argument_count;
  return is_valid ? std::optional(std::move(call)) : std::nullopt;
}

// Parses the operand of DEALLOCATE or CLOSE.
bool parse_name_or_all(TokenCursor& cursor, ParsedStatement& statement, StatementKind kind,
                       std::string verb) {
  if (cursor.accept_token("ALL")) return set_result(statement, kind, verb + " ALL", NameDetails{});
  return set_result(statement, kind, std::move(verb), NameDetails{cursor.read_folded_name()});
}

// In ACCESS SHARE mode, its NameDetails hold a query of each table. In any other mode it is a locking query.
bool parse_lock_statement(TokenCursor& cursor, ParsedStatement& statement) {
  const LockStatement lock = read_lock_statement(cursor);
  if (lock.mode) {
    statement.locking = Locking::kRows;
    return set_result(statement, StatementKind::kRead, std::string(kLockTableVerb));
  }
  std::string queries;
  for (const TokenRange range : lock.name_ranges)
    queries += fmt::format("SELECT 1 FROM {};", cursor.get_text(range));
  return set_result(statement, StatementKind::kLockTable, std::string(kLockTableVerb),
                    NameDetails{std::move(queries)});
}

bool parse_cleanup(TokenCursor& cursor, ParsedStatement& statement) {
  if (cursor.accept_token("DEALLOCATE")) {
    cursor.accept_token("PREPARE");
    return parse_name_or_all(cursor, statement, StatementKind::kDeallocate, "DEALLOCATE");
  }
  if (cursor.accept_token("CLOSE")) {
    return parse_name_or_all(cursor, statement, StatementKind::kClose, "CLOSE CURSOR");
  }
  if (cursor.accept_token("DISCARD")) {
    if (!cursor.peek_token().is_any({"ALL", "PLANS", "SEQUENCES", "TEMP", "TEMPORARY"})) {
      cursor.throw_syntax_error();
    }
    const std::string target = cursor.accept_token("TEMPORARY") ? "temp" : cursor.read_folded_name();
    return set_result(statement, StatementKind::kDiscard, "DISCARD " + to_upper(target), NameDetails{target});
  }
  if (!cursor.accept_token("UNLISTEN")) return false;
  if (!cursor.accept_token("*")) cursor.read_folded_name();
  return set_result(statement, StatementKind::kUnlisten, "UNLISTEN");
}

}  // namespace

bool parse_session_statement(TokenCursor& cursor, ParsedStatement& statement) {
  if (std::optional<SessionFunctionDetails> call = read_session_function(cursor)) {
    return set_result(statement, StatementKind::kSessionFunction, "SELECT", std::move(*call));
  }
  cursor.set_index(0);
  if (cursor.accept_token("SET")) return parse_set(cursor, statement);
  if (cursor.peek_token().is("LOCK")) return parse_lock_statement(cursor, statement);
  if (cursor.accept_token("RESET")) {
    return set_result(statement, StatementKind::kReset, "RESET", SettingDetails{read_setting_name(cursor)});
  }
  if (cursor.accept_token("SHOW")) {
    return set_result(statement, StatementKind::kShow, "SHOW", SettingDetails{read_setting_name(cursor)});
  }
  return parse_transaction_control(cursor, statement) || parse_cleanup(cursor, statement);
}

}  // namespace quorate::sql
