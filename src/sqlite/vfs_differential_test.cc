// Runs seeded, interleaved transactions on the page store, and compares every result with that of plain
// SQLite running the same transactions one at a time, in install order.
#include <gtest/gtest.h>

#include <algorithm>
#include <list>

#include "sqlite/vfs_test_support.h"

namespace quorate::sql::vfs_test {
namespace {

using storage::PageChanges;
using storage::PageNumber;
using storage::PageStore;
using storage::PageTransaction;
using storage::Snapshot;

constexpr int kTableCount = 4;
constexpr int kStepCount = 2500;
constexpr size_t kMaxPendingCount = 5;

// A rule that the test can break, to show that it is needed.
enum class Violation {
  kNone,
  kHeaderPageNotValidated,
  kConnectionNotReopened,
  kNoRollbackJournal,
};

class SqlGenerator {
 public:
  explicit SqlGenerator(uint64_t seed) : random_(seed) {}

  static std::string make_initial_table(int table) {
    return fmt::format(
        "CREATE TABLE t{0} (id INTEGER PRIMARY KEY, tag INTEGER, body BLOB);"
        "WITH n(i) AS (SELECT 0 UNION ALL SELECT i + 3 FROM n LIMIT 100) "
        "INSERT INTO t{0} SELECT i, i % 10, printf('%.*c', i * 4, 'x') FROM n;",
        table);
  }

  std::string make_transaction() {
    std::string sql;
    for (uint64_t count = 1 + draw(3); count > 0; --count) {
      if (draw(8) == 0) {
        sql += "SAVEPOINT s;";
        sql += make_statement();
        sql += draw(2) == 0 ? "ROLLBACK TO s;" : "RELEASE s;";
      } else {
        sql += make_statement();
      }
    }
    return sql;
  }

 private:
  uint64_t draw(uint64_t limit) { return random_() % limit; }

