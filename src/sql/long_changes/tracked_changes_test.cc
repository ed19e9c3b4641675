// Runs ALTER TABLE in steps between random writes and changes of master, beside a database that gets the same
// writes and runs the statement at once. Every result must be the same in both.
#include <gtest/gtest.h>

#include <random>

#include "sql/long_changes/change_handler.h"
#include "sql/long_changes/change_store.h"
#include "sql/long_changes/steps.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

constexpr int kKeyCount = 150;
constexpr int kSeedCount = 6;

struct MasterLost {};

class Comparison final : public ChangeDriver {
 public:
  // `table_options` is empty or WITHOUT ROWID. With `has_violations`, a few writes break each tested rule.
  Comparison(uint32_t seed, std::string_view key, std::string_view table_options, bool has_violations)
      : random_(seed), has_violations_(has_violations) {
    stepped_.environment.rejects_statements = true;
    run_on_both("CREATE TABLE parents (id INT PRIMARY KEY, code TEXT UNIQUE, visits INT)");
    run_on_both(fmt::format(
        "CREATE TABLE items (id INTEGER NOT NULL, part INT NOT NULL, tag INT UNIQUE, parent_id INT, "
        "amount INT, {}) {}",
        key, table_options));
    run_on_both("CREATE INDEX by_amount ON items (amount, parent_id)");
    run_on_both("CREATE TRIGGER skip AFTER UPDATE ON items BEGIN SELECT RAISE(IGNORE); END");
    run_on_both("INSERT INTO parents SELECT g, 'c' || g, 0 FROM generate_series(0, 19) g");
    run_on_both(fmt::format("INSERT INTO items SELECT g, g % 3, g, g % 10, g FROM generate_series(1, {}) g",
                            kKeyCount));
  }

  std::string run_on_both(const std::string& text) {
    const std::string expected = reference_.run(text);
    EXPECT_EQ(stepped_.run(text), expected) << text;
    return expected;
  }

  // Returns the statement's result.
  std::string alter_table(const std::string& text) {
    Statement statement{text};
    set_change_options(statement, {});
    CommandResult result = run_stepped(statement);
    while (const std::optional<NeededChange> needed = find_needed_change(result.error)) {
      ++change_count;
      result.error = run_change(needed->request);
      if (!result.error) result = run_stepped(statement);
      run_step(AbortChange{kLeaseId});
    }
    const std::string summary = summarize_result(result);
    EXPECT_EQ(summary, reference_.run(text)) << text << ": " << result.error.value_or(Error()).message;
    run_on_both("SELECT count(*) FROM sqlite_schema WHERE name ~ 'tracker|shadow|replaced'");
    write_rows(20);
    compare_rows();
    return summary;
  }

  int change_count = 0;

 private:
  static constexpr int64_t kLeaseId = 1;

  CommandResult run_stepped(const Statement& statement) {
    try {
      return stepped_.execute({"admin", {statement}}).result;
    } catch (const SqlException& exception) {
      return {.error = exception.get_error()};
    }
  }

  void run_step(const Step& step) {
    if (const std::optional<Error> error = run_stepped(make_step_statement(step)).error)
      throw SqlException(*error);
  }

  std::optional<Error> run_change(const ChangeRequest& request) {
    run_step(BeginChange{request, kLeaseId});
    change_.id = request.compute_id();
    for (;;) {
      try {
        run_step(TakeOverChange{change_.id, ++driver_id_});
        step_count_ = 0;
        read_snapshot([&](TransactionContext&, const SteppedChange& change) { change_ = change; });
        get_change_handler(request.kind).drive_change(*this);
        run_step(AdvanceChange{change_.id, driver_id_, step_count_, {}, /*is_last=*/true});
        write_rows(5);
        return std::nullopt;
      } catch (const MasterLost&) {
        continue;
      } catch (const SqlException& exception) {
        return exception.get_error();
      }
    }
  }

  const SteppedChange& get_change() const override { return change_; }
  size_t get_step_unit_count() const override { return 7; }
  void wait_for_steps() override {}
  void check_interrupt() const override {}
  void report_progress(ChangeProgress) override {}

