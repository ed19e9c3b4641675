#include "dialect/syntax/statement.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// Finds the semicolon that ends a statement. The body of a trigger or of BEGIN ATOMIC holds semicolons, and
// ends in "; END".
class TerminatorDetector {
 public:
  // Call with each token of one statement, in order.
  bool is_terminator(const Token& token) {
    if (token.kind == TokenKind::kEnd || (token.is(";") && !is_in_body_)) return true;
    if (token.is("TRIGGER") && previous_.is_any({"CREATE", "TEMP", "TEMPORARY"})) is_trigger_ = true;
    if (token.is("FUNCTION") && previous_.is_any({"CREATE", "REPLACE"})) is_function_ = true;
    if ((is_trigger_ && token.is("BEGIN")) || (is_function_ && token.is("ATOMIC") && previous_.is("BEGIN")))
      is_in_body_ = true;
    if (is_in_body_ && token.is("END") && previous_.is(";")) is_in_body_ = false;
    previous_ = token;
    return false;
  }

 private:
  Token previous_;
  bool is_trigger_ = false;
  bool is_function_ = false;
  bool is_in_body_ = false;
};

void remove_terminator(TokenCursor& cursor) {
  TerminatorDetector detector;
  uint32_t end = 0;
  while (!detector.is_terminator(cursor.get_token(end))) ++end;
  for (uint32_t index = end; index < cursor.get_token_count(); ++index) {
    if (!cursor.get_token(index).is(";")) {
      cursor.throw_error(index, sqlstate::kSyntaxError,
                         "cannot insert multiple commands into a prepared statement");
    }
  }
  cursor.truncate_tokens(end);
}

uint32_t count_parameters(const TokenCursor& cursor) {
  uint32_t parameter_count = 0;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).kind == TokenKind::kParameter) {
      parameter_count = std::max(parameter_count, get_parameter_number(cursor, index));
    }
  }
  return parameter_count;
}

bool may_read_settings(const TokenCursor& cursor) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    Token name = cursor.get_token(index);
    if (!name.is_identifier()) continue;
    if (name.kind == TokenKind::kQuotedIdentifier) name.text = name.text.substr(1, name.text.size() - 2);
    if (equals_ignoring_case(name.text.substr(0, 3), "pg_")
            ? to_lower(name.text).find("_advisory_") == std::string::npos
            : name.is_any({"information_schema", "current_setting", "current_database", "current_catalog",
                           "current_schemas", "current_schema", "set_config", "to_regclass", "to_regtype",
                           "has_table_privilege", "has_column_privilege", "has_sequence_privilege",
                           "regclass", "regtype", "format_type"}))
      return true;
  }
  return false;
}

bool is_storage_parameter(const Token& name) {
  return name.is_any({"fillfactor", "deduplicate_items", "parallel_workers", "toast", "toast_tuple_target",
                      "fastupdate", "gin_pending_list_limit", "pages_per_range", "autosummarize", "buffering",
                      "oids"}) ||
         to_lower(name.text).starts_with("autovacuum_");
}

// The index of the WITH of a trailing WITH (...), or 0.
uint32_t find_trailing_options(const TokenCursor& cursor) {
  uint32_t index = cursor.get_token_count() - 1;
  while (index > 0 && cursor.get_token(index).is(";")) --index;
  if (!cursor.get_token(index).is(")") || cursor.get_token(0).is("COPY")) return 0;
  for (size_t depth = 1; depth > 0 && index > 1;) {
    const Token& token = cursor.get_token(--index);
    if (token.is(")")) ++depth;
    if (token.is("(")) --depth;
  }
  if (cursor.get_token(0).is("CREATE") && is_storage_parameter(cursor.get_token(index + 1))) return 0;
  return index >= 2 && cursor.get_token(index - 1).is("WITH") ? index - 1 : 0;
}

// Likewise for a WITH (...) inside a write. pgJDBC appends a RETURNING clause to get generated keys.
uint32_t find_inner_options(const TokenCursor& cursor) {
  if (!cursor.get_token(0).is_any({"INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE", "WITH"})) return 0;
  int depth = 0;
  for (uint32_t index = 2; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.is(")")) --depth;
    if (token.is("(") && depth++ == 0 && begins_options_clause(cursor, index - 1)) return index - 1;
  }
  return 0;
}