  std::string make_statement() {
    static const std::vector<std::pair<int, std::string>> kWeightedTemplates = {
        {8, "CREATE TABLE IF NOT EXISTS {t} (id INTEGER PRIMARY KEY, tag INTEGER, body BLOB);"},
        {2, "CREATE INDEX IF NOT EXISTS {t}_tag ON {t} (tag, substr(body, 1, 200));"},
        {1, "DROP INDEX IF EXISTS {t}_tag;"},
        {1, "DROP TABLE IF EXISTS {t};"},
        {1, "DELETE FROM {t};"},
        {10, "INSERT INTO {t} VALUES ({id}, {tag}, {body});"},
        {10, "INSERT OR REPLACE INTO {t} VALUES ({id}, {tag}, {body});"},
        {4, "INSERT INTO {t} (tag, body) VALUES ({tag}, {body}) RETURNING id;"},
        {4,
         "WITH n(i) AS (SELECT {id} UNION ALL SELECT i + 1 FROM n LIMIT 25) "
         "INSERT OR IGNORE INTO {t} SELECT i, i % 10, {body} FROM n;"},
        {1, "INSERT INTO {t} SELECT id + 1, tag, body FROM {other} WHERE tag = {tag};"},
        {6, "UPDATE {t} SET body = {body}, tag = {tag} WHERE id BETWEEN {id} AND {id} + 5;"},
        {5, "DELETE FROM {t} WHERE id BETWEEN {id} AND {id} + 30;"},
        {4, "SELECT count(*), total(length(body)) FROM {t} WHERE tag = {tag};"},
        {4, "SELECT tag, substr(body, -4) FROM {t} WHERE id >= {id} ORDER BY id LIMIT 2;"},
    };
    static const std::vector<int> kWeights = [] {
      std::vector<int> weights;
      std::ranges::transform(kWeightedTemplates, std::back_inserter(weights),
                             [](auto& entry) { return entry.first; });
      return weights;
    }();
    const size_t choice = std::discrete_distribution<size_t>(kWeights.begin(), kWeights.end())(random_);
    const std::array<uint64_t, 6> values = {draw(kTableCount), draw(kTableCount), draw(300),
                                            draw(10),          draw(5),           draw(15'000)};
    const auto [table, other_table, id, tag, size_class, size] = values;
    const std::string body = fmt::format("CAST(printf('%.*c', {}, '{}') || {} AS BLOB)",
                                         size_class == 0 ? size : size / 40, tag, id);
    return fmt::format(fmt::runtime(kWeightedTemplates[choice].second),
                       fmt::arg("t", fmt::format("t{}", table)),
                       fmt::arg("other", fmt::format("t{}", other_table)), fmt::arg("id", id),
                       fmt::arg("tag", tag), fmt::arg("body", body));
  }

  std::mt19937_64 random_;
};

// Returns the output, and commits unless a statement failed or `should_commit` is false.
std::string run_transaction(sqlite3* handle, const std::string& sql, bool should_commit = true) {
  std::string output = run_sql(handle, "BEGIN;" + sql + (should_commit ? "COMMIT" : ""));
  if (sqlite3_get_autocommit(handle) == 0) output += run_sql(handle, "ROLLBACK");
  return output;
}

std::string dump_database(sqlite3* handle) {
  std::string dump = run_sql(handle, "SELECT name FROM sqlite_schema ORDER BY name");
  for (int table = 0; table < kTableCount; ++table) {
    dump += run_sql(handle,
                    fmt::format("SELECT * FROM t{0} ORDER BY id; SELECT tag FROM t{0} ORDER BY tag", table));
  }
  return dump;
}

void copy_database(sqlite3* source, sqlite3* destination) {
  sqlite3_backup* backup = sqlite3_backup_init(destination, "main", source, "main");
  QUORATE_CHECK(sqlite3_backup_step(backup, -1) == SQLITE_DONE);
  sqlite3_backup_finish(backup);
}

void require_equal(const std::string& actual, const std::string& expected, std::string_view subject) {
  if (actual == expected) return;
  throw std::logic_error(
      fmt::format("diverged in {}: got '{:.300}', expected '{:.300}'", subject, actual, expected));
}

class Simulation {
 public:
  struct Counts {
    int installs = 0;
    int conflicts = 0;
    int freed_pages = 0;
    int disk_reads = 0;
  };

  Simulation(uint64_t seed, Violation violation)
      : violation_(violation), random_(seed), generator_(seed), file_system_(seed) {
    restart();
    for (int table = 0; table < kTableCount; ++table) {
      open_writer();
      writers_.back().sql = SqlGenerator::make_initial_table(table);
      execute_writer();
      sequence_writer();
    }
    while (commit_index_.value < log_.size()) commit_prefix();
    advance_checkpoint();
    advance_checkpoint();
  }

  Counts run_steps() {
    using Action = void (Simulation::*)();
    const std::array<Action, 11> actions = {
        &Simulation::open_writer,     &Simulation::execute_writer, &Simulation::sequence_writer,
        &Simulation::commit_prefix,   &Simulation::open_reader,    &Simulation::check_reader,
        &Simulation::run_local_block, &Simulation::discard_suffix, &Simulation::advance_checkpoint,
        &Simulation::collect_garbage, &Simulation::restart};
    std::discrete_distribution<size_t> distribution({250, 250, 250, 80, 8, 8, 15, 15, 15, 80, 1});
    for (int step = 0; step < kStepCount; ++step) (this->*actions[distribution(random_)])();
    for (int step = 0; step < 3; ++step) advance_checkpoint();
    return counts_;
  }

 private:
  struct Connection {
    std::unique_ptr<VfsConnection> vfs;
    uint64_t schema_version = 0;
  };
  struct Writer {
    std::unique_ptr<PageTransaction> pages;
    std::string sql;
    std::optional<PageChanges> changes;
    std::string output;
  };
  struct Reader {
    Snapshot snapshot;
    std::string expected_dump;
  };
  struct Entry {
    std::string sql;
    std::vector<PageNumber> written;
  };

  // Returns what `use` returns for one of the connections, attached to `pages`.
  std::string use_connection(PageTransaction& pages, bool runs_ddl,
                             const std::function<std::string(sqlite3*)>& use) {
    Connection& connection = connections_[random_() % connections_.size()];
    const uint64_t schema_version = pages.get_snapshot().get_schema_version();
    const bool can_reuse =
        connection.schema_version == schema_version || violation_ == Violation::kConnectionNotReopened;
    if (connection.vfs && can_reuse) {
      connection.vfs->attach(pages);
    } else {
      connection = {std::make_unique<VfsConnection>(pages, get_wall_time_us), schema_version};
      // A tiny cache makes SQLite spill pages in the middle of a transaction.
      if (random_() % 2 == 0) run_sql(connection.vfs->get_handle(), "PRAGMA cache_size=5");
      if (violation_ == Violation::kNoRollbackJournal)
        run_sql(connection.vfs->get_handle(), "PRAGMA journal_mode=OFF");
    }
    std::string output = use(connection.vfs->get_handle());
    connection.vfs->rethrow_exception();
    connection.vfs->detach();
    if (runs_ddl) connection.schema_version = 0;
    return output;
  }

  std::string run_on_pages(PageTransaction& pages, const std::string& sql, bool should_commit) {
    const bool runs_ddl = sql.find("CREATE") != std::string::npos || sql.find("DROP") != std::string::npos;
    return use_connection(pages, runs_ddl,
                          [&](sqlite3* handle) { return run_transaction(handle, sql, should_commit); });
  }

  void open_writer() {
    if (writers_.size() == kMaxPendingCount) return;
    writers_.push_back({std::make_unique<PageTransaction>(*store_, store_->open_installed_snapshot(),
                                                          Purpose::kInstall, kMaxOverlayBytes),
                        generator_.make_transaction()});
  }

  std::list<Writer>::iterator draw_writer(bool is_executed) {
    std::vector<std::list<Writer>::iterator> candidates;
    for (auto writer = writers_.begin(); writer != writers_.end(); ++writer) {
      if (writer->changes.has_value() == is_executed) candidates.push_back(writer);
    }
    if (candidates.empty()) return writers_.end();
    // The oldest writer mostly waits, so that commits, frees and DDL overtake its snapshot.
    const auto writer = candidates[random_() % candidates.size()];
    return writer == writers_.begin() && writers_.size() > 1 && random_() % 8 != 0 ? writers_.end() : writer;
  }

  void execute_writer() {
    const auto writer = draw_writer(false);
    if (writer == writers_.end()) return;
    writer->output = run_on_pages(*writer->pages, writer->sql, true);
    // Even an execution that will fail validation sees a consistent database.
    if (writer->output.find("malformed") != std::string::npos) require_equal(writer->output, "", writer->sql);
    // Without this, the overlay keeps what SQLite spilled and then rolled back, which must be harmless.
    if (writer->output.find("error: ") != std::string::npos && random_() % 2 == 0)
      writer->pages->drop_overlay();
    writer->changes = writer->pages->take_changes();
  }

  bool has_conflict(const PageTransaction& pages) const {
    for (size_t position = pages.get_snapshot().get_index().value; position < log_.size(); ++position) {
      for (const PageNumber number : log_[position].written) {
        if (number == storage::kHeaderPage && violation_ == Violation::kHeaderPageNotValidated) continue;
        if (std::ranges::count(pages.get_read_set(), number) > 0) return true;
      }
    }
    return false;
  }

  void sequence_writer() {
    const auto writer = draw_writer(true);
    if (writer == writers_.end()) return;
    if (has_conflict(*writer->pages)) {
      ++counts_.conflicts;
      store_->abandon(std::move(*writer->changes));
    } else {
      require_equal(writer->output, run_transaction(installed_.get(), writer->sql), writer->sql);
      Entry& entry = log_.emplace_back(Entry{writer->sql});
      for (const storage::PageWrite& write : writer->changes->written) entry.written.push_back(write.number);
      ++counts_.installs;
      counts_.freed_pages += static_cast<int>(writer->changes->freed.size());
      store_->install(Index{log_.size()}, std::move(*writer->changes));
    }
    writers_.erase(writer);
  }

  void abandon_writers(const std::function<bool(Index)>& should_abandon) {
    writers_.remove_if([&](Writer& writer) {
      if (!should_abandon(writer.pages->get_snapshot().get_index())) return false;
      if (writer.changes) store_->abandon(std::move(*writer.changes));
      return true;
    });
  }

  Index draw_uncommitted_index() {
    return commit_index_ + random_() % (log_.size() - commit_index_.value + 1);
  }

  void commit_prefix() {
    for (const Index target = draw_uncommitted_index(); commit_index_ < target; ++commit_index_) {
      run_transaction(committed_.get(), log_[commit_index_.value].sql);
    }
    store_->commit(commit_index_);
  }

  void collect_garbage() { store_->collect_garbage(); }

  void discard_suffix() {
    const Index index = draw_uncommitted_index();
    abandon_writers([&](Index snapshot_index) { return snapshot_index > index; });
    store_->discard_after(index);
    log_.resize(index.value);
    copy_database(committed_.get(), installed_.get());
    for (size_t position = commit_index_.value; position < log_.size(); ++position) {
      run_transaction(installed_.get(), log_[position].sql);
    }
  }

  void open_reader() {
    readers_.push_back({store_->open_committed_snapshot(), dump_database(committed_.get())});
  }

  void check_reader() {
    if (readers_.empty()) return;
    Reader& reader = readers_.front();
    PageTransaction pages(*store_, std::move(reader.snapshot), Purpose::kLocal, 0);
    require_equal(use_connection(pages, false, dump_database), reader.expected_dump, "a read");
    readers_.pop_front();
  }

  void run_local_block() {
    const std::string sql = generator_.make_transaction() + generator_.make_transaction();
    PageTransaction pages(*store_, store_->open_committed_snapshot(), Purpose::kLocal, kMaxOverlayBytes);
    require_equal(run_on_pages(pages, sql, false), run_transaction(committed_.get(), sql, false), sql);
  }

  // Begins a checkpoint, or writes the one that was begun some steps ago.
  void advance_checkpoint() {
    if (!begun_checkpoint_index_) {
      storage::test::begin_checkpoint(*store_);
      begun_checkpoint_index_ = commit_index_;
      begun_checkpoint_dump_ = dump_database(committed_.get());
      return;
    }
    const Index index = *std::exchange(begun_checkpoint_index_, std::nullopt);
    abandon_writers([&](Index snapshot_index) { return snapshot_index < index; });
    store_->write_checkpoint(storage::skip_pacing);
    const SqliteHandle checkpoint = open_checkpoint(file_system_);
    require_equal(run_sql(checkpoint.get(), "PRAGMA integrity_check"), "ok\n", "integrity_check");
    require_equal(dump_database(checkpoint.get()), begun_checkpoint_dump_, "a checkpoint");
  }

  // Loses the power, and continues from the last checkpoint.
  void restart() {
    writers_.clear();
    readers_.clear();
    begun_checkpoint_index_.reset();
    store_.reset();
    file_system_.lose_power();
    const size_t cache_bytes = random_() % 2 == 0 ? 300 * kKiB : 16 * kMiB;
    store_ = std::make_unique<PageStore>(
        file_system_,
        storage::PageStoreOptions{storage::test::kDirectory, cache_bytes,
                                  [this](bool is_starting) { counts_.disk_reads += is_starting; }});
    commit_index_ = store_->get_checkpoint_metadata().position.index;
    log_.resize(commit_index_.value);
    committed_ = open_plain_sqlite();
    for (const Entry& entry : log_) run_transaction(committed_.get(), entry.sql);
    installed_ = open_plain_sqlite();
    copy_database(committed_.get(), installed_.get());
  }

  const Violation violation_;
  std::mt19937_64 random_;
  SqlGenerator generator_;
  SimulatedFileSystem file_system_;
  std::unique_ptr<PageStore> store_;
  std::array<Connection, 3> connections_;
  std::list<Writer> writers_;
  std::deque<Reader> readers_;
  std::vector<Entry> log_;
  Index commit_index_;
  std::optional<Index> begun_checkpoint_index_;
  std::string begun_checkpoint_dump_;
  SqliteHandle committed_ = open_plain_sqlite();
  SqliteHandle installed_ = open_plain_sqlite();
  Counts counts_;
};

// --gtest_random_seed selects other seeds.
TEST(VfsDifferentialTest, MatchesSerialSqlite) {
  constexpr uint64_t kSeedCount = 10;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Simulation::Counts counts;
    ASSERT_NO_THROW(counts = Simulation(seed, Violation::kNone).run_steps());
    EXPECT_GT(counts.installs, 0);
    EXPECT_GT(counts.conflicts, 0);
    EXPECT_GT(counts.freed_pages, 0);
    EXPECT_GT(counts.disk_reads, 0);
  }
}

class VfsViolationDeathTest : public ::testing::TestWithParam<Violation> {};

// A violation may corrupt the B-trees and fail an internal check, so it runs in a child process.
TEST_P(VfsViolationDeathTest, DivergesFromSerialSqlite) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto run_seeds = [] {
    try {
      for (uint64_t seed = 0; seed < 100; ++seed) Simulation(seed, GetParam()).run_steps();
    } catch (const std::exception& error) {
      abort_on_failed_check(error.what(), std::source_location::current());
    }
  };
  EXPECT_DEATH(run_seeds(), "");
}

INSTANTIATE_TEST_SUITE_P(Rules, VfsViolationDeathTest,
                         ::testing::Values(Violation::kHeaderPageNotValidated,
                                           Violation::kConnectionNotReopened, Violation::kNoRollbackJournal));

}  // namespace
}  // namespace quorate::sql::vfs_test
