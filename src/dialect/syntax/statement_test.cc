#include "dialect/syntax/statement.h"

#include <gmock/gmock.h>

#include "base/limits.h"
#include "dialect/test_support.h"

namespace quorate::sql {
namespace {

using enum StatementKind;
using testing::ElementsAre;

template <typename Details>
Details parse_details(std::string_view text) {
  return std::get<Details>(parse_statement(text).details);
}

TEST(StatementTest, SplitsOnlyAtTerminators) {
  EXPECT_THAT(
      split_statements("SELECT ';', \";\", [;], E'\\';' -- ;\n;; SELECT $a$;$$;$a$ /* ; /* ; */ ; */"),
      ElementsAre("SELECT ';', \";\", [;], E'\\';'", "SELECT $a$;$$;$a$"));
  const std::string trigger =
      "CREATE TRIGGER g INSERT ON t BEGIN SELECT CASE WHEN 1 THEN 2 END; SELECT 3; END";
  const std::string text = "BEGIN; " + trigger + "; END";
  EXPECT_THAT(split_statements(text), ElementsAre("BEGIN", trigger, "END"));
  EXPECT_THAT(split_statements("-- ping"), ElementsAre());
}

TEST(StatementTest, ClassifiesStatements) {
  const std::initializer_list<std::tuple<const char*, StatementKind, const char*>> cases = {
      {" ; ", kEmpty, ""},
      {"values (1);", kRead, "SELECT"},
      {"SELECT 'enqueue(1)', job_state(1)", kRead, "SELECT"},
      {"SELECT \"Enqueue\" ('p')", kWrite, "SELECT"},
      {"WITH a(x) AS (SELECT 1), b AS NOT MATERIALIZED (SELECT 2) DELETE FROM t", kWrite, "DELETE"},
      {"REPLACE INTO t VALUES (1) RETURNING *", kWrite, "INSERT"},
      {"EXPLAIN QUERY PLAN UPDATE t SET a = 1", kRead, "EXPLAIN"},
      {"create unique index i on t (a)", kDdl, "CREATE INDEX"},
      {"CALL p()", kCall, "CALL"},
      {"START TRANSACTION", kBegin, "START TRANSACTION"},
      {"END WORK", kCommit, "COMMIT"},
      {"ABORT", kRollback, "ROLLBACK"},
      {"ROLLBACK TO SAVEPOINT \"_pg3_2\"", kRollbackTo, "ROLLBACK"},
      {"SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY", kSetSessionCharacteristics, "SET"},
      {"SELECT pg_advisory_unlock_all()", kSessionFunction, "SELECT"},
      {"DEALLOCATE ALL", kDeallocate, "DEALLOCATE ALL"},
      {"CLOSE ALL", kClose, "CLOSE CURSOR ALL"},
      {"DISCARD ALL", kDiscard, "DISCARD ALL"},
      {"UNLISTEN *", kUnlisten, "UNLISTEN"},
  };
  for (const auto& [text, kind, verb] : cases) {
    const ParsedStatement parsed = parse_statement(text);
    EXPECT_EQ(parsed.kind, kind) << text;
    EXPECT_EQ(parsed.verb, verb) << text;
  }
}

TEST(StatementTest, RefusesWithSqlstate) {
  const std::initializer_list<std::pair<const char*, const char*>> cases = {
      {"PRAGMA foreign_keys = 0", "0A000"},
      {"ATTACH 'f' AS d", "0A000"},
      {"ALTER TRIGGER t", "0A000"},
      {"CREATE TEMP TRIGGER t", "0A000"},
      {"COPY t FROM 'file'", "0A000"},
      {"COPY (SELECT enqueue('p')) TO STDOUT", "0A000"},
      {"COPY t TO STDOUT (FORMAT binary, HEADER)", "0A000"},
      {"CREATE PROCEDURE p() AS $$ COMMIT $$", "0A000"},
      {"CREATE PROCEDURE p(a INTEGER) AS $$ SELECT :b $$", "42P02"},
      {"CREATE PROCEDURE p(a INTEGER) AS $$ SELECT $2 $$", "42P02"},
      {"SELECT $65536", "42P02"},
      {"SELECT 1; SELECT 2", "42601"},
      {"SELECT 'open", "42601"},
      {"SELECT !", "42601"},
      {"SELECT 1 WITH (request_id = 'a')", "42601"},
      {"CALL p() WITH (request = 'a')", "42601"},
      {"SELECT '\xff'", "22021"},
  };
  for (const auto& [text, sqlstate] : cases) {
    EXPECT_EQ(catch_error([input = text] { parse_statement(input); }).sqlstate, sqlstate) << text;
  }
}

TEST(StatementTest, ReadsOptionsClause) {
  const std::string_view text = "CALL p($1, $2) WITH (request_id = $3::text, priority = 'low');";
  const ParsedStatement parsed = parse_statement(text);
  EXPECT_EQ(text.substr(0, parsed.body_size), "CALL p($1, $2)");
  EXPECT_EQ(parsed.parameter_count, 3);
  EXPECT_EQ(parsed.request_id->parameter_number, 3);
  EXPECT_EQ(parsed.priority->literal, Value("low"));
}

TEST(StatementTest, ReadsProcedure) {
  const auto procedure = parse_details<ProcedureDetails>(
      "CREATE OR REPLACE PROCEDURE Add(a NUMERIC(5, 2), b timestamp with time zone) AS $$ SELECT :A; SELECT "
      ":b; $$");
  EXPECT_EQ(procedure.name, "add");
  EXPECT_TRUE(procedure.or_replace);
  EXPECT_EQ(procedure.parameters[0].type, (DeclaredType{Type::kNumeric, 5, 2}));
  EXPECT_EQ(procedure.parameters[1].type.type, Type::kTimestampTz);
  EXPECT_THAT(procedure.statements, ElementsAre("SELECT :A", "SELECT :b"));
}

TEST(StatementTest, ReplacesPasswordAndKeepsItOutOfErrors) {
  const std::string text =
      replace_password("CREATE USER Ann WITH PASSWORD $$se'cret$$ ROLE read_only", "v'1");
  const auto user = parse_details<UserDetails>(text);
  EXPECT_EQ(user.name, "ann");
  EXPECT_EQ(user.password, "v'1");
  EXPECT_EQ(user.role, Role::kReadOnly);
  EXPECT_THAT(catch_error([] { parse_statement("ALTER USER ann PASSWORD secret"); }).message,
              testing::AllOf(testing::HasSubstr("syntax"), testing::Not(testing::HasSubstr("secret"))));
}

TEST(StatementTest, ReadsSettingsAndModes) {
  const auto setting = parse_details<SettingDetails>("SET LOCAL Quorate.Request_ID TO 'A', -1");
  EXPECT_EQ(setting.name, "quorate.request_id");
  EXPECT_EQ(setting.value, "A, -1");
  EXPECT_TRUE(setting.is_local);
  EXPECT_EQ(parse_details<SettingDetails>("SHOW TRANSACTION ISOLATION LEVEL").name, "transaction_isolation");
  const auto modes = parse_details<TransactionDetails>("BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY");
  EXPECT_EQ(modes.is_read_only, true);
  EXPECT_EQ(parse_details<SessionFunctionDetails>("SELECT set_config('a', $1, true)").arguments.size(), 3);
}

TEST(StatementTest, ReadsBothSyntaxesOfCopyOptions) {
  for (const char* text :
       {"COPY t (a, b) FROM STDIN WITH CSV HEADER DELIMITER AS ';' WITH (request_id = 'r')",
        "COPY public.t (a, b) FROM STDIN (request_id 'r', DELIMITER ';', FORMAT csv, HEADER true)"}) {
    const auto copy = parse_details<CopyDetails>(text);
    EXPECT_THAT(copy.columns, ElementsAre("a", "b"));
    EXPECT_TRUE(copy.options.is_csv);
    EXPECT_EQ(copy.options.header, CopyHeader::kPresent);
    EXPECT_EQ(copy.options.delimiter, ';');
    EXPECT_EQ(parse_statement(text).request_id->literal, Value("r"));
  }
}

TEST(StatementTest, RefusesTooManyTokens) {
  const std::string text = "SELECT " + std::string(limits::kMaxStatementTokens, ',');
  EXPECT_EQ(catch_error([&] { parse_statement(text); }).sqlstate, "54000");
}

}  // namespace
}  // namespace quorate::sql
