// Parses CALL, CREATE PROCEDURE and DROP PROCEDURE.

#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {
namespace {

// Starts the stored text of a procedure that has TypeNames::kPostgres. No statement starts with it.
constexpr std::string_view kPostgresTypesPrefix = "2:";

bool has_parameter(const ProcedureDetails& procedure, std::string_view name) {
  return std::ranges::any_of(procedure.parameters, [&](const ProcedureParameter& parameter) {
    return equals_ignoring_case(parameter.name, name);
  });
}

void read_parameters(TokenCursor& cursor, ProcedureDetails& procedure) {
  cursor.expect_token("(");
  while (!cursor.accept_token(")")) {
    if (!procedure.parameters.empty()) cursor.expect_token(",");
    cursor.accept_token("IN");
    const uint32_t name_index = cursor.get_index();
    std::string name = cursor.read_folded_name();
    if (has_parameter(procedure, name)) {
      cursor.throw_error(name_index, sqlstate::kDuplicateColumn,
                         fmt::format("parameter name {} is used more than once", quote_for_message(name)));
    }
    if (procedure.parameters.size() == limits::kMaxProcedureParameterCount) {
      cursor.throw_error(
          name_index, sqlstate::kProgramLimitExceeded,
          fmt::format("procedure exceeds the limit of {} parameters", limits::kMaxProcedureParameterCount));
    }
    const uint32_t type_index = cursor.get_index();
    DeclaredType type = cursor.read_type();
    // As in PostgreSQL, CHAR means CHAR(1) only in a column or a cast.
    if (type.type == Type::kChar && cursor.get_index() == type_index + 1) type.length = -1;
    procedure.parameters.push_back({std::move(name), type});
  }
}

void check_body_statement(std::string_view text, const ProcedureDetails& procedure) {
  TokenCursor cursor(text);
  ParsedStatement statement;
  if (!classify_data_statement(cursor, statement)) {
    cursor.throw_unsupported(0, quote_for_message(cursor.peek_token().text) + " in a procedure",
                             "A procedure holds SELECT, INSERT, UPDATE and DELETE statements.");
  }
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if ((token.kind == TokenKind::kParameter &&
         get_parameter_number(cursor, index) > procedure.parameters.size()) ||
        (token.kind == TokenKind::kNamedParameter && !has_parameter(procedure, token.text.substr(1)))) {
      cursor.throw_error(index, sqlstate::kUndefinedParameter,
                         fmt::format("procedure {} has no parameter {}", quote_for_message(procedure.name),
                                     quote_for_message(token.text)),
                         "Refer to a parameter as :name.");
    }
  }
}

void read_body(TokenCursor& cursor, ProcedureDetails& procedure) {
  cursor.accept_sequence({"LANGUAGE", "SQL"});
  cursor.expect_token("AS");
  const uint32_t body_index = cursor.get_index();
  const std::string body = cursor.read_string();
  cursor.accept_sequence({"LANGUAGE", "SQL"});
  try {
    for (const std::string_view text : split_statements(body)) {
      procedure.statements.emplace_back(text);
      check_body_statement(procedure.statements.back(), procedure);
    }
  } catch (const SqlException& exception) {
    cursor.throw_error(body_index, exception.get_error());
  }
}

}  // namespace

std::string format_stored_procedure(std::string_view text) {
  return std::string(kPostgresTypesPrefix).append(text);
}

ProcedureDetails parse_stored_procedure(std::string_view stored_text) {
  const bool has_prefix = consume_prefix(stored_text, kPostgresTypesPrefix);
  TokenCursor cursor(stored_text);
  cursor.set_type_names(has_prefix ? TypeNames::kPostgres : TypeNames::kSqlite);
  ParsedStatement statement;
  parse_procedure_statement(cursor, statement);
  return std::get<ProcedureDetails>(std::move(statement.details));
}

bool has_signature(const ProcedureDetails& procedure, std::string_view signature) {
  TokenCursor cursor(signature);
  cursor.set_type_names(procedure.type_names);
  std::vector<DeclaredType> types;
  cursor.expect_token("(");
  while (!cursor.accept_token(")")) {
    if (!types.empty()) cursor.expect_token(",");
    cursor.accept_token("IN");
    if (const Token& next = cursor.peek_token(1);
        next.is_identifier() && !next.is_any({"PRECISION", "VARYING", "WITH", "WITHOUT"}))
      cursor.read_folded_name();
    cursor.accept_token("IN");  // The mode may also follow the name.
    types.push_back(cursor.read_type());
  }
  const auto get_postgres_type = [](const DeclaredType& type) {
    return type.resolves_as_int4 ? Type::kInt4 : type.type;
  };
  return std::ranges::equal(
      types, procedure.parameters, {}, get_postgres_type,
      [&](const ProcedureParameter& parameter) { return get_postgres_type(parameter.type); });
}

bool parse_procedure_statement(TokenCursor& cursor, ParsedStatement& statement) {
  ProcedureDetails procedure{.type_names = cursor.get_type_names()};
  procedure.or_replace = cursor.accept_sequence({"CREATE", "OR", "REPLACE", "PROCEDURE"});
  if (procedure.or_replace || cursor.accept_sequence({"CREATE", "PROCEDURE"})) {
    statement.kind = StatementKind::kCreateProcedure;
    statement.verb = "CREATE PROCEDURE";
  } else if (cursor.accept_sequence({"DROP", "PROCEDURE"})) {
    statement.kind = StatementKind::kDropProcedure;
    statement.verb = "DROP PROCEDURE";
    procedure.if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  } else if (cursor.accept_token("CALL")) {
    statement.kind = StatementKind::kCall;
    statement.verb = "CALL";
  } else {
    return false;
  }
  if (cursor.peek_token(1).is(".") &&
      !Token{.text = unquote_token(cursor.peek_token())}.is_any({"public", "main"}))
    cursor.throw_unsupported(cursor.get_index(), "a procedure outside the schema public");
  procedure.name = to_lower(read_object_name(cursor));
  if (statement.kind == StatementKind::kCreateProcedure) {
    read_parameters(cursor, procedure);
    read_body(cursor, procedure);
  } else if (statement.kind == StatementKind::kCall || !cursor.is_at_end()) {
    const uint32_t begin = cursor.get_index();
    cursor.skip_parentheses();
    if (statement.kind != StatementKind::kCall)
      procedure.signature = cursor.get_text(cursor.get_range_from(begin));
  }
  statement.details = std::move(procedure);
  return true;
}

}  // namespace quorate::sql
