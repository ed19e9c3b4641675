// Builds indexes between seeded random writes and changes of the driver, and compares each with its table.
// A reference table without the index gets the same writes, and must give the same answers meanwhile.
#include "sql/long_changes/index_build.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <random>

#include "base/sqlstate.h"
#include "dialect/lock.h"
#include "sql/direct/btree_cursor.h"
#include "sql/long_changes/change_store.h"
#include "sql/long_changes/steps.h"
#include "sqlite/sqlite_value.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr int kKeyCount = 400;
constexpr std::array kTables = {
    "(id BIGINT PRIMARY KEY, a INT, b TEXT COLLATE NOCASE, c FLOAT8, pad TEXT)",
    "(id INT UNIQUE, a INT NOT NULL, b TEXT NOT NULL, c FLOAT8, pad TEXT)",
    "(id INT, a INT NOT NULL, b TEXT, c FLOAT8, pad TEXT, PRIMARY KEY (id)) WITHOUT ROWID",
    "(id INT UNIQUE, a INT, b TEXT COLLATE NOCASE, c FLOAT8, pad TEXT, PRIMARY KEY (b DESC, id)) WITHOUT "
    "ROWID"};
constexpr std::array kIndexes = {"CREATE INDEX built ON t (a)",
                                 "CREATE INDEX built ON t (c DESC, b)",
                                 "CREATE INDEX built ON t (lower(b), (a % 7)) WHERE c > 2",
                                 "CREATE INDEX built ON t (pad, b COLLATE NOCASE)",
                                 "CREATE UNIQUE INDEX built ON t (a)",
                                 "CREATE UNIQUE INDEX built ON t (b DESC, a) WHERE a % 2 = 0",
                                 "CREATE UNIQUE INDEX built ON t (c, a) NULLS NOT DISTINCT",
                                 "CREATE UNIQUE INDEX built ON t (c) WHERE c IS NULL",
                                 "CREATE UNIQUE INDEX built ON t (c) NULLS NOT DISTINCT WHERE c IS NULL",
                                 "ALTER TABLE t ADD CONSTRAINT built UNIQUE (a, b)"};

// Each could use one of those indexes.
constexpr std::array kQueries = {"SELECT count(*) FROM t ",
                                 "SELECT count(*), sum(a) FROM t WHERE a > 30000",
                                 "SELECT count(*) FROM t WHERE c = 3",
                                 "SELECT count(*) FROM t WHERE c IS NULL",
                                 "SELECT count(*) FROM t WHERE lower(b) = 'b1' AND c > 2",
                                 "SELECT sum(id * 40000.0 + a), sum(c), sum(length(pad)) FROM t "};

std::string replace_table(const std::string& text) {
  return absl::StrReplaceAll(text, {{" t ", " reference "}});
}

struct MasterLost {};

struct MasterEnvironment final : TestEnvironment {
  bool is_first_execution() const override { return true; }
};

class SimulatedBuild final : public ChangeDriver, public TestDatabase {
 public:
  explicit SimulatedBuild(uint32_t seed) : random_(seed) {
    for (const char* table : {"t", "reference"})
      run_all({fmt::format("CREATE TABLE {} {}", table, kTables[seed % kTables.size()])});
    for (int count = 0; count < kKeyCount / 2; ++count)
      write_both_tables({user, {{fmt::format("INSERT INTO t VALUES {}", draw_row())}}});
  }

  // Returns the SQLSTATE of the build's failure, or the empty text.
  std::string build_index(const std::string& text) {
    is_unique_ = text.find("UNIQUE") != std::string::npos;
    Statement statement{text};
    set_change_options(statement, {});
    const std::optional<NeededChange> needed = find_needed_change(find_rejection(statement));
    id_ = needed.value().request.compute_id();
    run_step(BeginChange{needed->request, /*lease_id=*/1});
    for (bool is_ready = false; !is_ready;) {
      try {
        step_count_ = 0;
        run_step(TakeOverChange{id_, ++driver_id_});
        read_snapshot([&](TransactionContext&, const SteppedChange& change) { change_ = change; });
        get_index_build_handler().drive_change(*this);
        is_ready = run_step(AdvanceChange{id_, driver_id_, step_count_, {}, /*is_last=*/true});
      } catch (const MasterLost&) {
        ++failover_count;
      } catch (const SqlException& exception) {
        run_step(FailChange{id_, driver_id_, exception.get_error()});
        return exception.get_error().sqlstate;
      }
    }
    write_rows();
    return execute({user, {statement}}).result.error.value_or(Error()).sqlstate;
  }

