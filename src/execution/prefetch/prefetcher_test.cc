#include "execution/prefetch/prefetcher.h"

#include <gtest/gtest.h>

#include "base/metrics.h"
#include "execution/entry.h"
#include "execution/prefetch/loading_queue.h"
#include "testing/page_test_support.h"
#include "testing/test_database.h"

namespace quorate::execution {
namespace {

constexpr Duration kTimeout = std::chrono::minutes(1);

double count_reads(const std::string& kind) {
  return metrics::get_counter("quorate_page_reads_total", "Pages read from disk into the cache",
                              {{"kind", kind}})
      .Value();
}

// A schema that is unlike the benchmark's, with trees of three levels.
class PrefetcherTest : public testing::Test, public storage::RecordReader {
 protected:
  void SetUp() override {
    database_.run_all({
        "CREATE TABLE orders (id BIGINT PRIMARY KEY, region TEXT, cents BIGINT, padding TEXT)",
        ("CREATE TABLE lines (region TEXT, code TEXT, padding TEXT, PRIMARY KEY (region, code DESC)) "
         "WITHOUT ROWID"),
        "CREATE TABLE totals (region TEXT PRIMARY KEY, line_count BIGINT)",
        ("WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 6000) "
         "INSERT INTO orders SELECT n * 10, 'r' || n % 100, n, printf('%300d', n) FROM numbers"),
        "INSERT INTO lines SELECT region, 'c' || id, padding FROM orders",
        "CREATE TABLE fillers AS SELECT padding FROM orders",
        "CREATE INDEX orders_by_cents ON orders (cents)",
        ("CREATE PROCEDURE count_lines(region TEXT) AS $$ "
         "INSERT INTO totals SELECT :region, count(*) FROM lines WHERE region = :region $$"),
        ("CREATE PROCEDURE add_line(region TEXT, code TEXT, id BIGINT) AS $$ "
         "INSERT INTO lines VALUES (:region, :code, printf('%300d', 1)); "
         "UPDATE orders SET padding = upper(padding) WHERE id = :id $$"),
    });
  }

  std::optional<std::string> read_record(std::string_view key) const override {
    const auto found = database_.environment.records.find(key);
    return found == database_.environment.records.end() ? std::nullopt : std::optional(found->second);
  }
  std::vector<storage::Record> scan_records(std::string_view, std::string_view, size_t) const override {
    return {};
  }

  void evict_pages() {
    storage::test::run_checkpoint(database_.store);
    // The cache keeps its last 128 pages, which the second round makes those of `fillers`.
    for (int round = 0; round < 2; ++round) {
      database_.run("SELECT count(padding) FROM fillers");
      database_.store.withhold_memory(sql::TestDatabase::kCacheBytes);
      database_.store.withhold_memory(0);
    }
    database_.run("SELECT count(*) FROM sqlite_schema");
    database_.run("CALL count_lines('none' || random())");
  }

  PrefetchTicket prefetch_work(const Work& work) {
    PrefetchTicket ticket = prefetcher_.prefetch_works({make_shared_bytes(encode(work))},
                                                       storage::LoadPriority::kForeground, [] {});
    EXPECT_TRUE(ticket->wait_for(kTimeout));
    return ticket;
  }

  // Returns when the loader has released its reference too.
  void prefetch_and_release(const Work& work) {
    const std::weak_ptr<storage::LoadTicket> ticket = prefetch_work(work);
    while (!ticket.expired()) std::this_thread::yield();
    prefetch_work(Reject{});
  }

  // Executes the first statement to introduce its kind. Returns the blocking reads of the second, on cold
  // pages.
  double count_blocking_reads(const sql::Statement& first, const sql::Statement& second) {
    prefetch_and_release(sql::Command{"admin", {first}});
    EXPECT_FALSE(database_.execute({"admin", {first}}).result.error);
    evict_pages();
    prefetch_work(sql::Command{"admin", {second}});
    const double earlier_count = count_reads("blocking");
    EXPECT_FALSE(database_.execute({"admin", {second}}).result.error);
    return count_reads("blocking") - earlier_count;
  }

