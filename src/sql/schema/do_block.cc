#include "sql/schema/do_block.h"

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/load_plan.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/schema_change.h"

namespace quorate::sql {
namespace {

constexpr int kMaxNestingDepth = 32;

[[noreturn]] void refuse_construct(const TokenCursor& cursor) {
  throw SqlException(Error{
      .sqlstate = sqlstate::kFeatureNotSupported,
      .message = fmt::format(R"(PL/pgSQL is not supported at or near "{:.40}")", cursor.peek_token().text),
      .hint = "DO takes only schema changes, writes, IF, PERFORM, RAISE, and EXCEPTION WHEN duplicate_object "
              "THEN NULL or "
              "the like."});
}

const char* read_condition_code(TokenCursor& cursor) {
  static const std::map<std::string, const char*> kCodes = {
      {"duplicate_object", sqlstate::kDuplicateObject}, {"duplicate_table", sqlstate::kDuplicateTable},
      {"duplicate_column", sqlstate::kDuplicateColumn}, {"duplicate_schema", sqlstate::kDuplicateSchema},
      {"undefined_object", sqlstate::kUndefinedObject}, {"undefined_table", sqlstate::kUndefinedTable},
      {"undefined_column", sqlstate::kUndefinedColumn}};
  const auto code = kCodes.find(to_lower(cursor.peek_token().text));
  if (code == kCodes.end()) refuse_construct(cursor);
  cursor.read_token();
  return code->second;
}

class BlockRunner {
 public:
  BlockRunner(TransactionContext& context, std::string_view body) : context_(context), cursor_(body) {}

  void run_block() {
    // The first pass only checks the syntax, and finds the handlers.
    if (!cursor_.accept_token("BEGIN")) refuse_construct(cursor_);
    read_statements(/*runs=*/false, 0);
    const std::set<std::string> ignored_codes = read_handlers();
    cursor_.expect_token("END");
    cursor_.accept_token(";");
    cursor_.expect_end();
    cursor_.set_index(1);
    const auto earlier_state = ignored_codes.empty() ? State() : read_state();
    try {
      read_statements(/*runs=*/true, 0);
    } catch (const SqlException& exception) {
      context_.schema.clear();
      // The transaction may have no journal, so the handler applies only if there is nothing to undo.
      if (!ignored_codes.contains(exception.get_error().sqlstate) || read_state() != earlier_state) throw;
    }
  }

 private:
  // The number of changed rows, and the text of the schema.
  using State = std::pair<int64_t, std::vector<Row>>;

  State read_state() const {
    return {sqlite3_total_changes64(context_.connection.get_handle()),
            context_.connection.run_query("SELECT sql FROM sqlite_schema")};
  }

  std::set<std::string> read_handlers() {
    std::set<std::string> codes;
    if (!cursor_.accept_token("EXCEPTION")) return codes;
    while (cursor_.accept_token("WHEN")) {
      do {
        codes.insert(read_condition_code(cursor_));
      } while (cursor_.accept_token("OR"));
      cursor_.expect_token("THEN");
      if (!cursor_.accept_token("NULL") && !accept_notice()) refuse_construct(cursor_);
      cursor_.expect_token(";");
    }
    return codes;
  }

  bool accept_notice() {
    if (!cursor_.peek_token().is("RAISE") ||
        !cursor_.peek_token(1).is_any({"DEBUG", "LOG", "INFO", "NOTICE", "WARNING"}))
      return false;
    skip_terms_until(cursor_, {";"});
    return true;
  }