  // The fields of all entries of the table's indexes, in their stored order.
  std::vector<Value> list_index_fields() {
    std::vector<Value> values;
    Block(*this, &reader).get_executor().inspect_local([&](TransactionContext& context) {
      for (const Row& index : context.connection.run_query(
               "SELECT name FROM sqlite_schema WHERE type = 'index' AND tbl_name = 't'")) {
        const storage::PageNumber root = context.connection.find_root_page(get_text(index[0]));
        const direct::KeyOrder order({FieldOrder{}}, 1);
        storage::StatementPages pages(context.connection.get_pages());
        direct::BtreeCursor cursor;
        cursor.open_tree(pages, root, order, /*is_for_write=*/false);
        std::vector<Datum> fields;
        for (bool has_entry = cursor.move_to_first(); has_entry; has_entry = cursor.move_to_next()) {
          direct::unpack_record(cursor.read_whole_record(), fields);
          // A record may hold an integral REAL as an integer.
          for (const Datum& field : fields)
            values.push_back(field.is_integer() ? Value(static_cast<double>(field.integer))
                                                : copy_datum(field));
        }
      }
    });
    return values;
  }

  int failover_count = 0;

 private:
  const SteppedChange& get_change() const override { return change_; }
  size_t get_step_unit_count() const override { return 1 + random_() % 20; }
  Duration get_snapshot_duration() const override { return {}; }
  void wait_for_steps() override {}
  void check_interrupt() const override {}
  void report_progress(ChangeProgress /*progress*/) override {}

  void read_snapshot(absl::FunctionRef<void(TransactionContext&, const SteppedChange&)> read) override {
    write_rows();
    Block(*this, &reader).get_executor().inspect_local([&](TransactionContext& context) {
      read(context, find_change(context, id_).value());
    });
  }

  void submit_step(std::string payload, size_t /*unit_count*/) override {
    write_rows();
    // Neither an early step, nor one of an earlier driver, may apply.
    EXPECT_FALSE(run_step(AdvanceChange{id_, driver_id_, step_count_ + 1, {}, true, payload}));
    EXPECT_FALSE(run_step(AdvanceChange{id_, driver_id_ - 1, step_count_, {}, true, payload}));
    for (uint32_t count = 1 + random_() % 2; count-- > 0;)
      EXPECT_TRUE(run_step(AdvanceChange{id_, driver_id_, step_count_, {}, false, payload}));
    ++step_count_;
    if (random_() % 12 == 0) throw MasterLost();
  }

  bool run_step(const Step& step) {
    const CommandResult result = execute({user, {make_step_statement(step)}}).result;
    if (result.error) throw SqlException(*result.error);
    return decode_step_result<bool>(result.statements.at(0));
  }

  std::optional<Error> find_rejection(const Statement& statement) {
    storage::PageTransaction pages(store, store.open_installed_snapshot(),
                                   storage::PageTransaction::Purpose::kInstall, kCacheBytes);
    MasterEnvironment master_environment;
    try {
      executor->execute_command(pages, master_environment, {user, {statement}});
    } catch (const SqlException& exception) {
      return exception.get_error();
    }
    return std::nullopt;
  }

