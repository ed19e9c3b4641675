// Compares the size of the direct path's trees with that of SQLite's.
#include <gtest/gtest.h>

#include <random>

#include "testing/direct_test_support.h"

namespace quorate::sql::direct {
namespace {

struct Usage {
  int64_t used_page_count = 0;
  int64_t written_page_count = 0;
};

using Workload = std::function<void(TestDatabase&, std::mt19937_64&)>;

Usage measure_usage(Mode mode, const Workload& workload) {
  const ScopedMode scope(mode);
  TestDatabase database;
  std::mt19937_64 random(1);
  workload(database, random);
  EXPECT_EQ(get_thread_statistics().fallback_counts, (std::map<std::string, uint64_t>{}));
  return {database.used_page_count, database.written_page_count};
}

void expect_usage(const Workload& workload, double max_size_ratio) {
  const Usage sqlite = measure_usage(Mode::kOff, workload);
  const Usage direct = measure_usage(Mode::kOn, workload);
  const double size_ratio =
      static_cast<double>(direct.used_page_count) / static_cast<double>(sqlite.used_page_count);
  const double write_ratio =
      static_cast<double>(direct.written_page_count) / static_cast<double>(sqlite.written_page_count);
  fmt::print("pages: {} and {}, {:.3f}; written: {} and {}, {:.3f}\n", direct.used_page_count,
             sqlite.used_page_count, size_ratio, direct.written_page_count, sqlite.written_page_count,
             write_ratio);
  EXPECT_LE(size_ratio, max_size_ratio);
  EXPECT_LE(write_ratio, 1.01);
}

int64_t draw_integer(std::mt19937_64& random, int64_t count) {
  return static_cast<int64_t>(random() % count);
}

std::string draw_note(std::mt19937_64& random) {
  return std::string(100 + random() % 200, 'n');
}

// A tenth of the receipts are single, and the rest belong to 30 concurrent uploads.
TEST(DirectTreeSizeTest, Ledger) {
  expect_usage(
      [](TestDatabase& database, std::mt19937_64& random) {
        create_ledger(database);
        std::vector<std::pair<int64_t, int64_t>> uploads(30);  // The user, and the receipts that are left.
        for (int64_t id = 0; id < 40'000; ++id) {
          auto& [uploader, remaining_count] = uploads[random() % uploads.size()];
          if (remaining_count-- == 0)
            std::tie(uploader, remaining_count) =
                std::pair(draw_integer(random, 12'000'000), 100 + draw_integer(random, 400));
          // The ranks of single receipts follow Zipf's law.
          const auto rank = static_cast<int64_t>(std::exp(static_cast<double>(random() % 16'300) / 1000));
          const int64_t user = random() % 10 == 0 ? rank * 7'368'787 % 12'000'000 : uploader;
          database.run("CALL add_receipt($1, $2, '2026-04-15', 'A merchant', $3, $4, $5)",
                       {user, id, fmt::format("category {}", random() % 12), 1 + draw_integer(random, 50'000),
                        draw_note(random)});
        }
      },
      1.05);
}

void expect_usage_of_inserts(const std::string& definition, bool is_ascending, double max_size_ratio) {
  expect_usage(
      [&](TestDatabase& database, std::mt19937_64& random) {
        database.run_all({definition});
        for (int64_t id = 0; id < 20'000; ++id)
          database.run("INSERT INTO t VALUES ($1, $2)",
                       {is_ascending ? id : draw_integer(random, 2'000'000'000), draw_note(random)});
      },
      max_size_ratio);
}

TEST(DirectTreeSizeTest, AscendingRowids) {
  expect_usage_of_inserts("CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT)", true, 1.01);
}

TEST(DirectTreeSizeTest, RandomRowids) {
  expect_usage_of_inserts("CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT)", false, 1.05);
}

TEST(DirectTreeSizeTest, RandomKeys) {
  expect_usage_of_inserts("CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT) WITHOUT ROWID", false, 1.05);
}

TEST(DirectTreeSizeTest, RandomSmallKeys) {
  expect_usage(
      [](TestDatabase& database, std::mt19937_64& random) {
        database.run_all({"CREATE TABLE t (id UUID PRIMARY KEY) WITHOUT ROWID"});
        for (int count = 0; count < 30'000; ++count)
          database.run("INSERT INTO t VALUES ($1)", {fmt::format("{:016x}{:016x}", random(), count)});
      },
      1.05);
}

TEST(DirectTreeSizeTest, GrowingRows) {
  expect_usage(
      [](TestDatabase& database, std::mt19937_64& random) {
        database.run_all({"CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT)"});
        for (int64_t id = 0; id < 10'000; ++id)
          database.run("INSERT INTO t VALUES ($1, 'A short note')", {id});
        for (int count = 0; count < 20'000; ++count)
          database.run("UPDATE t SET note = note || ' and more' WHERE id = $1",
                       {draw_integer(random, 10'000)});
      },
      1.05);
}

TEST(DirectTreeSizeTest, RandomDeletes) {
  expect_usage(
      [](TestDatabase& database, std::mt19937_64& random) {
        database.run_all({"CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT) WITHOUT ROWID"});
        for (int64_t id = 0; id < 10'000; ++id)
          database.run("INSERT INTO t VALUES ($1, $2)", {id, draw_note(random)});
        for (int count = 0; count < 20'000; ++count)
          database.run("DELETE FROM t WHERE id = $1", {draw_integer(random, 10'000)});
      },
      1.05);
}

}  // namespace
}  // namespace quorate::sql::direct