  // Starts behind RAISE. Returns a query that fails with the message.
  std::string read_exception() {
    cursor_.accept_token("EXCEPTION");
    if (cursor_.peek_token().kind != TokenKind::kString) refuse_construct(cursor_);
    const std::string pattern = cursor_.read_string();
    std::string format;
    std::string arguments;
    for (size_t offset = 0; offset < pattern.size(); ++offset) {
      format += pattern[offset];
      if (pattern[offset] != '%') continue;
      if (pattern[offset + 1] == '%') {
        format += pattern[++offset];
        continue;
      }
      cursor_.expect_token(",");
      format += 's';
      arguments += fmt::format(", CASE WHEN ({0}) IS NULL THEN '<NULL>' ELSE concat({0}) END",
                               cursor_.get_text(skip_terms_until(cursor_, {",", ";", "USING"})));
    }
    if (!cursor_.peek_token().is(";")) refuse_construct(cursor_);
    return fmt::format("SELECT fail(format({}{}))", quote_literal(format), arguments);
  }

  void read_statements(bool runs, int depth) {
    while (!cursor_.peek_token().is_any({"END", "ELSE", "ELSIF", "EXCEPTION"})) {
      if (depth < kMaxNestingDepth && cursor_.accept_token("IF")) {
        read_branches(runs, depth + 1);
      } else if (cursor_.peek_token().is_any({"CREATE", "ALTER", "DROP", "COMMENT", "GRANT", "REVOKE",
                                              "INSERT", "UPDATE", "DELETE"})) {
        const std::string text(cursor_.get_text(skip_terms_until(cursor_, {";"})));
        if (runs) run_statement(text);
      } else if (cursor_.accept_token("PERFORM")) {
        // The search path has not been applied to the tables of such a query.
        const std::string_view items = cursor_.get_text(skip_terms_until(cursor_, {";", "FROM"}));
        if (!cursor_.peek_token().is(";")) refuse_construct(cursor_);
        if (runs) run_statement(fmt::format("SELECT {}", items));
      } else if (accept_notice()) {
        // Nothing is sent to the client.
      } else if (cursor_.accept_token("RAISE")) {
        const std::string query = read_exception();
        if (runs) run_statement(query);
      } else if (!cursor_.accept_token("NULL")) {
        refuse_construct(cursor_);
      }
      cursor_.expect_token(";");
    }
  }

  void read_branches(bool runs, int depth) {
    do {
      const std::string_view condition = cursor_.get_text(skip_terms_until(cursor_, {"THEN"}));
      cursor_.expect_token("THEN");
      const bool is_taken =
          runs &&
          StatementPlan(fmt::format("SELECT 1 WHERE {}", condition), {}).compile(context_).run({}, nullptr) !=
              0;
      read_statements(is_taken, depth);
      runs &= !is_taken;
    } while (cursor_.accept_token("ELSIF"));
    if (cursor_.accept_token("ELSE")) read_statements(runs, depth);
    cursor_.expect_token("END");
    cursor_.expect_token("IF");
  }

  void run_statement(const std::string& text) {
    StatementPlan plan(text, {});
    const ParsedStatement& parsed = plan.get_parsed();
    const auto* user = std::get_if<UserDetails>(&parsed.details);
    // Only a top-level statement has its password hashed.
    if (parsed.request_id || parsed.parameter_count != 0 || (user != nullptr && user->password))
      throw SqlException(sqlstate::kFeatureNotSupported,
                         "a request ID, a parameter or a password in DO is not supported");
    if (parsed.kind == StatementKind::kWrite && !context_.claimed_change_ids.empty() &&
        undo_released_changes(context_))
      clear_schema_caches();
    if (parsed.kind == StatementKind::kWrite || parsed.kind == StatementKind::kRead)
      return void(plan.compile(context_).run({}, nullptr));
    guard_locked_definitions(context_, [&] { change_schema(context_, plan, {}); });
    clear_schema_caches();
  }

  void clear_schema_caches() {
    context_.schema.clear();
    context_.rows.clear_layouts();
  }

  TransactionContext& context_;
  TokenCursor cursor_;
};

}  // namespace

void run_do_block(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("DO");
  cursor.accept_sequence({"LANGUAGE", "plpgsql"});
  const std::string body = cursor.read_string();
  cursor.accept_sequence({"LANGUAGE", "plpgsql"});
  cursor.expect_end();
  remove_error_position([&] { BlockRunner(context, body).run_block(); });
}

}  // namespace quorate::sql
