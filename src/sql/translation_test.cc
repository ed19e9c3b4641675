// Runs translated statements on the executor, and checks the values and types that a client gets.
#include <gmock/gmock.h>

#include "dialect/types/wire_format.h"
#include "testing/test_database.h"

namespace quorate::sql {
namespace {

using enum Type;
using testing::ElementsAre;

class TranslationTest : public testing::Test {
 protected:
  // Returns the SQLSTATE, the tag, or the rows in the wire's text format, as "1|a;2|b".
  std::string run(const std::string& text, std::vector<Value> parameters = {}, std::vector<Type> types = {}) {
    const CommandResult result =
        database_.execute({"admin", {{text, std::move(types), std::move(parameters)}}}).result;
    if (result.error || result.statements.back().columns.empty()) return summarize_result(result);
    StatementResult rows = result.statements.back();
    for (size_t index = 0; index < rows.values.size(); ++index) {
      if (std::holds_alternative<Null>(rows.values[index])) continue;
      std::string field;
      append_text_value(field, rows.values[index], rows.columns[index % rows.columns.size()].type);
      rows.values[index] = field;
    }
    return format_rows(rows);
  }

  void expect_results(std::initializer_list<std::pair<std::string, std::string>> cases) {
    for (const auto& [text, expected] : cases) EXPECT_EQ(run(text), expected) << text;
  }

  StatementDescription describe_statement(const std::string& text) {
    return TestDatabase::Block(database_).get_executor().describe_local("admin", text, {});
  }

  std::vector<Type> get_column_types(const std::string& text) {
    std::vector<Type> types;
    for (const Column& column : describe_statement(text).columns) types.push_back(column.type);
    return types;
  }

  void create_typed_table() {
    database_.run_all(
        {"CREATE TABLE t (i INTEGER, r FLOAT, s VARCHAR(5), b BOOLEAN, n NUMERIC(12,2), d DATE, "
         "ts TIMESTAMP, tz TIMESTAMP WITH TIME ZONE, u UUID, j JSON, y BYTEA)"});
  }