// A retry may have another priority, so that parameter is not compared, and must mean nothing else.
void check_priority_parameter(const TokenCursor& cursor, const ParsedStatement& statement,
                              TokenRange options) {
  if (!statement.request_id || !statement.priority || statement.priority->parameter_number == 0) return;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if ((index < options.begin || index >= options.end) &&
        cursor.get_token(index).kind == TokenKind::kParameter &&
        get_parameter_number(cursor, index) == statement.priority->parameter_number) {
      cursor.throw_unsupported(index,
                               "another use of the priority's parameter in a statement with a request ID");
    }
  }
}

// Reads the WITH (name = value, ...) that starts at token `begin`.
void read_options_clause(TokenCursor& cursor, uint32_t begin, ParsedStatement& statement) {
  cursor.set_index(begin + 2);
  do {
    if (!read_command_option(cursor, statement)) {
      cursor.throw_error(cursor.get_index(), sqlstate::kSyntaxError, "unrecognized option in the WITH clause",
                         "The options are request_id and priority.");
    }
  } while (cursor.accept_token(","));
  cursor.expect_token(")");
  check_priority_parameter(cursor, statement, cursor.get_range_from(begin));
}

// Reads the options clause. Removes its tokens if it is trailing, and otherwise records its offset and size.
void extract_options_clause(TokenCursor& cursor, ParsedStatement& statement) {
  if (const uint32_t begin = find_trailing_options(cursor)) {
    read_options_clause(cursor, begin, statement);
    cursor.expect_end();
    cursor.truncate_tokens(begin);
  } else if (const uint32_t inner_begin = find_inner_options(cursor)) {
    read_options_clause(cursor, inner_begin, statement);
    if (!cursor.peek_token().is("RETURNING")) {
      cursor.throw_error(inner_begin, sqlstate::kSyntaxError,
                         "the WITH (...) clause must end the statement or precede RETURNING");
    }
    statement.inner_options_offset = cursor.get_offset(cursor.get_token(inner_begin));
    statement.inner_options_size = cursor.get_offset(cursor.peek_token()) - statement.inner_options_offset;
  }
  cursor.set_index(0);
}

bool calls_any(const TokenCursor& cursor, std::initializer_list<std::string_view> names) {
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    if (!cursor.get_token(index).is("(")) continue;
    Token name = cursor.get_token(index - 1);
    if (name.kind == TokenKind::kQuotedIdentifier) name.text = name.text.substr(1, name.text.size() - 2);
    if (name.is_any(names)) return true;
  }
  return false;
}

bool calls_writing_function(const TokenCursor& cursor) {
  return calls_any(cursor, {"enqueue", "enqueue_unique", "retry_job", "delete_job", "nextval", "setval"});
}

// `set_index` is that of the keyword SET.
void classify_assignments(const TokenCursor& cursor, uint32_t set_index, ParsedStatement& statement) {
  std::set<std::string> assigned_names;
  int depth = 0;
  bool is_in_condition = false;
  for (uint32_t index = set_index + 1; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    if (depth == 0 && token.is("RETURNING")) return;
    is_in_condition |= depth == 0 && token.is_any({"FROM", "WHERE"});
    if (!token.is_identifier() || cursor.get_token(index - 2).is("excluded")) continue;
    std::string name = to_lower(unquote_token(token));
    if (assigned_names.contains(name)) {
      (is_in_condition ? statement.tests_assigned_column : statement.reads_assigned_column) = true;
    } else if (depth == 0 && !is_in_condition && cursor.get_token(index + 1).is("=")) {
      assigned_names.insert(std::move(name));
    }
  }
}

bool starts_locking_clause(const TokenCursor& cursor, uint32_t index) {
  return cursor.get_token(index).is("FOR") &&
         cursor.get_token(index + 1).is_any({"UPDATE", "SHARE", "NO", "KEY"});
}

bool has_locking_clause(const TokenCursor& cursor) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (starts_locking_clause(cursor, index)) return true;
  }
  return false;
}

