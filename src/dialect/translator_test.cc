// Checks the text and the limits of translation. ../translation_test.cc checks the results of running it.
#include <gmock/gmock.h>

#include <random>

#include "dialect/test_support.h"

namespace quorate::sql {
namespace {

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

TEST(TranslatorTest, LeavesSqliteSyntaxUnchanged) {
  for (const char* text : {
           "SELECT [i], `s`, x'00', -1.5, a.*, i ISNULL, s NOT GLOB 'a', b IS NOT TRUE FROM t a NOT "
           "INDEXED",
           "SELECT total(i) FILTER (WHERE b) OVER (w ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM t WINDOW "
           "w "
           "AS (ORDER BY i NULLS FIRST)",
           "SELECT 1 FROM (t LEFT OUTER JOIN v ON t.d = v.d) WHERE 1 IN t AND 2 NOT IN () "
           "LIMIT "
           "1, 2",
           "INSERT OR IGNORE INTO t (i, s) SELECT count(*) AS i, s AS s FROM t GROUP BY s",
           "INSERT INTO t (i) VALUES (1) ON CONFLICT (i) WHERE b DO UPDATE SET i = excluded.i RETURNING "
           "*",
           "CREATE TABLE k (a INT4 NOT NULL REFERENCES t (i) ON DELETE SET NULL DEFERRABLE INITIALLY "
           "DEFERRED, b, "
           "CONSTRAINT c PRIMARY KEY (a DESC) ON CONFLICT FAIL UNIQUE (b)) WITHOUT ROWID",
           "CREATE VIRTUAL TABLE f USING fts5(a, tokenize = 'porter')",
       }) {
    EXPECT_EQ(TestSchema().translate_text(text).text, text);
  }
}

TEST(TranslatorTest, DoesNotConvertParametersOfTheColumnType) {
  TestSchema schema;
  EXPECT_EQ(schema.translate_text("UPDATE t SET i = i + $2, d = $1 WITH (request_id = $3)").text,
            "UPDATE t SET i = quorate_int8(i + ?2), d = ?1");
  EXPECT_EQ(translate_procedure_statement("INSERT INTO t (d, i) VALUES (:d, :i)", *schema.find_procedure("p"),
                                          schema)
                .text,
            "INSERT INTO t (d, i) VALUES (?2, ?1)");
}

TEST(TranslatorTest, EvaluatesOnlyComputedCallArguments) {
  TestSchema schema;
  const Translation direct = schema.translate_text("CALL p($1::bigint, '2026-1-1')");
  EXPECT_EQ(direct.text, "");
  EXPECT_EQ(direct.call_arguments[0].parameter_number, 1);
  EXPECT_EQ(direct.call_arguments[1].literal, Value("2026-01-01"));
  EXPECT_THAT(schema.translate_text("CALL p(1 & 1, $1)").text,
              testing::ContainsRegex("^SELECT +1 & 1, \\?1$"));
  EXPECT_EQ(catch_error([&] { schema.translate_text("CALL p(1)"); }).sqlstate, "42883");
}

TEST(TranslatorTest, RefusesDeepOrWideStatements) {
  for (const std::string& text : {
           "SELECT " + repeat_text("(", 100'000),
           "SELECT " + repeat_text("NOT ", 100'000),
           "SELECT 1" + repeat_text(" + 1", 100'000),
           "SELECT 1" + repeat_text("::int", 100'000),
           "SELECT 1 FROM " + repeat_text("(", 100'000),
           repeat_text("SELECT *, * FROM (", 30) + "SELECT 1" + repeat_text(")", 30),
           "SELECT 1 FROM t" + repeat_text(", t", 100'000),
           "SELECT 1 AS " + repeat_text("a", 256),
       }) {
    EXPECT_EQ(catch_error([&] { TestSchema().translate_text(text); }).sqlstate, "54000")
        << text.substr(0, 30);
  }
}

TEST(TranslatorTest, MutatedInputGivesOnlySqlErrors) {
  const std::vector<std::string> seeds = {
      R"(SELECT n * (1 + 0.5), d + $1, CASE i WHEN 1 THEN 'a' END, sum(x) OVER (ORDER BY d) FROM t JOIN v
         USING (d))",
      R"(WITH c(a) AS (VALUES (1), ($2)) UPDATE t SET (n, d) = (SELECT a, '2026-01-01' FROM c) WHERE u =
         ANY($1) RETURNING *)",
      R"(INSERT INTO t (z, c) VALUES (DEFAULT, E'\u00e9'), (now() - INTERVAL '1 day', CAST(1 AS text))
         WITH (request_id = 'r'))",
      "CREATE TABLE k (a SERIAL PRIMARY KEY, b NUMERIC(5,2) DEFAULT 1.5 CHECK (b = ANY(ARRAY[1, 2]::int[])))",
      R"(CREATE TRIGGER g INSERT ON t BEGIN SELECT round(new.n / 3, 2) FROM (SELECT 1) AS s (x); END; CALL
         p(1, $1))",
      "COPY t (i, s) FROM STDIN (FORMAT csv); SET a.b = -1; CREATE PROCEDURE q(a date) AS $$ SELECT :a $$",
      "2026-04-15 23:30:00.25-04|1 month 2.5 days|1",
      "-123456789.012345678e3|1700|1700|12|2",
      "{1, \"2\", NULL}",
      "SELECT DISTINCT ON (i) (ARRAY[i])[1:2], t FROM t, LATERAL unnest(ARRAY[n]) WITH ORDINALITY",
      "(SELECT s, count(*) FROM t GROUP BY CUBE (s, (i, n))) EXCEPT ALL (SELECT trim(BOTH FROM s), i FROM t)",
      "WITH g AS (DELETE FROM t USING v WHERE i > ALL ('{1}') RETURNING z AT TIME ZONE 'EST') TABLE g",
      "Wed 4-Mar-26 5:06:07.8 PM America/New_York|Dy DD-Mon-YY HH12:MI:SS.MS AM TZ",
      "P1Y2.5M3DT4H|1-2 -3 4:05:06 ago|6|1",
      "-1234.5|FMS9G990D09PR \"x\" th|1",
      R"({"a": [1, {"b": null}], "c": "x"}|{a,-1,b}|[2]|1)",
      "a1 b2|(a|\\w+?)(\\d){1,2}|\\2\\&|g|0",
      "a,\"b\"\"\r\n\"\r\n\\N,\\x41\n",
  };
  std::mt19937 random(1);
  size_t accepted_count = 0;
  for (int iteration = 0; iteration < 4000; ++iteration) {
    std::string input = seeds[random() % seeds.size()];
    const std::string& donor = seeds[random() % seeds.size()];
    const size_t offset = random() % input.size();
    const size_t erased_size = random() % 8;
    const size_t donor_offset = random() % donor.size();
    input.replace(offset, erased_size, donor, donor_offset, random() % 8);
    ASSERT_NO_THROW(fuzz_dialect(input)) << input;
    accepted_count += catch_error([&] { fuzz_statements(input); }).sqlstate.empty() ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace quorate::sql