  TestDatabase database_;
};

TEST_F(TranslationTest, RefusesColumnTypesThatWouldGetNumericAffinity) {
  for (const char* type : {"TIMETZ", "TIME WITH TIME ZONE", "BIT(4)", "REGCLASS"})
    EXPECT_EQ(run(fmt::format("CREATE TABLE t (a {})", type)), "0A000") << type;
  expect_results({{"CREATE TABLE t (a STRING)", "42704"}, {"CREATE TABLE t (a ANY)", "42704"}});
  expect_results({{"CREATE TABLE t (a ANY) STRICT", "CREATE TABLE"},
                  {"INSERT INTO t VALUES ('007') RETURNING a", "007"},
                  {"CREATE VIEW v AS SELECT TIME '9:30' AS at, mod(7, 4) AS rest", "CREATE VIEW"},
                  {"SELECT * FROM v WHERE at = '0930'", "09:30:00|3"},
                  {"SELECT '25:00'::time", "22008"},
                  {"SELECT TIME '09:30' + 1", "42883"}});
}

TEST_F(TranslationTest, UntypedParameterFollowsTheValueOfAnUntypedColumn) {
  database_.run_all({"CREATE TABLE t (a)", "INSERT INTO t VALUES (5), (20), ('07'), ('2')"});
  EXPECT_EQ(run("SELECT a FROM t WHERE a < $1", {"10"}), "5;07");
  EXPECT_EQ(run("SELECT a FROM t WHERE $1 <= t.a", {"10"}), "20;2");
  EXPECT_EQ(run("SELECT a FROM t WHERE $1 = a", {"5"}), "5");
  EXPECT_EQ(run("SELECT a FROM t WHERE (a, 1) = ($1, 1)", {"20"}), "20");
  EXPECT_EQ(run("SELECT a FROM t WHERE a BETWEEN $1 AND $2", {"4", "30"}), "5;20");
  EXPECT_EQ(run("SELECT $1 = json_extract('[5]', '$[0]')", {"5"}), "t");
}

TEST_F(TranslationTest, UntypedParameterMatchesNumbersAndTextInEachFormOfEquality) {
  database_.run_all({"CREATE TABLE t (id INT, a, b)",
                     "INSERT INTO t VALUES (1, 7, 'y'), (2, '7', 1), (3, '07', 1), (4, 'x', NULL), (5, NULL, "
                     "1), (6, 1.5, NULL)"});
  for (const char* condition : {"a = ($1)",
                                "($1) = a",
                                "a IN (($1))",
                                "CASE a WHEN $1 THEN true END",
                                "CASE +a WHEN 'z' THEN false WHEN $1 THEN true END",
                                "CASE $1 WHEN b THEN false WHEN a THEN true END",
                                "nullif(a, $1) IS NULL AND a IS NOT NULL",
                                "nullif($1, +a) IS NULL",
                                "$1 IN (b, a)",
                                "$1 IN (a, 'z')",
                                "$1 IN (SELECT t.a)",
                                "$1 = ANY(SELECT t.a)",
                                "($1, id) IN (SELECT a, id FROM t)",
                                "($1, 1) IN ((b, 1), (a, 1))",
                                "(a, 1) IN (($1, 1), ('z', 2))",
                                "a = ANY(ARRAY[$1, 'z'])",
                                "NOT a <> ALL(ARRAY[$1])",
                                "$1 = ANY(ARRAY[b, a])",
                                "a IS NOT DISTINCT FROM ($1)",
                                "$1 BETWEEN a AND +a"}) {
    for (const auto& [parameter, expected] : {std::pair("7", "1;2"), {"07", "3"}, {"x", "4"}, {"1.5", "6"}})
      EXPECT_EQ(run(std::string("SELECT id FROM t WHERE ") + condition, {parameter}), expected) << condition;
  }
  EXPECT_EQ(run("SELECT CASE coalesce(a, random()) WHEN $1 THEN 1 END FROM t", {"7"}), "42P18");
}

TEST_F(TranslationTest, UntypedParameterIsOrderedLikeEachUntypedValue) {
  database_.run_all(
      {"CREATE TABLE t (a, b)", "INSERT INTO t VALUES (20, 30), (NULL, 20), ('20', '9'), (5, '6')"});
  EXPECT_EQ(run("SELECT greatest(a, $1), least($1, b) FROM t", {"7"}), "20|7;7|7;7|7;7|6");
  EXPECT_EQ(run("SELECT $1 NOT BETWEEN a AND b FROM t", {"7"}), "t;NULL;f;t");
}

TEST_F(TranslationTest, CopyOfAnUntypedParameterKeepsAHighNumber) {
  database_.run_all({"CREATE TABLE t (a)", "INSERT INTO t VALUES ('x')"});
  std::string query = "SELECT count(*) FROM t WHERE 'y' IN ('z'";
  for (int number = 1; number < 1000; ++number) query += ", $" + std::to_string(number);
  std::vector<Value> parameters(999, "y");
  parameters.emplace_back("x");
  for (const char* condition :
       {"$1000 = a", "nullif(a, $1000) IS NULL", "CASE a WHEN $1000 THEN true END", "$1000 IN (a)"})
    EXPECT_EQ(run(query + ") AND " + condition, parameters), "1") << condition;
}

TEST_F(TranslationTest, ProcedureDefinitionMayBeginWithComments) {
  database_.run_all({"\n/*r2*/\n/*r3*/CREATE PROCEDURE p() AS $$ SELECT mod(9007199254740993, 10)::int $$"});
  EXPECT_EQ(run("CALL p()"), "3");
}

TEST_F(TranslationTest, RefusesWhatWouldGiveAWrongValue) {
  create_typed_table();
  expect_results({
      {"SELECT sum(d) FROM t", "42883"},
      {"SELECT avg(tz) FROM t", "42883"},
      {"SELECT sum(json_extract('[9007199254740993]', '$[0]'))", "22003"},
      {"SELECT sum(('[9007199254740993]'::json ->> 0)::bigint)", "9007199254740993"},
      {"SELECT 1 FROM t JOIN (SELECT i AS d FROM t) USING (d)", "42804"},
      {"SELECT count(*) FROM t JOIN (SELECT ts AS tz FROM t) USING (tz)", "0"},
  });
}

TEST_F(TranslationTest, InvalidReferencesHavePostgresSqlstates) {
  create_typed_table();
  expect_results({
      {"INSERT INTO t (i) VALUES (1) ON CONFLICT (i) DO NOTHING", "42P10"},
      {"SELECT i FROM t ORDER BY 2", "42P10"},
      {"SELECT i FROM t UNION SELECT i FROM t ORDER BY r", "0A000"},
      {"SELECT row_number() FROM t", "42809"},
  });
}

TEST_F(TranslationTest, NumericArithmeticIsExact) {
  database_.run_all(
      {"CREATE TABLE m (id INTEGER PRIMARY KEY, a NUMERIC(12,2), q INTEGER)",
       "INSERT INTO m VALUES (1, 0.10, 3), (2, 0.20, 1), (3, 25.00, 2), (4, 1.005, 7), (5, '-1.005', 0)"});
  expect_results({
      {"SELECT a FROM m ORDER BY a", "-1.01;0.10;0.20;1.01;25.00"},
      {"SELECT a + 0.20, a + 0.20 = 0.3, -a, abs(-a) FROM m WHERE id = 1", "0.30|t|-0.10|0.10"},
      {"SELECT a / 2, a / q, a % 7, a / 3 * 3, a / 3 FROM m WHERE id = 3",
       "12.5000000000000000|12.5000000000000000|4.00|24.9999999999999999|8.3333333333333333"},
      {"SELECT sum(a), avg(a), min(a), max(a) FROM m WHERE id < 3", "0.30|0.15000000000000000000|0.10|0.20"},
      {"SELECT sum(a) OVER (ORDER BY id ROWS 1 PRECEDING) FROM m WHERE id < 4", "0.10;0.30;25.20"},
      {"SELECT sum(a * q) FILTER (WHERE id < 3), coalesce(sum(a) FILTER (WHERE id > 9), 0) FROM m", "0.50|0"},
      {"SELECT a * (1 + 0.1), a + q * 0.1, round(a * 0.15, 2), round(a) FROM m WHERE id = 1",
       "0.110|0.40|0.02|0"},
      {"SELECT a * CASE WHEN q > 1 THEN 0.7 ELSE 1 END FROM m WHERE id = 1", "0.070"},
      {"SELECT a::text, a || '', a::int, a::float8 FROM m WHERE id = 3", "25.00|25.00|25|25"},
      {"SELECT 0.1::numeric + 0.2, '1.50'::numeric, 2.5::int, 1.005::numeric(5,2)", "0.3|1.50|3|1.01"},
      {"SELECT x + x + x FROM (SELECT a AS x FROM m WHERE id = 1)", "0.30"},
      {"UPDATE m SET a = a / 3 WHERE id = 3 RETURNING a", "8.33"},
      {"UPDATE m SET a = 9999999999.995", "22003"},
      {"SELECT a / 0 FROM m", "22012"},
      {"SELECT round((SELECT avg(a) FROM m WHERE id < 4) * 1.1, 2), (SELECT 1 / 3::numeric) * 1.1",
       "3.16|0.366666666666666666663"},
      {"UPDATE m AS x SET q = 1 WHERE x.id = 1 RETURNING m.a, *", "0.10|1|0.10|1"},
      {"SELECT 123456789.123::numeric * 123456789.123", "15241578780560891.109129"},
      {"SELECT round(123456789.123::numeric * 12345.6789, 2)", "1524157876537.57"},
  });
  EXPECT_EQ(run("UPDATE m SET a = a + $1 WHERE id = 1 RETURNING a", {"0.3333333333333333333333333333"}),
            "0.43");
}

TEST_F(TranslationTest, InfersParameterTypes) {
  create_typed_table();
  const auto infer_types = [&](const std::string& text) { return describe_statement(text).parameter_types; };
  EXPECT_THAT(infer_types("INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)"),
              ElementsAre(kInt4, kFloat8, kVarchar, kBoolean, kNumeric, kDate, kTimestamp, kTimestampTz,
                          kUuid, kJson, kBytea));
  EXPECT_THAT(infer_types("SELECT s FROM t WHERE $2 < d AND $3 GROUP BY s HAVING sum(i) > $1 LIMIT $4"),
              ElementsAre(kInt8, kDate, kBoolean, kInt8));
  EXPECT_THAT(
      infer_types(
          "UPDATE t SET i = i + $1 + $2, u = coalesce($3, u) WHERE (d, r) > ($4, $5) WITH (request_id = $6)"),
      ElementsAre(kInt4, kInt4, kUuid, kDate, kFloat8, kText));
  EXPECT_THAT(
      infer_types("SELECT $1::int, 1 FROM t WHERE i = ANY($2) AND $3 IN (SELECT u FROM t) AND s LIKE $4"),
      ElementsAre(kInt4, kInt4Array, kUuid, kText));
  EXPECT_THAT(infer_types("INSERT INTO t (d, b) SELECT $1, $2"), ElementsAre(kDate, kBoolean));
  database_.run_all({"INSERT INTO t (i, s) VALUES (5, 'a'), (7, 'a')"});
  EXPECT_EQ(run("SELECT s FROM t GROUP BY s HAVING sum(i) > $1", {"10"}), "a");
  EXPECT_EQ(run("SELECT s FROM t GROUP BY s HAVING sum(i) > $1", {"10"}, {kVarchar}), "42883");
  EXPECT_EQ(run("SELECT $2::int - $1::int", {"1", "3"}), "2");
}

TEST_F(TranslationTest, ComparesUntypedValues) {
  database_.run_all({"CREATE TABLE w (n, s, at TIMESTAMP DEFAULT (datetime('now')))",
                     "INSERT INTO w (n, s) VALUES (5, 'x')"});
  EXPECT_EQ(run("SELECT +n = $1, +n <> $1, +s IN ($1, $2) FROM w", {"5", "x"}), "t|f|t");
  EXPECT_EQ(run("SELECT +n < $1 FROM w", {"10"}), "42P18");
  EXPECT_EQ(run("SELECT sum(n) > $1, max(n) * 2 > $1 FROM w", {"1"}), "t|t");
  EXPECT_EQ(run("SELECT n / 2, n / 2.0, n / 0, s IN ('x', 5), CAST(s AS INTEGER) FROM w"), "2|2.5|NULL|t|0");
  EXPECT_EQ(run("SELECT at > datetime('now', '-1 day'), strftime('%Y', at) + 1 FROM w"), "t|2027");
}

TEST_F(TranslationTest, DescribesResultColumns) {
  create_typed_table();
  database_.run_all(
      {"CREATE VIEW v AS SELECT n * 2 AS twice, '2026-01-01'::date AS day, d + 1 AS next, i::text FROM t"});
  EXPECT_THAT(
      get_column_types("SELECT count(*), sum(i), sum(r), avg(i), EXISTS (SELECT 1), max(d), now() FROM t"),
      ElementsAre(kInt8, kInt8, kFloat8, kNumeric, kBoolean, kDate, kTimestampTz));
  EXPECT_THAT(get_column_types("SELECT coalesce(j, '{}'), coalesce(j::text, 'none') FROM t"),
              ElementsAre(kJson, kText));
  EXPECT_THAT(get_column_types("SELECT * FROM v"), ElementsAre(kNumeric, kDate, kDate, kText));
  EXPECT_THAT(get_column_types("SELECT NULL, 1 UNION SELECT u, r FROM t"), ElementsAre(kUuid, kFloat8));
  EXPECT_THAT(get_column_types("WITH RECURSIVE c(x) AS (SELECT 1 UNION SELECT x + 1 FROM c) SELECT x FROM c"),
              ElementsAre(kInt4));
  EXPECT_THAT(
      describe_statement("SELECT count(*), I, t.i::text, 1, 2 AS \"Two\" FROM t GROUP BY t.i").columns,
      ElementsAre(Column{"count", kInt8}, Column{"i", kInt4}, Column{"i", kText}, Column{"?column?", kInt4},
                  Column{"Two", kInt4}));
  EXPECT_EQ(
      describe_statement("SELECT * FROM t JOIN v AS w (n) USING (n) NATURAL JOIN (SELECT 1 AS r, 2 AS z)")
          .columns.size(),
      15);
}

TEST_F(TranslationTest, StoresOneFormOfEachInstant) {
  database_.run_all(
      {"CREATE TABLE e (at TIMESTAMPTZ DEFAULT now(), day DATE DEFAULT CURRENT_DATE, "
       "local TIMESTAMP(0) WITHOUT TIME ZONE DEFAULT CURRENT_TIMESTAMP)",
       "INSERT INTO e DEFAULT VALUES", "INSERT INTO e (at) VALUES ('2026-04-15T19:30:00.250-04:00')"});
  EXPECT_EQ(run("INSERT INTO e VALUES ($1, $1, DEFAULT)", {"2026-04-16 01:30:00.25+02"}), "42P08");
  EXPECT_EQ(run("INSERT INTO e VALUES ($1, $1, DEFAULT)", {"2026-04-16 01:30:00.25+02"}, {kTimestampTz}),
            "INSERT 0 1");
  expect_results({
      {"SELECT DISTINCT * FROM e", "2026-04-15 23:30:00.25+00|2026-04-15|2026-04-15 23:30:00"},
      {"SELECT count(*) FROM e WHERE at = '2026-04-16T05:00:00.25+05:30'", "3"},
      {"SELECT count(*) FROM e WHERE at IN (now()) AND at > '2026-04-15' AND day = TIMESTAMP '2026-04-15 "
       "00:00'",
       "3"},
      {"SELECT count(*) FROM e WHERE at > now() - INTERVAL '1 hour'", "3"},
  });
}

TEST_F(TranslationTest, ComputesWithDates) {
  expect_results({
      {"SELECT DATE '2026-04-15' + 30, 1 + '2024-02-28'::date, '2026-03-01'::date - 2 * 1",
       "2026-05-15|2024-02-29|2026-02-27"},
      {"SELECT '2026-04-15'::date - '2026-01-01'", "104"},
      {"SELECT '2026-01-31'::date + '1 month 1.5 seconds'::interval", "2026-02-28 00:00:01.5"},
      {"SELECT date_trunc('month', now()), extract(year FROM now())", "2026-04-01 00:00:00+00|2026"},
      {"SELECT now() + 1", "42883"},
      {"SELECT current_date * 2", "42883"},
      {"SELECT '9999-12-31'::date + 1", "22008"},
      {"SELECT INTERVAL '1 day'", "1 day"},
  });
}

TEST_F(TranslationTest, CastsToPostgresTypes) {
  expect_results({
      {"SELECT CAST('2026-04-15' AS date), CAST('yes' AS boolean), '\\x00ff'::bytea, '{\"a\": 1}'::json",
       "2026-04-15|t|\\x00ff|{\"a\": 1}"},
      {"SELECT CAST(upper('a0eebc999c0b4ef8bb6d6bb9bd380a11') AS uuid)",
       "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"},
      {"SELECT true::text, 'abcdef'::varchar(3), 7::float8 / 2, 1-'-5'::int, CAST(1 + 2 AS bigint) * 2",
       "true|abc|3.5|6|6"},
      {"SELECT CAST(2.9 AS INTEGER), NULL::date", "3|NULL"},
      {"SELECT CAST('12abc' AS INTEGER)", "22P02"},
      {"SELECT '12abc'::integer", "22P02"},
      {"SELECT 1::missing", "42704"},
      {"SELECT E'a\\tb\\u00e9', $x$it's$x$ /* a /* nested */ comment */", "a\tbé|it's"},
  });
}

TEST_F(TranslationTest, ConvertsOrRefusesWrittenValues) {
  create_typed_table();
  expect_results({
      {"INSERT INTO t (i) VALUES ('$12.50')", "22P02"},
      {"INSERT INTO t (i) VALUES ('1.5')", "22P02"},
      {"INSERT INTO t (i) VALUES (9223372036854775808)", "22003"},
      {"INSERT INTO t (i) VALUES (9223372036854775807 + 1)", "22003"},
      {"INSERT INTO t (i) VALUES (coalesce(9223372036854775807 * 3, 0) / 4096)", "22003"},
      {"INSERT INTO t (s) VALUES ('abc' || 'def')", "22001"},
      {"INSERT INTO t (d) SELECT ('2026-02-' || 30)::date", "22008"},
      {"INSERT INTO t (j) VALUES ('{')", "22P02"},
      {"INSERT INTO t (b) VALUES (2)", "42804"},
      {"INSERT INTO t (b, s, i) VALUES ('true', 'ééééé', 100 * 1.1) RETURNING b = true, s, i", "t|ééééé|110"},
      {"UPDATE t SET j = '12345678901234567890123.10' RETURNING j", "12345678901234567890123.10"},
      {"UPDATE t SET (d, n) = (SELECT ('2026-4-' || 5)::date, 1.0 / 3) RETURNING d, n", "2026-04-05|0.33"},
      {"UPDATE t x SET r = 0.1234567890123457 WHERE x.i = 110 RETURNING r", "0.1234567890123457"},
      {"SELECT \"misspelled\" FROM t", "42703"},
      {"SELECT 9223372036854775807 + i FROM t", "22003"},
  });
  EXPECT_EQ(database_.run_for_error("INSERT INTO t (d) VALUES ('é')").column, "d");
  EXPECT_EQ(database_.run_for_error("SELECT 'é'::text, '2026-01-01'::date, missing FROM t").position, 39);
}

TEST_F(TranslationTest, GeneratesKeysOrRefusesNullKeys) {
  database_.run_all({"CREATE TABLE a (id SERIAL NOT NULL, x TEXT, PRIMARY KEY (id))",
                     "CREATE TABLE b (id INTEGER GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, x TEXT)",
                     "CREATE TABLE c (k TEXT PRIMARY KEY, x TEXT)",
                     "CREATE TABLE d (k INTEGER PRIMARY KEY AUTOINCREMENT, x)"});
  expect_results({
      {"INSERT INTO a (x) VALUES ('p'), ('q') RETURNING a.id", "1;2"},
      {"INSERT INTO b VALUES (DEFAULT, 'p') RETURNING id", "1"},
      {"INSERT INTO a VALUES (NULL, 'p')", "23502"},
      {"INSERT INTO c (x) VALUES ('p')", "23502"},
      {"INSERT INTO d (x) VALUES ('p') RETURNING k", "1"},
  });
}

TEST_F(TranslationTest, ComparesWithArrays) {
  create_typed_table();
  database_.run_all(
      {"INSERT INTO t (i, s, d, y) VALUES (1, 'a,b', '2026-01-01', 'x'), (2, 'NULL', NULL, NULL), (3, 'c', "
       "NULL, NULL)"});
  EXPECT_EQ(run("SELECT i FROM t WHERE i = ANY($1)", {"{1, 3}"}), "1;3");
  EXPECT_EQ(run("SELECT i FROM t WHERE s = ANY($1::text[])", {R"({"a,b",NULL})"}), "1");
  EXPECT_EQ(run("SELECT i FROM t WHERE d = ANY($1) AND y = ANY($2)", {"{2026-1-1}", R"({"\\x78"})"}), "1");
  EXPECT_EQ(run("SELECT i FROM t WHERE i <> ALL($1)", {Null()}), "");
  expect_results({{"SELECT i FROM t WHERE i <> ALL(ARRAY[1, 2])", "3"},
                  {"SELECT i FROM t WHERE d = ANY(ARRAY['2026-1-1']::date[])", "1"},
                  {"SELECT i FROM t WHERE i = ANY('{}')", ""},
                  {"SELECT i FROM t WHERE i = ANY(SELECT 2)", "2"},
                  {"SELECT 1 FROM json_each('[1]') WHERE value = ANY('{1}')", "42P18"},
                  {"SELECT 1 FROM t WHERE missing = ANY('{1}')", "42703"},
                  {"SELECT i FROM t WHERE i > ANY('{1}')", "2;3"}});
}

TEST_F(TranslationTest, TranslatesDefinitions) {
  database_.run_all(
      {R"(CREATE TABLE public.p (id INTEGER PRIMARY KEY, a NUMERIC(6,2) DEFAULT 0.1 NOT NULL CHECK (a + 0.2 <>
         0.6),
         twice NUMERIC(6,2) GENERATED ALWAYS AS (a * 2) STORED, f BOOLEAN DEFAULT 'yes', c TEXT DEFAULT 'x'
         COLLATE NOCASE))",
       "CREATE TABLE log (total NUMERIC(8,1), day DATE)",
       "CREATE INDEX i ON p USING btree ((a * 3)) WHERE f = 'true'",
       R"(CREATE TRIGGER g AFTER INSERT ON p BEGIN INSERT INTO log SELECT new.a * 3, now(); SELECT CASE WHEN false
         THEN 1 END; END;)",
       "INSERT INTO p (id) VALUES (1)", "ALTER TABLE p ADD COLUMN d DATE DEFAULT '2026-1-2'",
       "CREATE TABLE copied AS SELECT count(*) AS n, c FROM p GROUP BY c"});
  expect_results({{"SELECT * FROM p WHERE c = 'X'", "1|0.10|0.20|t|x|2026-01-02"},
                  {"SELECT * FROM log", "0.3|2026-04-15"},
                  {"UPDATE p SET a = 0.4", "23514"},
                  {"CREATE TABLE repeated AS SELECT a, a FROM p", "42701"},
                  {"CREATE VIEW early AS SELECT * FROM missing", "42P01"},
                  {"ALTER TABLE p ALTER COLUMN a TYPE TEXT", "0A000"}});
  EXPECT_THAT(get_column_types("SELECT * FROM copied"), ElementsAre(kInt8, kText));
  database_.run_all({"CREATE TABLE untyped (a)", "INSERT INTO untyped VALUES (1), ('01'), (x'00')",
                     "CREATE TABLE untyped_copy AS SELECT * FROM untyped"});
  expect_results({{"SELECT group_concat(typeof(a)) FROM untyped_copy", "integer,text,blob"}});
}