  // A duplicate of `a` is rare, so that unique builds both succeed and fail.
  std::string draw_a() { return std::to_string(random_() % 40'000); }
  std::string draw_b() { return fmt::format("'{}{}'", random_() % 2 == 0 ? "b" : "B", random_() % 30); }
  std::string draw_row() {
    return fmt::format("({}, {}, {}, {}, repeat('p', {}))", random_() % kKeyCount, draw_a(), draw_b(),
                       random_() % 5 == 0 ? "NULL" : fmt::to_string(static_cast<double>(random_() % 12) / 2),
                       random_() % 4 == 0 ? random_() % 40'000 : 0);
  }

  void write_rows() {
    for (uint32_t count = random_() % 8; count-- > 0;) {
      const uint32_t id = random_() % kKeyCount;
      const std::string rows = fmt::format("id BETWEEN {} AND {}", id, id + random_() % 6);
      const std::array statements = {
          fmt::format("INSERT INTO t VALUES {}, {}", draw_row(), draw_row()),
          fmt::format("INSERT OR REPLACE INTO t VALUES {}", draw_row()),
          fmt::format("INSERT OR IGNORE INTO t VALUES {}", draw_row()),
          fmt::format("INSERT INTO t VALUES {} ON CONFLICT (id) DO UPDATE SET a = excluded.a", draw_row()),
          fmt::format("DELETE FROM t WHERE {}", rows),
          fmt::format("UPDATE t SET a = a + 1, c = 5 - c WHERE {}", rows),
          fmt::format("UPDATE t SET a = a - 1 WHERE {}", rows),
          fmt::format("UPDATE t SET b = upper(b), pad = '' WHERE {}", rows),
          fmt::format("UPDATE t SET a = a WHERE {}", rows),
          fmt::format("UPDATE OR REPLACE t SET id = {} WHERE id = {}", random_() % kKeyCount, id)};
      Command command{user, {{statements[random_() % statements.size()]}}};
      if (random_() % 4 == 0) {
        // Until its deletion, the row and its copy are duplicates, of which the index may have only one.
        constexpr std::array kClauses = {"", "OR IGNORE", "OR REPLACE"};
        command.statements = {{fmt::format("INSERT {} INTO t SELECT {}, a, b, c, pad FROM t WHERE id = {}",
                                           kClauses[random_() % kClauses.size()], random_() % kKeyCount, id)},
                              {fmt::format("DELETE FROM t WHERE id = {}", id)}};
      }
      // After a savepoint, SQLite runs the statement instead of the direct path.
      command.is_block = random_() % 2 == 0;
      if (command.is_block) command.statements.insert(command.statements.begin(), {"SAVEPOINT s"});
      write_both_tables(std::move(command));
    }
    const std::string query = kQueries[random_() % kQueries.size()];
    EXPECT_EQ(read(query), read(replace_table(query))) << query;
  }

  // The hidden index may refuse a write, but must not change its effect.
  void write_both_tables(Command command) {
    CommandResult result;
    try {
      result = execute(command).result;
    } catch (const SqlException& exception) {
      result.error = exception.get_error();
    }
    if (is_unique_ && result.error && result.error->constraint == "built" &&
        (result.error->sqlstate == kLockNotAvailable || result.error->sqlstate == sqlstate::kUniqueViolation))
      return;
    for (Statement& statement : command.statements) statement.text = replace_table(statement.text);
    const CommandResult expected = execute(command).result;
    const auto summarize_outcome = [](const CommandResult& outcome) {
      std::string summary = outcome.error.value_or(Error()).sqlstate;
      for (const StatementResult& statement : outcome.statements) summary += statement.tag;
      return summary;
    };
    EXPECT_EQ(summarize_outcome(result), summarize_outcome(expected)) << command.statements.back().text;
    EXPECT_EQ(result.error.value_or(Error{sqlstate::kUniqueViolation}).sqlstate, sqlstate::kUniqueViolation);
  }

  mutable std::mt19937 random_;
  bool is_unique_ = false;
  int64_t id_ = 0;
  int64_t driver_id_ = 0;
  uint64_t step_count_ = 0;
  SteppedChange change_;
};

TEST(IndexBuildTest, IndexEqualsItsTableAfterRandomWritesAndFailovers) {
  int failover_count = 0;
  int duplicate_count = 0;
  int unique_count = 0;
  for (uint32_t seed = 0; seed < 2 * kTables.size() * kIndexes.size(); ++seed) {
    const std::string text = kIndexes[seed / kTables.size() % kIndexes.size()];
    if (text.starts_with("ALTER") && seed % kTables.size() == 3) continue;  // It cannot run in steps.
    SCOPED_TRACE(fmt::format("seed {}: {}", seed, text));
    SimulatedBuild build(seed);
    if (const std::string sqlstate = build.build_index(text); sqlstate.empty()) {
      unique_count += text.find("UNIQUE") != std::string::npos ? 1 : 0;
    } else {
      ASSERT_EQ(sqlstate, sqlstate::kUniqueViolation);
      ASSERT_EQ(build.run(text), sqlstate::kUniqueViolation);
      ++duplicate_count;
    }
    const std::vector<Value> fields = build.list_index_fields();
    ASSERT_EQ(build.run("REINDEX t"), "REINDEX");  // By SQLite, in one command.
    ASSERT_TRUE(fields == build.list_index_fields());
    ASSERT_EQ(build.read("SELECT count(*) FROM sqlite_schema WHERE name ~ 'building|tombstones'"), "0");
    failover_count += build.failover_count;
  }
  EXPECT_GT(failover_count, 20);
  EXPECT_GT(duplicate_count, 2);
  EXPECT_GT(unique_count, 10);
}

}  // namespace
}  // namespace quorate::sql
