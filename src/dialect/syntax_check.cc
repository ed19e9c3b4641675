#include "dialect/syntax_check.h"

#include "base/memory/memory_pool.h"
#include "base/memory/memory_shares.h"
#include "dialect/syntax/table_names.h"
#include "dialect/translator.h"

namespace quorate::sql {
namespace {

class EmptySchema final : public Schema {
 public:
  const Table* find_table(std::string_view /*name*/) override { return nullptr; }
  const ProcedureDetails* find_procedure(std::string_view /*name*/) override { return nullptr; }
  std::vector<SchemaObject> list_objects() override { return {}; }
  std::string make_sequence_name() override { return {}; }
};

}  // namespace

void check_syntax(std::string_view text) {
  static MemoryPool pool("syntax_check");
  const MemoryShares& shares = get_memory_shares();
  MemoryLease lease(pool, shares.max_working_bytes);
  std::optional<ParsedStatement> parsed;
  try {
    parsed = parse_statement(text, shares.max_token_count);
    const StatementKind kind = parsed->kind;
    if ((kind < StatementKind::kRead || kind > StatementKind::kCall) && kind != StatementKind::kCopyTo)
      return;
    // ALTER is parsed as it is executed, and the translator sees only generated statements.
    if (parsed->verb.starts_with("ALTER")) return;
    // So is the LIKE clause of a table.
    if (parsed->verb == "CREATE TABLE" && has_token(text, [](const Token& token, const Token& next) {
          return token.is_any({"(", ","}) && next.is("LIKE");
        }))
      return;
    if (!lease.try_grow(parsed->token_count * MemoryShares::kBytesPerToken))
      throw make_pool_exhausted_error();
    EmptySchema schema;
    translate_statement(text, *parsed, schema, {});
  } catch (const SqlException& exception) {
    const Error& error = exception.get_error();
    // The resolution of names has errors with this SQLSTATE too, and those may depend on the schema.
    const bool is_syntax_error =
        error.sqlstate == sqlstate::kSyntaxError && (!parsed || error.message.starts_with("syntax error"));
    if (is_syntax_error || error.sqlstate == sqlstate::kBusy) throw;
  }
}

}  // namespace quorate::sql