  void read_snapshot(absl::FunctionRef<void(TransactionContext&, const SteppedChange&)> read) override {
    write_rows(3);
    TestDatabase::Block(stepped_).get_executor().inspect_local(
        [&](TransactionContext& context) { read(context, find_change(context, change_.id).value()); });
  }

  void submit_step(std::string payload, size_t) override {
    if (draw_number(20) == 0) throw MasterLost();
    write_rows(2);
    run_step(AdvanceChange{change_.id, driver_id_, step_count_++, {}, /*is_last=*/false, payload});
  }

  int draw_number(int count) { return static_cast<int>(random_() % count); }

  void write_rows(int max_count) {
    for (int count = draw_number(max_count + 1); count > 0; --count) run_on_both(draw_write());
  }

  std::string draw_write() {
    const int id = draw_number(2 * kKeyCount) - kKeyCount / 2;
    const int other = draw_number(2 * kKeyCount) - kKeyCount / 2;
    const int parent_id = draw_number(10);
    const std::string row =
        fmt::format("items (id, part, tag, parent_id, amount) VALUES ({0}, 0, '{1}', {2}, '{3}')", id, other,
                    parent_id, draw_number(90));
    const std::vector<std::string> writes = {
        fmt::format("INSERT INTO {}", row), fmt::format("INSERT OR IGNORE INTO {}", row),
        fmt::format("INSERT OR REPLACE INTO {}", row),
        fmt::format("INSERT INTO {} ON CONFLICT (tag) DO UPDATE SET amount = excluded.amount", row),
        fmt::format("UPDATE items SET amount = '{2}', parent_id = {1} WHERE id BETWEEN {0} AND {0} + 3", id,
                    parent_id, draw_number(90)),
        fmt::format("UPDATE items SET id = {} WHERE id = {}", other, id),
        fmt::format("UPDATE OR REPLACE items SET tag = '{}' WHERE id = {}", other, id),
        fmt::format("DELETE FROM items WHERE id BETWEEN {0} AND {0} + 1", id),
        fmt::format("UPDATE parents SET visits = visits + 1, id = id WHERE id = {}", parent_id),
        fmt::format("DELETE FROM parents WHERE id = {}", parent_id + 10),
        // These move a violating row behind the scan, and repair the rows.
        "UPDATE items SET id = -id - 999 WHERE id > 99 AND (coalesce(amount::int, -1) < 0 OR parent_id = 99)",
        "INSERT INTO parents SELECT g, 'c' || g, 0 FROM generate_series(0, 9) g ON CONFLICT DO NOTHING"};
    const std::vector<std::string> violations = {
        fmt::format("UPDATE items SET amount = NULL WHERE id = {}", id),
        fmt::format("UPDATE items SET amount = '-40000' WHERE id = {}", id),
        fmt::format("INSERT INTO items (id, part, parent_id, amount) VALUES ({}, 1, 99, '-50000')", id),
        fmt::format("DELETE FROM parents WHERE id = {}", parent_id),
        fmt::format("UPDATE parents SET id = id + 100 WHERE id = {}", parent_id),
        fmt::format("REPLACE INTO parents VALUES (200, 'c{}', 0)", parent_id)};
    const std::vector<std::string>& choices = has_violations_ && draw_number(6) == 0 ? violations : writes;
    return choices[draw_number(static_cast<int>(choices.size()))];
  }

  void compare_rows() {
    run_on_both("SELECT id, part, tag, parent_id, amount FROM items NOT INDEXED ORDER BY id, part");
    run_on_both(
        "SELECT amount, parent_id, id FROM items INDEXED BY by_amount WHERE amount IS NOT NULL ORDER BY 1, "
        "2, 3");
    run_on_both("SELECT count(*), sum(id) FROM items WHERE tag > '-1000'");
    run_on_both("SELECT type, name, sql FROM sqlite_schema WHERE tbl_name = 'items' ORDER BY name");
  }

  std::mt19937 random_;
  const bool has_violations_;
  TestDatabase stepped_;
  TestDatabase reference_;
  SteppedChange change_;
  int64_t driver_id_ = 0;
  uint64_t step_count_ = 0;
};

