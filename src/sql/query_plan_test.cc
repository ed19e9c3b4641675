// Translation must not hide an index from SQLite's planner.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <random>

#include "testing/test_database.h"

namespace quorate::sql {
namespace {

using testing::HasSubstr;
using testing::Not;

class QueryPlanTest : public testing::Test {
 protected:
  QueryPlanTest() {
    database_.run_all(
        {R"(CREATE TABLE t (id INTEGER PRIMARY KEY, owner INTEGER NOT NULL, day DATE NOT NULL, a INTEGER,
                          b BIGINT, amount NUMERIC(12,2), rate REAL, code VARCHAR(8), at TIMESTAMPTZ))",
         "CREATE INDEX by_owner ON t (owner, day)", "CREATE INDEX by_pair ON t (a, b)",
         "CREATE INDEX by_amount ON t (amount)", "CREATE INDEX by_rate ON t (rate)",
         "CREATE INDEX by_code ON t (code)", "CREATE INDEX by_time ON t (at)",
         "CREATE INDEX by_sum ON t ((a + b))", "CREATE INDEX by_tax ON t ((amount * 0.19))",
         "CREATE INDEX large_by_day ON t (day) WHERE b > 99.5", "CREATE VIEW v AS SELECT * FROM t"});
  }

  std::string explain_query(const std::string& text) { return database_.run("EXPLAIN QUERY PLAN " + text); }

  TestDatabase database_;
};

TEST_F(QueryPlanTest, ConditionsSearchTheirIndexes) {
  const std::pair<std::string, std::string> cases[] = {
      {"id = 1 + 2", "(rowid=?)"},
      {"id > 2.5 * 3", "(rowid>?)"},
      {"id = ANY('{1, 2}')", "(rowid=?)"},
      {"owner = 1 AND day BETWEEN '2026-01-01' AND current_date - 1",
       "by_owner (owner=? AND day>? AND day<?)"},
      {"(a, b) > (1, 2)", "by_pair ((a,b)>(?,?))"},
      {"a = 1::float8", "by_pair (a=?)"},
      {"amount IN (1.5, 2, '3')", "by_amount (amount=?)"},
      {"amount > (SELECT avg(amount) FROM t)", "by_amount (amount>?)"},
      {"amount IN (SELECT amount * 2 FROM t)", "by_amount (amount=?)"},
      {"rate < 0.1", "by_rate (rate<?)"},
      {"code::text = 'x'", "by_code (code=?)"},
      {"at > now() - INTERVAL '1 day'", "by_time (at>?)"},
      {"at >= current_date", "by_time (at>?)"},
      {"a + b = 3", "by_sum (<expr>=?)"},
      {"amount * 0.19 > 5", "by_tax (<expr>>?)"},
      {"b > 99.5 AND day = '2026-01-01'", "large_by_day (day=?)"},
  };
  for (const auto& [condition, expected] : cases) {
    EXPECT_THAT(explain_query("SELECT * FROM t WHERE " + condition), HasSubstr(expected)) << condition;
    EXPECT_THAT(explain_query("SELECT * FROM v WHERE " + condition), HasSubstr(expected)) << condition;
  }
  EXPECT_THAT(explain_query("SELECT * FROM t LEFT JOIN v USING (amount)"), HasSubstr("by_amount (amount=?)"));
  EXPECT_THAT(explain_query("SELECT max(amount) FROM t"),
              HasSubstr("SEARCH t USING COVERING INDEX by_amount"));
}

TEST_F(QueryPlanTest, IndexesServeTheirOrders) {
  for (const std::string clauses :
       {"ORDER BY id DESC", "ORDER BY owner, day", "ORDER BY owner DESC, day DESC, id DESC",
        "ORDER BY amount", "ORDER BY amount DESC, id DESC", "WHERE a = 1 ORDER BY b",
        "WHERE b IS NOT NULL ORDER BY a, b", "WHERE amount > 5 ORDER BY amount", "ORDER BY a + b",
        "ORDER BY amount * 0.19"}) {
    for (const char* query : {"SELECT * FROM t ", "SELECT * FROM v "})
      EXPECT_THAT(explain_query(query + clauses), AllOf(HasSubstr(" t"), Not(HasSubstr("TEMP B-TREE"))))
          << clauses;
  }
}