void classify_locking(const TokenCursor& cursor, ParsedStatement& statement) {
  bool changes_rows = false;
  bool has_wait_policy = false;
  uint32_t set_index = 0;
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    const Token& previous = cursor.get_token(index - 1);
    const Token& token = cursor.get_token(index);
    statement.reads_activity |= token.is_any(
        {"pg_stat_activity", "pg_locks", "pg_blocking_pids", "pg_cancel_backend", "pg_terminate_backend"});
    if (set_index == 0 && token.is("SET")) set_index = index;
    changes_rows |= set_index != 0 || previous.is("DELETE");
    statement.returns_changed_rows |= changes_rows && token.is("RETURNING");
    statement.has_returning |= token.is("RETURNING");
    statement.skips_conflicts |= previous.is("DO") && token.is("NOTHING");
    statement.updates_conflicts |=
        (previous.is("DO") && token.is("UPDATE")) || (index == 2 && previous.is("OR") && token.is("REPLACE"));
    statement.calls_nextval |= token.is("(") && previous.is("nextval");
    has_wait_policy |= statement.locking == Locking::kRows && token.is_any({"NOWAIT", "LOCKED"});
    if (starts_locking_clause(cursor, index - 1)) {
      statement.locking = Locking::kRows;
      statement.waits_for_update_lock |= token.is_any({"UPDATE", "NO"});
    } else if (token.is("(") && previous.is_identifier() &&
               to_lower(previous.text).find("_advisory_") != std::string::npos) {
      statement.locking = std::max(statement.locking, Locking::kAdvisory);
    }
  }
  statement.waits_for_update_lock &= !has_wait_policy;
  if (set_index != 0) classify_assignments(cursor, set_index, statement);
}

// Returns whether the clause has a write.
bool skip_with_clause(TokenCursor& cursor) {
  if (!cursor.accept_token("WITH")) return false;
  bool has_write = false;
  cursor.accept_token("RECURSIVE");
  do {
    cursor.read_name();
    if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    cursor.expect_token("AS");
    cursor.accept_token("NOT");
    cursor.accept_token("MATERIALIZED");
    has_write |= cursor.peek_token(1).is_any({"INSERT", "UPDATE", "DELETE", "MERGE"});
    cursor.skip_parentheses();
    if (cursor.peek_token().is_any({"SEARCH", "CYCLE"}))
      cursor.throw_unsupported(cursor.get_index(), "SEARCH or CYCLE in a WITH clause");
  } while (cursor.accept_token(","));
  return has_write;
}

bool classify_explain(TokenCursor& cursor, ParsedStatement& statement) {
  if (!cursor.accept_token("EXPLAIN")) return false;
  if (cursor.peek_token().is_any({"ANALYZE", "VERBOSE"}) ||
      (cursor.peek_token().is("(") &&
       !cursor.peek_token(1).is_any({"SELECT", "WITH", "VALUES", "TABLE", "("})))
    cursor.throw_unsupported(1, "an option of EXPLAIN", "Use EXPLAIN QUERY PLAN.");
  cursor.accept_sequence({"QUERY", "PLAN"});
  if (!classify_data_statement(cursor, statement)) cursor.throw_syntax_error();
  statement.kind = StatementKind::kRead;
  statement.locking = Locking::kNone;
  statement.verb = "EXPLAIN";
  return true;
}

// Reads CREATE, ALTER or DROP and the kind of the object, and returns them as a verb.
std::string read_definition_verb(TokenCursor& cursor, ParsedStatement& statement) {
  const Token& action = cursor.read_token();
  const bool replaces = action.is("CREATE") && cursor.accept_sequence({"OR", "REPLACE"});
  if (action.is("CREATE")) {
    cursor.accept_any({"GLOBAL", "LOCAL", "UNLOGGED"});
    statement.creates_temporary_object = cursor.accept_any({"TEMP", "TEMPORARY"});
  }
  cursor.accept_any({"UNIQUE", "VIRTUAL"});
  if (cursor.peek_token().kind != TokenKind::kWord) cursor.throw_syntax_error();
  if (!replaces && !statement.creates_temporary_object && cursor.accept_sequence({"MATERIALIZED", "VIEW"}))
    return to_upper(action.text) + " MATERIALIZED VIEW";
  const Token& object = cursor.read_token();
  if (replaces && !object.is_any({"VIEW", "FUNCTION"}))
    cursor.throw_unsupported(1, "CREATE OR REPLACE " + to_upper(object.text));
  std::string verb = to_upper(fmt::format("{} {}", action.text, object.text));
  if (!object.is_any({"TABLE", "INDEX", "VIEW", "SEQUENCE", "SCHEMA", "TYPE", "DOMAIN", "FUNCTION"}) &&
      (action.is("ALTER") ? !object.is("PROCEDURE") : !object.is_any({"TRIGGER", "EXTENSION", "DATABASE"})))
    cursor.throw_unsupported(0, verb);
  statement.creates_temporary_object |=
      cursor.peek_token().is("pg_temp") && action.is("CREATE") && cursor.peek_token(1).is(".");
  if (statement.creates_temporary_object && !object.is_any({"TABLE", "VIEW", "SEQUENCE"}))
    cursor.throw_unsupported(1, "a temporary object of this kind");
  return verb;
}