class TrackedChangeTest : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  // The statement must take steps. It must succeed unless rows violate it, and with such rows sometimes fail.
  static void compare_statement(const std::string& text, const char* violation_code,
                                const std::string& preparation = "") {
    const auto [key, table_options] = GetParam();
    int failure_count = 0;
    for (uint32_t seed = 0; seed < kSeedCount || (violation_code != nullptr && failure_count < 3); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      const bool has_violations = seed >= 2 && violation_code != nullptr;
      Comparison comparison(seed, key, table_options, has_violations);
      if (!preparation.empty()) comparison.run_on_both(preparation);
      const std::string result = comparison.alter_table(text);
      ASSERT_EQ(comparison.change_count, 1);
      ASSERT_FALSE(HasFailure());
      ASSERT_LT(seed, 100);
      if (result == "ALTER TABLE") continue;
      ASSERT_TRUE(has_violations) << result;
      ASSERT_EQ(result, violation_code);
      ++failure_count;
    }
  }
};

TEST_P(TrackedChangeTest, AddForeignKey) {
  compare_statement("ALTER TABLE items ADD FOREIGN KEY (parent_id) REFERENCES parents ON DELETE CASCADE",
                    "23503");
}

TEST_P(TrackedChangeTest, AddCheck) {
  compare_statement("ALTER TABLE items ADD CHECK (items.amount >= 0)", "23514");
}

TEST_P(TrackedChangeTest, SetNotNull) {
  compare_statement("ALTER TABLE items ALTER amount SET NOT NULL", "23502");
}

TEST_P(TrackedChangeTest, ValidateConstraint) {
  compare_statement("ALTER TABLE items VALIDATE CONSTRAINT positive", nullptr,
                    "ALTER TABLE items ADD CONSTRAINT positive CHECK (amount >= 0) NOT VALID");
}

TEST_P(TrackedChangeTest, NarrowType) {
  compare_statement("ALTER TABLE items ALTER amount TYPE SMALLINT USING amount + 1", "22003");
}

TEST_P(TrackedChangeTest, ChangeTwoIndexedTypesBesideAnInvalidCheck) {
  compare_statement(
      "ALTER TABLE items ALTER amount TYPE TEXT, ALTER tag TYPE NUMERIC(8, 1), ALTER tag SET DEFAULT 5",
      nullptr, "ALTER TABLE items ADD CHECK (parent_id <> 3) NOT VALID");
}

TEST_P(TrackedChangeTest, AddStoredColumn) {
  compare_statement("ALTER TABLE items ADD twice INT NOT NULL GENERATED ALWAYS AS (amount * 2) STORED",
                    "23502");
}

TEST_P(TrackedChangeTest, AddColumnWithVolatileDefault) {
  const auto [key, table_options] = GetParam();
  Comparison comparison(1, key, table_options, /*has_violations=*/false);
  EXPECT_EQ(comparison.alter_table("ALTER TABLE items ADD token UUID NOT NULL DEFAULT gen_random_uuid()"),
            "ALTER TABLE");
  EXPECT_EQ(comparison.change_count, 1);
  EXPECT_EQ(comparison.run_on_both("SELECT count(DISTINCT token) = count(*) FROM items"), "1");
}

TEST(TrackedKeyChangeTest, RowsKeepTheirRowidsWhenTheKeyStopsBeingTheRowid) {
  for (const char* action : {"ALTER id TYPE NUMERIC(9, 1)", "DROP CONSTRAINT items_pkey"}) {
    Comparison comparison(1, "PRIMARY KEY (id)", "", /*has_violations=*/false);
    EXPECT_EQ(comparison.alter_table(fmt::format("ALTER TABLE items {}", action)), "ALTER TABLE");
    EXPECT_EQ(comparison.change_count, 1);
  }
}

INSTANTIATE_TEST_SUITE_P(RowKeys, TrackedChangeTest,
                         testing::Values(std::pair("PRIMARY KEY (id)", ""),
                                         std::pair("PRIMARY KEY (part, id)", ""),
                                         std::pair("PRIMARY KEY (part, id)", "WITHOUT ROWID")));

}  // namespace
}  // namespace quorate::sql