TEST_F(TranslationTest, AcceptsCommonPostgresSyntax) {
  database_.run_all(
      {"CREATE TABLE k (id INTEGER PRIMARY KEY, s TEXT)", "INSERT INTO k VALUES (1, 'Été'), (2, 'b')"});
  expect_results({
      {"SELECT id FROM public.k WHERE s ILIKE 'éT%' FOR UPDATE OF k NOWAIT", "1"},
      {"SELECT id FROM k WHERE s !~* '^B$'", "1"},
      {"SELECT id FROM k ORDER BY id OFFSET 1", "2"},
      {"SELECT id FROM k ORDER BY id LIMIT ALL OFFSET 1", "2"},
      {"SELECT y FROM (VALUES (1, 'a')) AS v (x, y) WHERE x = 1", "a"},
      {"SELECT id FROM (SELECT id::text FROM k) WHERE id = '2'", "2"},
      {"SELECT string_agg(s, '-'), bool_and(id > 1), greatest(1, NULL, 2.5), least('b', 'a') FROM k",
       "Été-b|f|2.5|a"},
      {"INSERT INTO k SELECT id, 'c' FROM k ON CONFLICT (id) DO UPDATE SET s = excluded.s", "INSERT 0 2"},
      {"SELECT id FROM k ORDER BY id OFFSET 1 ROW FETCH FIRST 5 ROWS ONLY", "2"},
      {"SELECT id FROM k FETCH NEXT ROW ONLY", "1"},
      {"TRUNCATE k", "TRUNCATE TABLE"},
      {"DROP TABLE k CASCADE", "DROP TABLE"},
      {"SELECT current_schema(), current_user, pg_catalog.version()",
       "public|admin|PostgreSQL 15.0 (Quorate)"},
  });
}

