#include "sql/direct/seek_template.h"

#include <gmock/gmock.h>

#include <random>

#include "sql/direct/descent_group.h"
#include "sql/statement_seeks.h"
#include "testing/test_database.h"

namespace quorate::sql::direct {
namespace {

using testing::UnorderedElementsAre;

// Each is the parameter numbers or literals of a key, with "w" for a write and "r" for a range.
std::vector<std::string> describe_seeks(const std::vector<SeekTemplate>& seeks) {
  std::vector<std::string> texts;
  for (const SeekTemplate& seek : seeks) {
    std::string& text = texts.emplace_back();
    for (const auto& [operand, type] : seek.key) {
      text += operand.parameter_number != 0
                  ? fmt::format("${} ", operand.parameter_number)
                  : format_rows({.columns = {{}}, .values = {operand.literal}}) + " ";
    }
    text += std::string(seek.is_write, 'w') + std::string(seek.is_range, 'r');
  }
  return texts;
}

TEST(SeekTemplateTest, FollowsParametersIntoKeys) {
  TestDatabase database;
  create_ledger(database);
  TestDatabase::Block block(database);
  const auto describe = [&](const std::string& text) {
    return describe_seeks(block.get_executor().list_seeks_local({text}));
  };
  EXPECT_THAT(describe("CALL add_receipt($2, $1, $3, $4, 'food', $5, $6)"),
              UnorderedElementsAre("$2 $1 w", "$2 food $5 $1 w", "$2 w"));
  EXPECT_THAT(describe("SELECT * FROM accounts WHERE user_id = 7"), UnorderedElementsAre("7 "));
  // The direct path lacks window functions.
  EXPECT_THAT(describe("SELECT rank() OVER (ORDER BY note) FROM receipts WHERE user_id = $1"),
              UnorderedElementsAre("$1 r"));
  EXPECT_THAT(describe("SELECT * FROM receipts WHERE note = $1"), UnorderedElementsAre());
  EXPECT_THAT(describe_seeks(block.get_executor().list_job_seeks_local("rebuild_summary")),
              UnorderedElementsAre("$1 wr", "$1 r"));
}

TEST(SeekTemplateTest, DescendsToThePagesThatTheStatementReads) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (a BIGINT, b TEXT, note TEXT, PRIMARY KEY (a, b)) WITHOUT ROWID",
                    "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) "
                    "INSERT INTO t SELECT i / 3, i::text, printf('%300d', i) FROM n"});
  const Statement statement{"SELECT note FROM t WHERE a = $1 AND b = $2", {}, {"500", "1501x"}};
  const std::vector<SeekTemplate> seeks =
      TestDatabase::Block(database).get_executor().list_seeks_local(statement);
  ASSERT_EQ(seeks.size(), 1);
  const std::vector<Value> key = bind_seek(seeks[0], statement.parameters);
  ASSERT_EQ(key, (std::vector<Value>{500, "1501x"}));
  EXPECT_TRUE(bind_seek(seeks[0], std::vector<Value>{"no number", "a"}).empty());

  storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                 storage::PageTransaction::Purpose::kInstall, kMiB);
  database.executor->execute_command(pages, database.environment, {"admin", {statement}});
  storage::PageBytes page;
  int depth = 0;
  for (PageNumber number = seeks[0].root;; ++depth) {
    EXPECT_GE(std::ranges::count(pages.get_read_set(), number), 1);
    database.store.read_page(pages.get_snapshot(), number, page);
    const std::optional<ChildRange> range = find_child_range(page, seeks[0], key);
    if (!range) break;
    number = find_child_page(page, range->first_index);
  }
  EXPECT_GE(depth, 2);
}