TEST_F(QueryPlanTest, IndexBoundsTheRowsThatALimitSorts) {
  for (const std::string clauses : {"ORDER BY a, b", "WHERE owner <> 1 ORDER BY a DESC, b DESC, id DESC"}) {
    const std::string plan = explain_query("SELECT * FROM t " + clauses + " LIMIT 10");
    EXPECT_THAT(plan, AllOf(HasSubstr("(rowid=?)"), HasSubstr("by_pair (a=?)"), Not(HasSubstr("TERM"))))
        << clauses;
  }
}

// An explicit order of NULLs keeps a query from being rewritten, so it gives the expected rows.
TEST_F(QueryPlanTest, ProbesOfAnIndexFindTheFirstRows) {
  std::mt19937 random(1);
  const auto choose = [&](std::initializer_list<std::string> choices) {
    return choices.begin()[random() % choices.size()];
  };
  const auto choose_key = [&] { return choose({"NULL", "1", "2", "10"}); };
  const std::string columns = "id INTEGER NOT NULL, a NUMERIC, b INTEGER, c TEXT, d INTEGER NOT NULL";
  database_.run_all({fmt::format("CREATE TABLE r ({})", columns),
                     fmt::format("CREATE TABLE k ({}, PRIMARY KEY (d, id)) WITHOUT ROWID", columns),
                     "CREATE INDEX r_by_key ON r (a, b, c)", "CREATE INDEX r_by_d ON r (a, d, b)",
                     "CREATE INDEX k_by_key ON k (a, b, c)", "CREATE INDEX k_by_d ON k (a, d, b)"});
  for (int id = 0; id < 150; ++id) {
    database_.run_all({fmt::format("INSERT INTO r VALUES ({}, {}, {}, {}, {})", id, choose_key(),
                                   choose_key(), choose_key(), id % 3)});
  }
  database_.run_all({"INSERT INTO k SELECT * FROM r"});
  for (int trial = 0; trial < 150; ++trial) {
    const bool is_descending = random() % 2 == 0;
    std::vector<std::string> terms;
    for (const char key : choose({"ab", "abc", "bc", "adb", "adbc"}))
      terms.push_back(fmt::format("{}{}", key, is_descending != (terms.size() > 2) ? " DESC" : ""));
    const std::string head = fmt::format(
        "SELECT id, a FROM {} x {} ORDER BY {}, id", choose({"r", "k"}),
        choose({"", "WHERE id % 4 = 0 OR id < 9", "WHERE a = 2", "WHERE (a, b) > (1, 2)",
                "WHERE c IS NOT NULL", "WHERE x.d <> (SELECT min(d) FROM r WHERE r.b = x.b)", "WHERE false"}),
        fmt::join(terms, ", "));
    const std::string limit =
        choose({" LIMIT 1", " LIMIT 7", " LIMIT 45", " LIMIT NULL", " LIMIT 9223372036854775807"}) +
        choose({"", " OFFSET 3", " OFFSET 38"});
    const auto read_rows = [&](std::string_view null_order) {
      return database_.read(fmt::format("{}{}{}", head, null_order, limit)) +
             database_.read(fmt::format(
                 "SELECT (SELECT group_concat(id) FROM (SELECT id FROM r x WHERE x.id % 5 <> o.id "
                 "ORDER BY {}, id{}{})) FROM r o WHERE id < 4",
                 fmt::join(terms, ", "), null_order, limit));
    };
    EXPECT_EQ(read_rows(""), read_rows(" NULLS LAST")) << head << limit;
  }
}

}  // namespace
}  // namespace quorate::sql