TEST_F(TranslationTest, AnswersCatalogQueries) {
  database_.run_all({"CREATE TABLE p (id SERIAL PRIMARY KEY, name VARCHAR(80) UNIQUE)",
                     "CREATE VIEW v AS SELECT count(*) AS n FROM p",
                     "CREATE INDEX i ON p (lower(name) DESC)"});
  expect_results({
      {"select relname, relkind from pg_class c join pg_namespace n on n.oid = c.relnamespace "
       "where pg_catalog.pg_table_is_visible(c.oid) and nspname = 'public' order by 1",
       "i|i;p|r;p_id_seq|S;p_name_key|i;p_pkey|i;v|v"},
      {"SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = "
       "'hstore'",
       ""},
      {"CREATE VIEW stale AS SELECT * FROM pg_class", "0A000"},
  });
}

TEST_F(TranslationTest, CommonTableMayReadTheTableOfItsOwnName) {
  database_.run_all({"CREATE TABLE t (x INTEGER)", "INSERT INTO t VALUES (1)"});
  expect_results({{"WITH t AS (SELECT 5 AS x UNION ALL SELECT x + 1 FROM t) SELECT * FROM t", "5;2"},
                  {"WITH a AS (SELECT x FROM t), t AS (SELECT 9 AS x) SELECT * FROM a, t", "1|9"}});
}