TEST(DescentGroupTest, FindsTheLeavesThatFrequentStatementsWrite) {
  TestDatabase database;
  database.run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT)",
                    "CREATE TABLE u (a BIGINT, b TEXT, note TEXT, PRIMARY KEY (a, b)) WITHOUT ROWID",
                    "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) "
                    "INSERT INTO t SELECT i, printf('%300d', i) FROM n",
                    "INSERT INTO u SELECT id / 30, id::text, note FROM t"});
  for (const char* text : {"UPDATE t SET note = note WHERE id = $2::integer AND $1::bigint >= 0",
                           "INSERT INTO u VALUES ($1, $2::text, '')"}) {
    const bool is_insert = text[0] == 'I';
    std::vector<Statement> statements;
    for (int id = 0; id < 3000; id += 47)
      statements.push_back(
          {text, {}, {fmt::to_string(id / 30), fmt::format("{}{}", id, is_insert ? "x" : "")}});
    const auto execute_statement = [&](const Statement& statement) {
      storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                     storage::PageTransaction::Purpose::kInstall, kMiB);
      Execution execution =
          database.executor->execute_command(pages, database.environment, {"admin", {statement}});
      EXPECT_FALSE(execution.result.error);
      database.store.abandon(std::move(execution.pages));
      return std::vector(pages.get_read_set().begin(), pages.get_read_set().end());
    };
    EXPECT_EQ(database.executor->find_accesses(statements[0]), nullptr);
    for (const Statement& statement : statements) execute_statement(statement);
    const std::shared_ptr<const StatementAccesses> accesses = database.executor->find_accesses(statements[0]);
    ASSERT_TRUE(accesses && accesses->seeks.size() == 1) << text;

    DescentGroup group;
    for (uint32_t tag = 0; tag < statements.size(); ++tag)
      group.add_seek(accesses->seeks[0], statements[tag].parameters, tag);
    std::vector<std::vector<PageNumber>> levels;
    const auto leaves = group.descend_trees(database.store, [&](std::span<const PageNumber> numbers) {
      levels.emplace_back(numbers.begin(), numbers.end());
    });
    ASSERT_EQ(leaves.size(), statements.size());
    EXPECT_GE(levels.size(), 2);
    for (size_t index = 0; index < statements.size(); ++index) {
      const std::vector<PageNumber> read_set = execute_statement(statements[index]);
      for (const std::vector<PageNumber>& level : levels)
        EXPECT_THAT(read_set, testing::Contains(level.at(index)));
    }
  }
}

// The keys repeat, share prefixes, and lie in interior pages. Earlier statements of a group change the pages
// of later ones.
TEST(DescentGroupTest, HintsChangeNoResultAndNoPage) {
  constexpr uint32_t kGroupSize = 16;
  std::array<TestDatabase, 2> databases;
  for (TestDatabase& database : databases) {
    database.run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, a BIGINT, b TEXT, note TEXT)",
                      "CREATE INDEX ascending ON t (a, b)", "CREATE INDEX descending ON t (a DESC, note)",
                      "CREATE TABLE u (a BIGINT, b TEXT, note TEXT, PRIMARY KEY (a, b)) WITHOUT ROWID"});
  }
  constexpr std::array kTexts = {
      "INSERT INTO t VALUES ($1, $2, $3, $4) ON CONFLICT (id) DO UPDATE SET b = excluded.b",
      "INSERT INTO u VALUES ($2, $3, $4) ON CONFLICT (a, b) DO UPDATE SET note = $1::text",
      "SELECT count(*), max(id) FROM t WHERE a = $2 AND b >= $3 AND id <> $1 AND note <> $4",
      "DELETE FROM u WHERE a = $2 AND b = $3 AND $1 % 2 = 0 AND note <> $4"};
  std::mt19937 random(1);
  const auto draw_below = [&](int64_t end) { return static_cast<int64_t>(random() % end); };
  size_t recorded_step_count = 0;
  DescentGroup group;
  for (int group_index = 0; group_index < 400; ++group_index) {
    std::vector<Statement> statements;
    while (statements.size() < kGroupSize) {
      statements.push_back({kTexts.at(random() % kTexts.size()),
                            {Type::kInt8, Type::kInt8, Type::kText, Type::kText},
                            {draw_below(3000), draw_below(60), fmt::format("{:x>80}", draw_below(40)),
                             std::string(draw_below(1200), 'n')}});
    }
    std::vector<std::shared_ptr<const StatementAccesses>> accesses;
    for (uint32_t tag = 0; tag < kGroupSize; ++tag) {
      if (accesses.emplace_back(databases[0].executor->find_accesses(statements[tag])) == nullptr) continue;
      for (const SeekTemplate& seek : accesses.back()->seeks)
        group.add_seek(seek, statements[tag].parameters, tag);
    }
    group.descend_trees(databases[0].store, [](auto) {});
    for (uint32_t tag = 0; tag < kGroupSize; ++tag) {
      group.select_hints(tag);
      for (const SearchHint& hint : SearchHint::get_local())
        recorded_step_count += hint.steps[0].content_id != 0;
      const CommandResult hinted_result = databases[0].execute({"admin", {statements[tag]}}).result;
      SearchHint::get_local() = {};
      ASSERT_FALSE(hinted_result.error) << hinted_result.error->message;
      ASSERT_EQ(encode(hinted_result), encode(databases[1].execute({"admin", {statements[tag]}}).result));
      ASSERT_EQ(databases[0].last_page_hash, databases[1].last_page_hash);
    }
    group.clear();
  }
  EXPECT_GT(recorded_step_count, 3000);
}

}  // namespace
}  // namespace quorate::sql::direct
