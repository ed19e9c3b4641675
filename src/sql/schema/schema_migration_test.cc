#include "sql/schema/schema_migration.h"

#include <gmock/gmock.h>

#include "dialect/syntax/ascii.h"
#include "sql/sql_functions.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The text of sqlite_schema, as release 279b3df wrote it.
constexpr const char* kLegacySchema[] = {
    R"(CREATE TABLE t (id INT NOT NULL DEFAULT (quorate_nextval('serial_1')) PRIMARY KEY, email TEXT
      CHECK (email LIKE 'a%' OR email > 'b'), cents BIGINT CHECK (cents * 0.1 <> 0.3), amount
      NUMERIC(8,2) DEFAULT  (1.5), d DATE DEFAULT  (quorate_add_days(date(now()) , 30)), z TIMESTAMPTZ
      DEFAULT  (quorate_add_interval(now() ,  '1 day', -1)), j JSONB TEXT, ok BOOLEAN DEFAULT  (1),
      folded TEXT GENERATED ALWAYS AS (quorate_assign(lower(email), 25, 25, -1, -1)) STORED, tax
      NUMERIC(8,2) GENERATED ALWAYS AS (quorate_assign(quorate_multiply(amount , 0.35), 1700, 1700, 8,
      2)) VIRTUAL))",
    R"(CREATE UNIQUE INDEX by_email ON t (lower(email)))",
    R"(CREATE INDEX by_kind ON t ((j ->> 'kind')) WHERE ok)",
    R"(CREATE INDEX by_year ON t ((date_part('year',  d))))",
    R"(CREATE INDEX by_round ON t (quorate_assign(quorate_round(quorate_divide(amount , 3), 1), 1700,
      1700, -1, 1), (quorate_cast(cents, 20, 25, -1, -1))) WHERE quorate_fold_case(email) LIKE
      quorate_fold_case('a%') ESCAPE '\')",
    R"(CREATE INDEX by_tax ON t (tax))",
    R"(CREATE VIEW v AS SELECT sum(cents) / 100 AS total, quorate_cast(quorate_avg(amount), 1700, 1700,
      -1, 2) AS mean, min(ok) AS ok, group_concat(email, ',') AS emails, quorate_add_days(max(d) , -(
      3)) AS day FROM t WHERE (NOT quorate_match(email , 'x')) AND id IN (SELECT quorate_assign(value,
      0, 20, -1, -1) FROM (SELECT coalesce('[1,2,3]', '[null]') AS elements), json_each(elements)))",
    R"(CREATE TABLE log (n INTEGER, s VARCHAR(5)))",
    R"(CREATE TRIGGER g AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (quorate_assign(round(new.cents *
      0.35), 701, 20, -1, -1), quorate_assign(quorate_left(new.email, 2), 25, 1043, 5, -1)); INSERT INTO
      log WITH quorate_source(c1, c2) AS (SELECT cents, email FROM t WHERE id = 0) SELECT c1,
      quorate_assign(c2, 25, 1043, 5, -1) FROM quorate_source WHERE 1 ; END)",
};

// Returns the warnings. `rows` have the columns id, email and cents.
std::vector<std::string> load_and_migrate(TestDatabase& database, const std::string& rows) {
  const auto run_transaction =
      [&](absl::FunctionRef<storage::PageChanges(storage::PageTransaction&)> execute) {
        storage::PageTransaction pages(database.store, database.store.open_installed_snapshot(),
                                       storage::PageTransaction::Purpose::kInstall,
                                       TestDatabase::kCacheBytes);
        database.install_pages(execute(pages));
      };
  run_transaction([&](storage::PageTransaction& pages) {
    TransactionContext context(pages, JournalMode::kOff);
    context.inputs.reset(&database.environment);
    register_sql_functions(context);
    // That release folded only ASCII letters.
    context.connection.register_function("lower", 1, SQLITE_DETERMINISTIC, [](std::span<Value> arguments) {
      return to_lower(get_text(arguments[0]));
    });
    context.connection.begin_transaction();
    context.connection.run_as_ddl([&] {
      for (const char* definition : kLegacySchema) context.connection.run_query(definition);
    });
    context.connection.run_query(
        R"(INSERT INTO t (id, email, cents, j) SELECT *, '{"kind": 7}' FROM (VALUES )" + rows + ")");
    context.connection.commit_transaction();
    return pages.take_changes();
  });
  return migrate_schema(run_transaction, {});
}

TEST(SchemaMigrationTest, DefinitionsGiveCurrentAnswers) {
  TestDatabase database;
  EXPECT_THAT(load_and_migrate(database, "(1, 'aÉ', 1250)"), ElementsAre(HasSubstr("\"folded\" of table")));
  EXPECT_EQ(database.read("SELECT total = 12.5, mean = 1.5, ok, emails, day FROM v"), "1|1|1|aÉ|2026-05-12");
  EXPECT_EQ(database.read("SELECT folded, (SELECT count(*) FROM log) FROM t"), "aé|0");
  EXPECT_EQ(database.run("UPDATE t SET cents = 3"), "23514");
  EXPECT_EQ(database.run("UPDATE t SET email = 'Ab'"), "23514");
  database.run_all({"UPDATE t SET cents = 170", "SELECT setval('t_id_seq', 41)"});
  EXPECT_EQ(database.read("SELECT * FROM log"), "60|aÉ");
  EXPECT_EQ(database.run("INSERT INTO t DEFAULT VALUES RETURNING id, d, z::date"),
            "42|2026-05-15|2026-04-14");
  EXPECT_EQ(database.run("INSERT INTO t (email) VALUES ('aé')"), "23505");
}

TEST(SchemaMigrationTest, IndexesServeTheirQueries) {
  TestDatabase database;
  load_and_migrate(database, "(1, 'aÉ', 1250)");
  for (const std::string condition :
       {"lower(email) = 'aé'", "j ->> 'kind' = '7' AND ok", "extract(year FROM d) = 2026", "tax = 0.53",
        "round(amount / 3, 1) = 0.5 AND cents::text = '1250' AND email ILIKE 'a%'"}) {
    EXPECT_THAT(database.read("EXPLAIN QUERY PLAN SELECT id FROM t WHERE " + condition), HasSubstr("SEARCH"))
        << condition;
    EXPECT_EQ(database.read("SELECT id FROM t WHERE " + condition), "1") << condition;
  }
}

TEST(SchemaMigrationTest, RowsThatContradictADefinitionStay) {
  TestDatabase database;
  EXPECT_THAT(
      load_and_migrate(database, "(1, 'aÉ', 3), (2, 'aé', 4)"),
      ElementsAre(HasSubstr("by_email"), HasSubstr("\"folded\" of table"), HasSubstr("CHECK (cents")));
  EXPECT_EQ(database.run("UPDATE t SET cents = 3 WHERE lower(email) = 'aé'"), "UPDATE 2");
  EXPECT_THAT(database.read("EXPLAIN QUERY PLAN SELECT id FROM t WHERE lower(email) = 'aé'"),
              HasSubstr("by_email_lookup"));
  EXPECT_EQ(database.run("INSERT INTO t (id, email) VALUES (3, 'aé')"), "23505");
}

}  // namespace
}  // namespace quorate::sql
