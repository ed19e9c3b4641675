#include "sql/earlier_digests.h"

#include "dialect/syntax/table_names.h"
#include "sql/hasher.h"
#include "sql/schema/schema_change.h"

namespace quorate::sql {
namespace {

// Every SQLSTATE that a log entry of payload version 3 can have.
constexpr std::string_view kSqlstates[] = {
    "0A000", "21000", "22000", "22001", "22003", "22004", "22007", "22008", "22009", "2200H", "22011",
    "22012", "22013", "22014", "22016", "2201B", "2201E", "2201F", "2201W", "2201X", "22021", "22023",
    "22025", "22P02", "22P03", "22P04", "22P05", "23000", "23001", "23502", "23503", "23505", "23514",
    "25001", "25006", "25P01", "25P02", "25P03", "2BP01", "3B001", "3D000", "40001", "40003", "42000",
    "42501", "42601", "42701", "42702", "42703", "42704", "42710", "42712", "42723", "42725", "42803",
    "42804", "42809", "42830", "42846", "42883", "428C9", "42P01", "42P02", "42P03", "42P05", "42P07",
    "42P08", "42P10", "42P16", "42P17", "42P18", "42P19", "42P20", "54000", "55000", "55P02", "P0001",
    "XX000", "XX001", "XX002", "28000"};

bool is_definition(const Statement& statement) {
  const StatementPlan plan(statement.text, statement.parameter_types);
  using enum StatementKind;
  const ParsedStatement& parsed = plan.get_parsed();
  if (std::ranges::count(std::array{kRead, kWrite, kCall, kCopyFrom, kCopyTo}, parsed.kind) != 0)
    return false;
  // The existing rows take the default of an added column.
  const auto is_default = [](const Token& token, const Token&) { return token.is("DEFAULT"); };
  return !is_create_table_as(plan) &&
         (parsed.verb != "ALTER TABLE" || !has_token(statement.text, is_default));
}

}  // namespace

bool has_only_definitions(const Command& command) {
  try {
    return std::ranges::all_of(command.statements, is_definition);
  } catch (const SqlException&) {
    return false;  // A block can recover from a syntax error.
  }
}

std::vector<Digest> list_failure_digests(const CommandResult& result) {
  std::vector<Digest> digests;
  Hasher results;
  for (size_t count = 0; count <= result.statements.size(); ++count) {
    if (count > 0) results.add_result(result.statements[count - 1]);
    for (const std::string_view sqlstate : kSqlstates) {
      Hasher failure = results;
      failure.add_values(std::optional(sqlstate));
      digests.push_back(failure.take_digest());
    }
  }
  return digests;
}

}  // namespace quorate::sql
