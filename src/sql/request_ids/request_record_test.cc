#include "sql/request_ids/request_record.h"

#include <gmock/gmock.h>

#include <random>
#include <regex>

#include "base/sqlstate.h"
#include "sql/record_overlay.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr const char* kInsert = "INSERT INTO t VALUES ($1, $2) RETURNING id WITH (request_id = $3)";

class RequestIdTest : public testing::Test, public TestDatabase {
 protected:
  RequestIdTest() {
    run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMPTZ)",
             "CREATE PROCEDURE put(id INTEGER) AS $$ INSERT INTO t (id) VALUES (:id) RETURNING id $$"});
  }

  static Statement make_call(int id, const std::string& request_id) {
    return {fmt::format("CALL put({}) WITH (request_id = '{}')", id, request_id)};
  }
};

TEST_F(RequestIdTest, ValueOfAnotherTypeIsAnotherArgument) {
  Statement statement{kInsert, {Type::kUnknown, Type::kTimestamp}, {"1", "2026-04-15 10:00:00", "a"}};
  statement.time_zone = "Asia/Tokyo";
  EXPECT_EQ(summarize_result(execute({user, {statement}}).result), "1");
  statement.parameter_types[1] = Type::kTimestampTz;
  EXPECT_EQ(summarize_result(execute({user, {statement}}).result), sqlstate::kRequestIdReused);
}

TEST_F(RequestIdTest, ResultsThatARetryCouldNotReadAreRefused) {
  RecordOverlay records;
  records.write_record(make_request_key(user, "a"), std::string(limits::kMaxResultBytes / 8 * 11, 'x'));
  EXPECT_THROW(records.write_record(
                   make_request_key(user, "b"),
                   std::string(limits::kMaxCommandInputBytes - limits::kMaxResultBytes / 8 * 11, 'x')),
               SqlException);
}

TEST_F(RequestIdTest, PriorityOfCopyIsNotCompared) {
  const auto copy_row = [&](const char* priority, const char* data) {
    const std::string text = fmt::format("COPY t (id) FROM STDIN (request_id 'a', priority '{}')", priority);
    return summarize_result(execute({user, {{.text = text, .copy_data = data}}}).result);
  };
  EXPECT_EQ(copy_row("low", "1\n"), "COPY 1");
  EXPECT_EQ(copy_row("high", "1\n"), "COPY 1");
  EXPECT_EQ(copy_row("low", "2\n"), sqlstate::kRequestIdReused);
}

TEST_F(RequestIdTest, ArgumentCannotBeThePriority) {
  EXPECT_EQ(run("INSERT INTO t (id) VALUES (length($1)) WITH (request_id = 'a', priority = $1)", {"low"}),
            sqlstate::kFeatureNotSupported);
}

TEST_F(RequestIdTest, RetryReturnsFirstResultInAnyWireFormat) {
  EXPECT_EQ(run(kInsert, {"1", "2026-04-15T10:00:00+02:00", "a"}), "1");
  EXPECT_EQ(run(kInsert, {"1", "2026-04-15T10:00:00+02:00", "a"}), "1");
  EXPECT_EQ(run(kInsert, {int64_t{1}, "2026-04-15 08:00:00", "a"}), "1");
  EXPECT_EQ(run(kInsert, {int64_t{1}, "2026-04-15 08:00:01", "a"}), sqlstate::kRequestIdReused);
  EXPECT_EQ(run("DELETE FROM t WITH (request_id = 'a')"), sqlstate::kRequestIdReused);
  EXPECT_EQ(read("SELECT count(*) FROM t"), "1");
}

TEST_F(RequestIdTest, CallComparesArgumentsByValueAndIgnoresPriority) {
  EXPECT_EQ(run("CALL put(1) WITH (request_id = 'a')"), "1");
  EXPECT_EQ(run("call PUT($2) WITH (request_id = $1, priority = $3)", {"a", "01", "low"}), "1");
  EXPECT_EQ(run("CALL put(2) WITH (request_id = 'a')"), sqlstate::kRequestIdReused);
}

TEST_F(RequestIdTest, RetrySurvivesDropOfProcedure) {
  run_all({"CALL put(1) WITH (request_id = 'a')", "DROP PROCEDURE put"});
  EXPECT_EQ(run("CALL put(1) WITH (request_id = 'a')"), "1");
}

TEST_F(RequestIdTest, IsScopedToUser) {
  run_all({"CREATE USER ann ROLE read_write", "CALL put(1) WITH (request_id = 'a')"});
  user = "ann";
  EXPECT_EQ(run("CALL put(2) WITH (request_id = 'a')"), "2");
}