// A TRUNCATE of only one table is an ordinary write.
bool is_extended_truncation(const TokenCursor& cursor) {
  for (uint32_t index = 2; cursor.get_token(0).is("TRUNCATE") && index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is_any({",", "RESTART", "CASCADE"})) return true;
  }
  return false;
}

bool classify_definition(TokenCursor& cursor, ParsedStatement& statement) {
  const Token& first = cursor.peek_token();
  if (cursor.accept_sequence({"ALTER", "DEFAULT", "PRIVILEGES"})) {
    statement.verb = "ALTER DEFAULT PRIVILEGES";
  } else if (first.is_any({"CREATE", "DROP", "ALTER"})) {
    statement.verb = read_definition_verb(cursor, statement);
    statement.reads_settings |= statement.verb.ends_with(" DATABASE");
    if (statement.verb == "CREATE FUNCTION") statement.parameter_count = 0;  // Its $n are the function's own.
    if (statement.verb == "CREATE TABLE" && has_locking_clause(cursor)) statement.locking = Locking::kRows;
  } else if (first.is_any({"REINDEX", "ANALYZE", "VACUUM", "COMMENT", "GRANT", "REVOKE", "DO"})) {
    statement.verb = to_upper(first.text);
    statement.reads_settings |= first.is("DO");
  } else if (first.is("REFRESH")) {
    statement.verb = "REFRESH MATERIALIZED VIEW";
  } else if (first.is("SET") && cursor.peek_token(1).is("CONSTRAINTS")) {
    statement.verb = "SET CONSTRAINTS";
  } else if (is_extended_truncation(cursor)) {
    statement.verb = "TRUNCATE TABLE";
  } else {
    return false;
  }
  statement.kind = StatementKind::kDdl;
  cursor.set_index(cursor.get_token_count());
  return true;
}

[[noreturn]] void refuse_statement(const TokenCursor& cursor) {
  const Token& first = cursor.peek_token();
  if (first.is_any({"PRAGMA", "ATTACH", "DETACH", "LISTEN", "NOTIFY"})) {
    cursor.throw_unsupported(0, to_upper(first.text));
  }
  cursor.throw_syntax_error();
}

// Whether the token at `index` is in the select list of a SELECT without FROM, which is the statement or a
// common table that its main query reads.
bool is_in_unconditional_list(TokenCursor& cursor, uint32_t index) {
  uint32_t select_index = index;
  for (int depth = 0; select_index > 0 && (depth != 0 || !cursor.get_token(select_index).is("SELECT"));
       --select_index) {
    depth += cursor.get_token(select_index).is(")") ? 1 : cursor.get_token(select_index).is("(") ? -1 : 0;
    if (depth < 0) return false;
  }
  cursor.set_index(select_index + 1);
  skip_terms_until(cursor, {"FROM", "WHERE", "GROUP", "HAVING", "UNION", "EXCEPT", "INTERSECT", "LIMIT",
                            "OFFSET", "FETCH"});
  if (select_index == 0) return cursor.is_at_end();
  if (select_index != 4 || !cursor.get_token(0).is("WITH") || !cursor.accept_sequence({")", "SELECT"}))
    return false;
  skip_terms_until(cursor, {"FROM"});
  return cursor.accept_sequence({"FROM", cursor.get_token(1).text}) && cursor.is_at_end();
}