  sql::TestDatabase database_;
  Prefetcher prefetcher_{database_.store, *this};
};

TEST_F(PrefetcherTest, CommandsFindTheirPagesLoaded) {
  const std::string call = "CALL add_line($1, $2, $3)";
  EXPECT_EQ(count_blocking_reads({call, {}, {"r1", "c5", "10"}}, {call, {}, {"r77", "c3", "41230"}}), 0);
  const std::string insert = "INSERT INTO orders VALUES ($1, 'r', $2, '')";
  EXPECT_EQ(count_blocking_reads({insert, {}, {"15", "2"}}, {insert, {}, {int64_t{30005}, "4000"}}), 0);
  EXPECT_EQ(count_blocking_reads(
                {"UPDATE lines SET padding = upper(padding) WHERE region = 'r2' AND code = 'c20'"},
                {"UPDATE lines SET padding = upper(padding) WHERE region = 'r45' AND code = 'c2450'"}),
            0);
}

TEST_F(PrefetcherTest, CommandsFindTheRowsOfIndexEntriesLoaded) {
  const std::string update = "UPDATE orders SET padding = upper(padding) WHERE cents = $1";
  for (int64_t cents = 3000; cents < 3400; cents += 37)
    EXPECT_EQ(count_blocking_reads({update, {}, {int64_t{1}}}, {update, {}, {cents}}), 0) << cents;
}

TEST_F(PrefetcherTest, JobFindsItsRangeLoaded) {
  const int64_t first_job_id = std::stoll(database_.run("SELECT enqueue('count_lines', 'r1')"));
  const int64_t job_id = std::stoll(database_.run("SELECT enqueue('count_lines', 'r50')"));
  prefetch_and_release(RunJob{first_job_id});
  evict_pages();
  prefetch_work(RunJob{job_id});
  const double earlier_count = count_reads("blocking");
  database_.execute_job(job_id);
  EXPECT_EQ(count_reads("blocking"), earlier_count);
  EXPECT_EQ(database_.read("SELECT line_count FROM totals WHERE region = 'r50'"), "60");
}

TEST_F(PrefetcherTest, LongRangeLoadsFewPages) {
  database_.run_all({"UPDATE lines SET region = 'all'"});
  const Work work = sql::Command{"admin", {{"CALL count_lines($1)", {}, {"all"}}}};
  prefetch_and_release(work);
  evict_pages();
  const double earlier_count = count_reads("ahead");
  prefetch_work(work);
  EXPECT_GT(count_reads("ahead"), earlier_count);
  EXPECT_LT(count_reads("ahead"), earlier_count + 40);
}

TEST_F(PrefetcherTest, CompilesNoStatementBeforeOneOfItsKindHasRun) {
  evict_pages();
  const Work work = sql::Command{"admin", {{"DELETE FROM orders WHERE id = $1", {}, {"100"}}}};
  const double earlier_count = count_reads("ahead");
  const PrefetchTicket ticket = prefetch_work(work);
  prefetch_work(work);
  EXPECT_EQ(count_reads("ahead"), earlier_count);
}

TEST_F(PrefetcherTest, IgnoresInvalidWork) {
  for (const sql::Statement& statement :
       std::vector<sql::Statement>{{"CALL add_line($1, $2, $3)", {}, {"r1"}},
                                   {"DELETE FROM orders WHERE id = $1", {}, {"x"}},
                                   {"DELETE FROM missing WHERE id = 1"},
                                   {"'"}}) {
    for (int round = 0; round < 2; ++round) prefetch_and_release(sql::Command{"admin", {statement}});
  }
  prefetch_work(RunJob{12345});
  EXPECT_TRUE(
      prefetcher_.prefetch_works({make_shared_bytes("\xff")}, storage::LoadPriority::kBackground, [] {})
          ->wait_for(kTimeout));
}

TEST_F(PrefetcherTest, QueueKeepsTheOrderWhileLoadsNeverComplete) {
  storage::PageLoader& loader = database_.store.get_loader();
  loader.stop();
  std::vector<uint64_t> numbers;
  LoadingQueue queue(prefetcher_, {.max_wait = std::chrono::milliseconds(5),
                                   .on_loaded =
                                       [&](const std::vector<Task>& tasks) {
                                         for (const Task& task : tasks) numbers.push_back(task.id.number);
                                       },
                                   .wake_workers = [] {}});
  while (!prefetcher_.is_useful()) loader.count_needed_read();
  queue.push_tasks({{.id = {{}, 1}, .work = make_shared_bytes("")}});
  queue.push_action({}, 0, [&] { numbers.push_back(2); });
  queue.push_tasks({{.id = {{}, 3}, .work = make_shared_bytes("")}});
  while (numbers.size() < 3) queue.poll();
  EXPECT_EQ(numbers, (std::vector<uint64_t>{1, 2, 3}));
}

TEST_F(PrefetcherTest, QueueHoldsOnlyTheConnectionWhosePagesAreMissing) {
  const auto make_work = [](int64_t id) {
    return sql::Command{"admin", {{"DELETE FROM orders WHERE id = $1", {}, {id}}}};
  };
  prefetch_and_release(make_work(10));
  evict_pages();
  prefetch_work(make_work(20));
  const auto make_task = [&](uint64_t number, uint64_t connection_id, int64_t id) {
    return Task{.id = {OriginId{1}, number},
                .connection_id = connection_id,
                .work = make_shared_bytes(encode(Work(make_work(id))))};
  };
  std::vector<uint64_t> numbers;
  std::atomic<size_t> released_count = 0;
  LoadingQueue queue(prefetcher_, {.max_wait = kTimeout,
                                   .on_loaded =
                                       [&](const std::vector<Task>& tasks) {
                                         for (const Task& task : tasks) numbers.push_back(task.id.number);
                                         released_count = numbers.size();
                                       },
                                   .wake_workers = [] {}});
  while (!prefetcher_.is_useful()) database_.store.get_loader().count_needed_read();
  queue.push_tasks({make_task(1, 7, 55'000), make_task(2, 7, 20), make_task(3, 8, 20)});
  while (released_count < 3) std::this_thread::yield();
  EXPECT_EQ(numbers, (std::vector<uint64_t>{3, 1, 2}));
}

TEST_F(PrefetcherTest, FollowerLoadsThePagesThatItsMasterHasRead) {
  const std::string update = "UPDATE orders SET padding = upper(padding) WHERE cents = $1";
  storage::PageLoader& loader = database_.store.get_loader();
  const auto count_reads_of_update = [&] {
    const double earlier_count = count_reads("blocking");
    EXPECT_FALSE(database_.execute({"admin", {{update, {}, {int64_t{4321}}}}}).result.error);
    return count_reads("blocking") - earlier_count;
  };
  evict_pages();
  loader.take_read_pages();
  ASSERT_GT(count_reads_of_update(), 2);
  const std::vector<storage::PageNumber> numbers = loader.take_read_pages().blocking;
  const auto make_batch = [&](bool is_upcoming) {
    const std::vector<storage::PageNumber> no_numbers;
    return Batch{
        .first_index = Index{1},
        .last_index = Index{1},
        .payload = make_payload(storage::kInitialLayoutId, encode(Entry{.work = encode(Work(Reject{}))}),
                                is_upcoming ? numbers : no_numbers, is_upcoming ? no_numbers : numbers)};
  };
  constexpr auto kPriority = storage::LoadPriority::kBacklog;
  for (const storage::LayoutId layout_id : {storage::generate_layout_id(), storage::kInitialLayoutId}) {
    for (const bool is_upcoming : {false, true}) {
      evict_pages();
      const Batch batch = make_batch(is_upcoming);
      ASSERT_TRUE((is_upcoming ? prefetcher_.prefetch_upcoming_pages(batch, layout_id, kPriority)
                               : prefetcher_.prefetch_batch(batch, layout_id, kPriority, [] {}))
                      ->wait_for(kTimeout));
      EXPECT_EQ(count_reads_of_update() == 0, layout_id == storage::kInitialLayoutId);
    }
  }
}

}  // namespace
}  // namespace quorate::execution
