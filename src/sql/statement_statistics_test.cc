#include "sql/statement_statistics.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <thread>

namespace quorate::sql {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::Field;

void time_command(const std::vector<std::string>& texts, Duration duration = {}) {
  std::vector<Statement> statements;
  statements.reserve(texts.size());
  for (const std::string& text : texts) statements.push_back({text});
  const StatementTimer timer(ExecutionKind::kWrite, statements);
  std::this_thread::sleep_for(duration);
}

// The statistics are global, and the entries of earlier tests could cause an eviction.
class StatementStatisticsTest : public testing::Test {
 protected:
  void SetUp() override { reset_statement_statistics(); }
};

std::vector<StatementStatistics> find_statistics(std::string_view name) {
  std::vector<StatementStatistics> statistics = collect_statement_statistics();
  std::erase_if(statistics, [&](const auto& row) { return row.text.find(name) == std::string::npos; });
  return statistics;
}

TEST_F(StatementStatisticsTest, GroupsStatementsThatDifferInLiteralsAcrossThreads) {
  time_command({"INSERT INTO grouped VALUES (1, 'a', x'00', $1) -- note"});
  count_statement_conflict(take_last_statement_alias().value());
  EXPECT_EQ(take_last_statement_alias(), std::nullopt);
  std::jthread([] {
    time_command({"INSERT  INTO grouped VALUES (2.5, $$b$$, x'ff', $1)",
                  "INSERT INTO grouped /* c */ VALUES (3, E'\\'', x'', $1)"});
  }).join();
  const std::vector<StatementStatistics> statistics = find_statistics("grouped");
  ASSERT_THAT(statistics,
              ElementsAre(Field(&StatementStatistics::text, "INSERT INTO grouped VALUES (?, ?, ?, $1)")));
  EXPECT_EQ(statistics[0].execution_count, 2);
  EXPECT_EQ(statistics[0].conflict_count, 1);
}

TEST_F(StatementStatisticsTest, NeverKeepsPartOfALiteralOrComment) {
  constexpr std::pair<const char*, const char*> kQuotes[] = {
      {"'", "'"}, {"E'\\'", "'"}, {"$tag$", "$tag$"}, {"/* /* */", "*/"}, {"--", "\n"}};
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::string text = "SELECT masked";
    for (auto count = random() % 300; count > 0; --count) {
      const auto& [opening, closing] = kQuotes[random() % std::size(kQuotes)];
      text += fmt::format(", {}{}{}", opening, std::string(1 + random() % 100, 'Z'), closing);
    }
    time_command({text.substr(0, random() % (text.size() + 1))});
    if (round % 50 != 0) continue;
    ASSERT_THAT(find_statistics("masked"),
                testing::Each(Field(&StatementStatistics::text, testing::Not(testing::HasSubstr("Z")))));
  }
}

TEST_F(StatementStatisticsTest, KeepsStatementsApartThatDifferOutsideLiterals) {
  for (const char* prefix :
       {"", "/* it's */", "-- it's\n", "\"it's\"", "[it's]", "$$it's$$,", "E'it\\'s', 1,"}) {
    for (const char* name : {"t1", "t2", "$1", "$2"})
      time_command({fmt::format("apart {} {}, 'x'", prefix, name)});
  }
  EXPECT_EQ(find_statistics("apart").size(), 5 * 4);  // The first three prefixes leave the same text.
}

TEST_F(StatementStatisticsTest, MarksTruncatedText) {
  time_command({"INSERT INTO truncated VALUES ('" + std::string(100'000, 'x') + "')"});
  EXPECT_THAT(find_statistics("truncated"),
              ElementsAre(Field(&StatementStatistics::text, EndsWith("VALUES (..."))));
}

TEST_F(StatementStatisticsTest, EvictionKeepsTheExpensiveStatement) {
  time_command({"DELETE FROM expensive"}, std::chrono::milliseconds(100));
  for (int number = 0; number < 10'000; ++number) time_command({fmt::format("DELETE FROM cheap_{}", number)});
  EXPECT_EQ(find_statistics("expensive").size(), 1);
  EXPECT_LE(find_statistics("cheap_").size(), 256);
}

}  // namespace
}  // namespace quorate::sql
