// Random joins give the same rows with the hash tables of patches/sqlite/join-with-hash-table.patch as with
// plain scans, and the same order whenever a table moves to its temporary file.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sqlite3.h>

#include <algorithm>
#include <memory>
#include <random>

namespace quorate::sql {
namespace {

using Rows = std::vector<std::string>;

int remaining_growth_count = 0;

int may_grow_hash_table(sqlite3_int64 /*byte_count*/) {
  return static_cast<int>(remaining_growth_count-- > 0);
}

class HashJoinTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    sqlite3* handle = nullptr;
    ASSERT_EQ(sqlite3_open(":memory:", &handle), SQLITE_OK);
    handle_.reset(handle);
    sqlite3_set_clientdata(handle, "may_grow_hash_table", reinterpret_cast<void*>(may_grow_hash_table),
                           nullptr);
    sqlite3_set_clientdata(handle, "allows_hashing", reinterpret_cast<void*>(+[](const char* name) {
                             return static_cast<int>(name == std::string_view("RTRIM"));
                           }),
                           nullptr);
    for (const char* table : {"a", "b", "c"}) create_table(table);
    if (GetParam() % 3 == 0) run_sql("ANALYZE");
  }

  std::string choose(std::initializer_list<std::string> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  void create_table(const std::string& name) {
    run_sql(fmt::format(
        "CREATE TABLE {0} (id {1}, g INT, k {2}, v {3}, w AS (v || 'x'), PRIMARY KEY (id)) {4}", name,
        choose({"INT", "INTEGER"}), choose({"INT", "TEXT", "REAL", "", "TEXT COLLATE RTRIM"}),
        choose({"INT", "TEXT", "TEXT COLLATE NOCASE"}), choose({"", "", "WITHOUT ROWID"})));
    const int row_count = std::array{0, 40, 150, 150, 150, 150}[random_() % 6];
    for (int id = 1; id <= row_count; ++id) {
      const std::string key = std::to_string(random_() % 40);
      run_sql(fmt::format("INSERT INTO {} VALUES ({}, {}, {}, {})", name, id,
                          choose({"0", "0", "0", "1", "NULL"}),
                          choose({key, key, key, key + ".0", "'" + key + "'", "'" + key + " '", "NULL"}),
                          choose({std::to_string(random_() % 150), key, key, "'A'", "'a'", "NULL"})));
    }
    run_sql(fmt::format("ALTER TABLE {} ADD COLUMN d DEFAULT 7", name));
    for (int number = 0; number < 2; ++number) {
      run_sql(fmt::format(
          "CREATE INDEX {0}_{1} ON {0} {2}", name, number,
          choose({"(g)", "(g, id)", "(g, v DESC)", "(g, v, k)", "(g, v + 1)", "(v) WHERE g = 0"})));
    }
  }

  std::string make_source(const std::string& alias) {
    const std::string table = choose({"a", "b", "c"});
    return choose({table, table, table, table, "(SELECT * FROM " + table + " ORDER BY id LIMIT 120)",
                   "(SELECT id, g, k || '' AS k, v, w, d FROM " + table + ")"}) +
           " " + alias;
  }

  std::string make_condition(const std::string& inner, const std::string& outer) {
    const std::string key =
        choose({"{0}.k = {1}.k", "{1}.v = {0}.k", "{0}.k IS {1}.k", "{0}.k + 1 = {1}.id", "{0}.id = {1}.v",
                "{0}.id = {1}.k", "{0}.v = {1}.v AND {0}.k = {1}.k", "({0}.k, {0}.d) = ({1}.k, {1}.d)",
                "{0}.w = {1}.w AND {0}.id % 8 = {1}.id % 8",
                "{0}.k = (SELECT max(z.k) FROM a z WHERE z.id = {1}.id)",
                "({0}.k = {1}.k AND {0}.id > 70 OR {1}.g = 1 AND {0}.k = {1}.k)"});
    const std::string range =
        choose({"1", "{0}.g = {1}.g", "{0}.g = {1}.g", "{0}.g = 0", "{0}.g IS {1}.g", "{0}.g IN (0, {1}.g)",
                "{0}.g = {1}.g AND {0}.v > {1}.id % 3", "{0}.id > 9", "{0}.id < {1}.id",
                "{0}.id BETWEEN {1}.id - 60 AND {1}.v", "{0}.g = {1}.g AND {0}.id >= {1}.k",
                "{0}.g = {1}.g AND {0}.v <= {1}.v", "{0}.g IN (SELECT g FROM b)"});
    const std::string filter = choose({"1", "1", "{0}.id % 3 > 0", "length({0}.v) = 2", "{1}.id > {0}.id",
                                       "NOT EXISTS (SELECT 1 FROM c z WHERE z.id = {1}.id + 100)"});
    return fmt::format(fmt::runtime(key + " AND " + range + " AND " + filter), inner, outer);
  }

  // The order of ORDER BY is total, and no other result depends on an order.
  std::string make_query() {
    const auto make_join = [&](const std::string& inner, const std::string& outer) {
      const std::string type = choose({"", "", "", "LEFT", "LEFT", "CROSS", "RIGHT", "FULL"});
      const std::string source = make_source(inner);
      return fmt::format(" {} JOIN {} ON {}", type, source, make_condition(inner, outer));
    };
    std::string tables = make_source("x");
    tables += make_join("y", "x");
    const std::string outer = choose({"x", "y"});
    std::string subquery = " FROM " + make_source("s");
    subquery += " WHERE " + make_condition("s", outer);
    const std::string where = " WHERE " + choose({"1", "1", "x.g = 0", "y.v IS NOT 3", "y.id > 20"});
    const std::string third_join = make_join("t", outer);
    const std::string direction = choose({"", "DESC", "NULLS LAST", "DESC NULLS FIRST"});
    return choose({
        "SELECT x.id, y.* FROM " + tables + where,
        "SELECT x.id, y.id FROM " + tables + " WHERE (" + outer + ".v IN (SELECT s.v" + subquery + "))",
        "SELECT x.id, y.id, t.id, t.d, t.w FROM " + tables + third_join + where,
        "SELECT x.id, count(*), max(t.id) FROM " + tables + third_join + where + " GROUP BY x.id",
        "SELECT x.id, y.id FROM " + tables + where + " ORDER BY x.id " + direction + ", y.id LIMIT 200",
        "SELECT x.id, y.id FROM " + tables + where + " AND " + choose({"", "NOT"}) + " EXISTS (SELECT 1" +
            subquery + ")",
        "SELECT x.id, (SELECT " + choose({"count(*)", "min(s.id)", "sum(s.d)"}) + subquery + ") FROM " +
            tables,
        "SELECT x.id, (SELECT s.id" + subquery + " ORDER BY s.v " + direction + ", s.id LIMIT 1) FROM " +
            tables,
    });
  }

  Rows run_sql(const std::string& text) {
    Rows rows;
    const auto add_row = [](void* output, int count, char** values, char** /*names*/) {
      std::string& row = static_cast<Rows*>(output)->emplace_back();
      for (int index = 0; index < count; ++index)
        row.append(values[index] != nullptr ? values[index] : "NULL") += '|';
      return 0;
    };
    EXPECT_EQ(sqlite3_exec(handle_.get(), text.c_str(), add_row, &rows, nullptr), SQLITE_OK)
        << text << ": " << sqlite3_errmsg(handle_.get());
    return rows;
  }

  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_{nullptr, sqlite3_close};
};

TEST_P(HashJoinTest, HashTablesChangeNoResult) {
  constexpr int kQueryCount = 60;
  int hashed_count = 0;
  for (int number = 0; number < kQueryCount; ++number) {
    const std::string query = make_query();
    run_sql("PRAGMA automatic_index = OFF");
    // A condition under IS TRUE gets no further terms from its IN.
    Rows expected = run_sql(
        query.find("WHERE (") != std::string::npos && query.ends_with("))") ? query + " IS TRUE" : query);
    run_sql("PRAGMA automatic_index = ON");
    hashed_count += std::ranges::any_of(run_sql("EXPLAIN QUERY PLAN " + query), [](const std::string& step) {
      return step.find("HASH INDEX") != std::string::npos || step.find("ROWS OF") != std::string::npos;
    });
    remaining_growth_count = INT32_MAX;
    Rows rows = run_sql(query);
    remaining_growth_count = number % 4;
    ASSERT_EQ(run_sql(query), rows) << query;
    std::ranges::sort(expected);
    std::ranges::sort(rows);
    ASSERT_EQ(rows, expected) << query;
  }
  EXPECT_GT(hashed_count, kQueryCount / 4);
}

TEST_P(HashJoinTest, RepeatedRangeIsNotScannedForEachRow) {
  const int row_count = 500 * GetParam();
  run_sql(
      fmt::format("CREATE TABLE t (tenant INT, id INT, k INT, PRIMARY KEY (tenant, id)); "
                  "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
                  "INSERT INTO t SELECT i % 3, i, i FROM n",
                  row_count - 1));
  for (const char* query :
       {"SELECT count(*) FROM t x LEFT JOIN t y ON y.tenant = x.tenant AND y.k = x.id",
        "SELECT count(*) FROM t x WHERE EXISTS (SELECT 1 FROM t y WHERE y.tenant = x.tenant AND y.k = x.id)",
        "SELECT count((SELECT min(id) FROM t y WHERE y.tenant = x.tenant AND y.k = x.id)) FROM t x",
        "SELECT sum(NOT EXISTS (SELECT 1 FROM t WHERE k = x.k AND tenant = x.tenant AND id < x.id)) FROM t x",
        "SELECT count(*) FROM t x WHERE id IN (SELECT k FROM t y WHERE y.tenant = x.tenant)"}) {
    sqlite3_stmt* statement = nullptr;
    ASSERT_EQ(sqlite3_prepare_v2(handle_.get(), query, -1, &statement, nullptr), SQLITE_OK);
    EXPECT_EQ(sqlite3_step(statement), SQLITE_ROW);
    EXPECT_EQ(sqlite3_column_int(statement, 0), row_count);
    EXPECT_LT(sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_VM_STEP, 0), 150 * row_count) << query;
    sqlite3_finalize(statement);
  }
}

TEST_P(HashJoinTest, CacheOfUniqueKeyChangesNoResult) {
  const std::string query = fmt::format(
      "SELECT x.i, y.* FROM (WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < {}) "
      "SELECT i FROM n) x LEFT JOIN u y ON y.id = {} AND y.g = 0",
      25'000, GetParam() % 3 == 0 ? "x.i - 1100" : "nullif(x.i * 7 % 170, 9)");
  run_sql(
      fmt::format("CREATE TABLE u (id {} PRIMARY KEY, g, v); INSERT OR IGNORE INTO u SELECT id, g, v FROM a "
                  "UNION ALL SELECT id, g, v FROM b; PRAGMA automatic_index = OFF",
                  choose({"INT", "INTEGER"})));
  const Rows expected = run_sql(query);
  run_sql("PRAGMA automatic_index = ON");
  EXPECT_THAT(run_sql("EXPLAIN QUERY PLAN " + query),
              testing::Contains(testing::HasSubstr("CACHE ROWS OF y")));
  for (const int growth_count : {0, 2, INT32_MAX}) {
    remaining_growth_count = growth_count;
    EXPECT_EQ(run_sql(query), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, HashJoinTest, testing::Range(1, 13));

}  // namespace
}  // namespace quorate::sql