TEST_F(RequestIdTest, SingleStatementRecordsOnlyFinalErrors) {
  run_all({"CALL put(1)", "CREATE TABLE child (id INTEGER REFERENCES t DEFERRABLE INITIALLY DEFERRED)"});
  const std::string orphan = "INSERT INTO child VALUES (7) WITH (request_id = 'deferred')";
  EXPECT_EQ(run("CALL put(1) WITH (request_id = 'a')"), sqlstate::kUniqueViolation);
  EXPECT_EQ(run(orphan), sqlstate::kForeignKeyViolation);
  run_all({"DELETE FROM t", "CALL put(7)"});
  EXPECT_EQ(run("CALL put(1) WITH (request_id = 'a')"), sqlstate::kUniqueViolation);
  EXPECT_EQ(run(orphan), sqlstate::kForeignKeyViolation);

  EXPECT_EQ(run("CALL put('x') WITH (request_id = 'b')"), sqlstate::kInvalidTextRepresentation);
  EXPECT_EQ(run("CALL put(2) WITH (request_id = 'b')"), "2");
}

TEST_F(RequestIdTest, BatchSkipsCommittedStatementsAndRecordsNoError) {
  EXPECT_EQ(summarize_result(execute({user, {make_call(1, "a"), make_call(2, "b")}}).result), "2");
  const CommandResult retry =
      execute({user, {make_call(2, "b"), make_call(3, "c"), make_call(3, "c")}}).result;
  ASSERT_FALSE(retry.error);
  EXPECT_EQ(format_rows(retry.statements[0]) + format_rows(retry.statements[2]), "23");

  EXPECT_THAT(execute({user, {make_call(4, "d"), make_call(1, "e")}}).records, testing::IsEmpty());
  EXPECT_THAT(execute({user, {make_call(1, "e")}, /*is_block=*/true}).records, testing::IsEmpty());
  EXPECT_EQ(read("SELECT id FROM t"), "1;2;3");
}

TEST_F(RequestIdTest, BlockIdCommitsOnce) {
  const Command block{user, {{"CALL put(1)"}}, /*is_block=*/true, "block"};
  EXPECT_NO_THROW(Block(*this).get_executor().check_request_id_local(user, "block"));
  EXPECT_EQ(summarize_result(execute(block).result), "1");
  EXPECT_EQ(summarize_result(execute(block).result), sqlstate::kRequestIdReused);
  EXPECT_THROW(Block(*this).get_executor().check_request_id_local(user, "block"), SqlException);
  EXPECT_EQ(run(make_call(1, "block").text), sqlstate::kRequestIdReused);
}

TEST_F(RequestIdTest, RefusesInvalidId) {
  const std::string call = "CALL put(1) WITH (request_id = $1)";
  EXPECT_EQ(run(call, {""}), sqlstate::kDataException);
  EXPECT_EQ(run(call, {Null()}), sqlstate::kNullValueNotAllowed);
  EXPECT_EQ(run(call, {std::string(129, 'x')}), sqlstate::kStringDataRightTruncation);
  EXPECT_EQ(run(call, {std::string(128, 'x')}), "1");
}

std::optional<int64_t> parse_time_ms(const std::string& request_id, const std::string& user = "admin") {
  return parse_request_time_ms(make_request_key(user, request_id));
}

TEST(RequestTime, OnlyAWholeVersion7UuidHasOne) {
  const std::string uuid = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";  // The example of RFC 9562.
  EXPECT_EQ(parse_time_ms(uuid), 1'645'557'742'000);
  EXPECT_EQ(parse_time_ms("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"), 1'645'557'742'000);
  EXPECT_EQ(parse_time_ms("017f22e2-79b0-4cc3-98c4-dc0c0c07398f"), std::nullopt);
  EXPECT_EQ(parse_time_ms("017f22e2-79b0-7cc3-c8c4-dc0c0c07398f"), std::nullopt);
  EXPECT_EQ(parse_time_ms("017f22e279b07cc398c4dc0c0c07398f"), std::nullopt);
  EXPECT_EQ(parse_time_ms("order-" + uuid), std::nullopt);
  EXPECT_EQ(parse_time_ms(uuid.substr(4), uuid.substr(0, 4)), std::nullopt);
}

TEST(RequestTime, AgreesWithARegularExpressionOnMutatedIds) {
  const std::regex pattern("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}",
                           std::regex::icase);
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string request_id = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
    const std::string replacement(random() % 3, static_cast<char>(random()));
    request_id.replace(random() % request_id.size(), 1, replacement);
    ASSERT_EQ(parse_time_ms(request_id).has_value(), std::regex_match(request_id, pattern)) << request_id;
  }
}

}  // namespace
}  // namespace quorate::sql