std::vector<SessionFunctionDetails> list_setting_changes(TokenCursor& cursor) {
  std::vector<SessionFunctionDetails> calls;
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    // It would see a change that PostgreSQL makes only after it.
    if (cursor.get_token(index).is("current_setting") && calls.empty()) return {};
    if (!cursor.get_token(index).is("set_config")) continue;
    const uint32_t begin = cursor.get_token(index - 1).is(".") ? index - 2 : index;
    SessionFunctionDetails& call = calls.emplace_back("set_config");
    cursor.set_index(index + 1);
    for (const char* separator : {"(", ",", ","}) {
      std::optional<Operand> argument = cursor.accept_token(separator) ? read_operand(cursor) : std::nullopt;
      if (!argument) return {};
      call.arguments.push_back(std::move(*argument));
    }
    if (!cursor.get_token(begin - 1).is_any({"SELECT", ","}) || !cursor.accept_token(")") ||
        !is_in_unconditional_list(cursor, begin))
      return {};
  }
  return calls;
}

bool accepts_options(StatementKind kind) {
  return kind >= StatementKind::kWrite && kind <= StatementKind::kCopyFrom;
}

}  // namespace

bool classify_data_statement(TokenCursor& cursor, ParsedStatement& statement) {
  const bool has_common_write = skip_with_clause(cursor);
  const Token& first = cursor.peek_token();
  if (first.is_any({"SELECT", "VALUES", "TABLE", "("})) {
    statement.kind =
        has_common_write || calls_writing_function(cursor) ? StatementKind::kWrite : StatementKind::kRead;
    statement.verb = "SELECT";
  } else if (first.is_any({"INSERT", "REPLACE", "UPDATE", "DELETE", "MERGE", "TRUNCATE"})) {
    statement.kind = StatementKind::kWrite;
    statement.verb = first.is("REPLACE")    ? "INSERT"
                     : first.is("TRUNCATE") ? "TRUNCATE TABLE"
                                            : to_upper(first.text);
  } else {
    if (cursor.get_index() > 0) cursor.throw_syntax_error();
    return false;
  }
  classify_locking(cursor, statement);
  cursor.set_index(cursor.get_token_count());
  return true;
}

std::optional<Operand> read_operand(TokenCursor& cursor) {
  // As pgJDBC writes a parameter in a simple query, and EXECUTE an argument.
  size_t depth = 0;
  while (cursor.accept_token("(")) ++depth;
  const Token& token = cursor.peek_token();
  Operand operand;
  int64_t integer = 0;
  if (token.kind == TokenKind::kParameter) {
    operand.parameter_number = get_parameter_number(cursor, cursor.get_index());
  } else if (token.kind == TokenKind::kString) {
    operand.literal = unquote_token(token);
  } else if (token.kind == TokenKind::kNumber && parse_number(token.text, integer)) {
    operand.literal = integer;
  } else if (token.is_any({"TRUE", "FALSE"})) {
    operand.literal = int64_t{token.is("TRUE")};
  } else if (!token.is("NULL")) {
    return std::nullopt;
  }
  cursor.read_token();
  for (;; --depth) {
    if (cursor.accept_token("::")) convert_value(operand.literal, cursor.read_type());
    if (depth == 0) return operand;
    if (!cursor.accept_token(")")) return std::nullopt;
  }
}

bool read_command_option(TokenCursor& cursor, ParsedStatement& statement) {
  if (!cursor.peek_token().is_any({"request_id", "priority"})) return false;
  std::optional<Operand>& option =
      cursor.read_token().is("priority") ? statement.priority : statement.request_id;
  if (option) cursor.throw_error(cursor.get_index() - 1, sqlstate::kSyntaxError, "option is given twice");
  cursor.accept_token("=");
  option = read_operand(cursor);
  if (!option) cursor.throw_syntax_error();
  convert_value(option->literal, Type::kText);
  return true;
}

bool begins_options_clause(const TokenCursor& cursor, uint32_t index) {
  return cursor.get_token(index).is("WITH") && cursor.get_token(index + 1).is("(") &&
         cursor.get_token(index + 2).is_any({"request_id", "priority"});
}

std::optional<uint32_t> find_final_options_clause(const TokenCursor& cursor) {
  const uint32_t begin = cursor.get_token_count() == 0 ? 0 : find_trailing_options(cursor);
  return begin != 0 && begins_options_clause(cursor, begin) ? std::optional(begin) : std::nullopt;
}

std::string read_object_name(TokenCursor& cursor) {
  std::string name = cursor.read_name();
  if (!cursor.accept_token(".")) return name;
  return Token{.text = name}.is_any({"public", "main"}) ? cursor.read_name()
                                                        : name + "." + cursor.read_name();
}