TEST_F(TranslationTest, ViewKeepsItsColumnsAndTypes) {
  database_.run_all({"CREATE TABLE t (n NUMERIC(6,2))", "INSERT INTO t VALUES (1.5)",
                     "CREATE VIEW v AS SELECT *, n * 2 AS twice FROM t", "ALTER TABLE t ADD extra TEXT",
                     "ALTER TABLE t RENAME n TO renamed", "ALTER TABLE t RENAME TO u"});
  EXPECT_EQ(run("SELECT * FROM v WHERE n < twice"), "1.50|3.00");
}

TEST_F(TranslationTest, RowCheckRefusesAnOverflowingAssignment) {
  database_.run_all({"CREATE TABLE t (x BIGINT)", "INSERT INTO t VALUES (-9223372036854775807)"});
  expect_results({{"UPDATE t SET x = x - 2", "22003"}, {"UPDATE t SET x = x * 2 * 0", "22003"}});
}

TEST_F(TranslationTest, VolatileColumnOfASubqueryHasOneValue) {
  database_.run_all({"CREATE TABLE t (x INTEGER)", "INSERT INTO t VALUES (1), (2)",
                     "CREATE VIEW v AS SELECT gen_random_uuid() AS r FROM t"});
  expect_results({{"WITH s AS (SELECT random() AS r FROM t) SELECT count(*) FROM s WHERE r = r", "2"},
                  {"SELECT r = r FROM v", "t;t"}});
}

TEST_F(TranslationTest, BindsManyParametersInAnyOrder) {
  std::string list = "$300";
  std::vector<Value> parameters;
  for (int64_t number = 1; number <= 600; ++number) {
    list += fmt::format(" + ${}::int * {}", number, number % 2);
    parameters.emplace_back(number);
  }
  EXPECT_EQ(run("SELECT " + list, parameters), "90300");
}

}  // namespace
}  // namespace quorate::sql