TokenRange skip_storage_parameters(TokenCursor& cursor) {
  const uint32_t begin = cursor.get_index();
  if (cursor.accept_sequence({"WITHOUT", "OIDS"}) || !cursor.accept_sequence({"WITH", "("}))
    return cursor.get_range_from(begin);
  do {
    if (!is_storage_parameter(cursor.peek_token())) cursor.throw_syntax_error();
    if (cursor.peek_token().is("oids") && !cursor.peek_token(2).is_any({"false", "'false'", "off"}))
      cursor.throw_unsupported(cursor.get_index(), "a table WITH OIDS");
    while (!cursor.peek_token().is_any({",", ")"})) cursor.read_token();
  } while (cursor.accept_token(","));
  cursor.expect_token(")");
  return cursor.get_range_from(begin);
}

std::vector<std::string_view> split_statements(std::string_view text, size_t max_count) {
  check_utf8(text);
  std::vector<std::string_view> statements;
  Tokenizer tokenizer(text);
  for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd; token = tokenizer.read_token()) {
    const char* begin = token.text.begin();
    const char* end = begin;
    for (TerminatorDetector detector; !detector.is_terminator(token); token = tokenizer.read_token()) {
      end = token.text.end();
    }
    if (end != begin) statements.emplace_back(begin, end);
    if (statements.size() == max_count) break;
  }
  return statements;
}

ParsedStatement parse_statement(std::string_view text, size_t max_token_count) {
  check_utf8(text);
  TokenCursor cursor(text, max_token_count);
  remove_terminator(cursor);
  ParsedStatement statement;
  if (cursor.is_at_end()) return statement;
  statement.token_count = cursor.get_token_count();
  if (parse_prepare_statement(cursor, statement)) return statement;
  statement.parameter_count = count_parameters(cursor);
  extract_options_clause(cursor, statement);
  statement.body_size = cursor.get_token(cursor.get_token_count() - 1).text.end() - text.begin();
  statement.reads_drawn_values = calls_any(cursor, {"currval", "lastval"});
  statement.reads_settings = statement.reads_drawn_values || may_read_settings(cursor);
  if (!parse_procedure_statement(cursor, statement) && !parse_user_statement(cursor, statement) &&
      !classify_definition(cursor, statement) && !parse_session_statement(cursor, statement) &&
      !classify_data_statement(cursor, statement) && !parse_copy_statement(cursor, statement) &&
      !classify_explain(cursor, statement) && !parse_cursor_statement(cursor, statement)) {
    refuse_statement(cursor);
  }
  cursor.expect_end();
  if (statement.reads_settings && statement.kind == StatementKind::kRead)
    statement.setting_changes = list_setting_changes(cursor);
  if ((statement.request_id || statement.priority) && !accepts_options(statement.kind)) {
    throw SqlException(sqlstate::kSyntaxError, "request_id and priority apply only to statements that write");
  }
  return statement;
}

std::string_view get_statement_body(std::string_view text, const ParsedStatement& parsed, std::string& buffer,
                                    bool keeps_offsets) {
  text = text.substr(0, parsed.body_size);
  const size_t size = parsed.inner_options_size;
  if (size == 0) return text;
  return buffer.assign(text).replace(parsed.inner_options_offset, size, keeps_offsets ? size : 0, ' ');
}

std::string format_command_tag(std::string_view verb, uint64_t row_count) {
  if (verb == "INSERT") return fmt::format("INSERT 0 {}", row_count);
  const bool has_count = verb == "SELECT" || verb == "UPDATE" || verb == "DELETE" || verb == "MERGE" ||
                         verb == "COPY" || verb == "FETCH" || verb == "MOVE";
  return has_count ? fmt::format("{} {}", verb, row_count) : std::string(verb);
}

std::string quote_identifier(std::string_view name) {
  return "\"" + boost::replace_all_copy(std::string(name), "\"", "\"\"") + "\"";
}

std::string quote_identifiers(const std::vector<std::string>& names) {
  std::string list;
  for (const std::string& name : names) list += (list.empty() ? "" : ", ") + quote_identifier(name);
  return list;
}

std::string quote_literal(std::string_view text) {
  return "'" + boost::replace_all_copy(std::string(text), "'", "''") + "'";
}

}  // namespace quorate::sql
