// Generates a schema and statements for it, for differential tests.
#pragma once

#include <fmt/ranges.h>

#include <random>

#include "dialect/command.h"

namespace quorate::sql {

// Each table has the integer columns k, j and parent, of which k starts the key, and columns c0, c1, ... of
// any type. The same seed gives the same schema and statements.
class RandomWorkload {
 public:
  enum class Purpose { kInsert, kUpdate, kDelete, kRead };

  static constexpr int kTableCount = 4;
  static constexpr int kKeyCount = 1500;

  explicit RandomWorkload(uint64_t seed) : random_(seed) {
    definitions_.emplace_back(
        "CREATE TABLE log (id BIGSERIAL PRIMARY KEY, k BIGINT, note TEXT, at TIMESTAMPTZ DEFAULT now(), "
        "token UUID DEFAULT gen_random_uuid())");
    definitions_.emplace_back("CREATE PROCEDURE note(k BIGINT) AS $$ INSERT INTO log (k) VALUES (:k) $$");
    for (int index = 0; index < kTableCount; ++index) add_table(index, seed);
    for (const Table& table : tables_) {
      for (int variant = 0; variant < 2; ++variant) add_statements(table);
    }
  }

  const std::vector<std::string>& get_definitions() const { return definitions_; }

  Statement draw_statement(Purpose purpose) {
    const Template& source = choose(templates_[static_cast<int>(purpose)]);
    Statement statement{source.text};
    for (const Kind* kind : source.parameters) {
      statement.parameter_types.push_back(kind->parameter_type);
      statement.parameters.push_back(draw(kind == &kKey ? 300 : 25) == 0 ? Value() : kind->draw_value(*this));
    }
    return statement;
  }

  int64_t draw(int64_t count) { return static_cast<int64_t>(random_() % count); }

 private:
  struct Kind {
    const char* declaration;
    Type parameter_type;
    Value (*draw_value)(RandomWorkload&);
    // Of the column {0}, a parameter {1} and the table {2}. Each has the column's type.
    std::vector<const char*> expressions{};
    const char* aggregates = "count({0})";
  };
  struct Column {
    std::string name;
    const Kind* kind = nullptr;
  };
  struct Table {
    std::string name;
    std::string key;
    std::vector<Column> columns;
    std::vector<Column> indexed_columns;  // The first of each index.
  };
  struct Template {
    std::string text;
    std::vector<const Kind*> parameters;
  };

  template <typename Container>
  auto choose(const Container& options) -> decltype(*std::begin(options)) {
    return *(std::begin(options) + draw(std::ssize(options)));
  }
  const char* choose_text(std::initializer_list<const char*> options) { return choose(options); }

  // Sizes cluster around the limits of a cell, of a header's byte and of the direct path.
  std::string draw_text() {
    constexpr size_t kSizes[] = {0, 0, 1, 3, 8, 20, 55, 55, 120, 120, 300, 300, 450, 700, 972, 984, 1500};
    constexpr size_t kLargeSizes[] = {4020, 5000, 8180, 12'000, 70'000};
    const size_t size = (draw(40) == 0 ? choose(kLargeSizes) : choose(kSizes)) + draw(12);
    std::string text = fmt::format("{}{}", choose_text({"", "", "a", "A", "b", "é"}), draw(400));
    // Some texts differ only at their end.
    return draw(8) == 0 ? std::string(size, 'x') + text : text.append(size / 2 * 2, "xXy"[draw(3)]);
  }
  int64_t draw_integer(int max_bits) {
    const int64_t limit = int64_t{1} << draw(max_bits);
    return draw(3) == 0 ? draw(40) - 5 : (draw(2) == 0 ? limit : -limit) - draw(2);
  }
  double draw_real() {
    constexpr double kReals[] = {-0.0,   0.5,    3,       -2,    1e15, 0x1p53, 0x1p53,
                                 0x1p53, 0x1p63, -0x1p63, 1e300, 1,    0.1};
    return draw(2) == 0 ? choose(kReals) : static_cast<double>(draw(80)) / 4;
  }

  static const Kind kKey;
  static const Kind kSmallKey;
  static const Kind kText;
  static const std::vector<Kind> kKinds;

  // Four consecutive seeds give every type to an indexed column.
  void add_table(int index, uint64_t seed) {
    const uint64_t key_kind = (index + seed) % 4;
    Table& table = tables_.emplace_back(Table{fmt::format("t{}", index)});
    std::vector<std::string> parts{key_kind == 0 ? "k INTEGER PRIMARY KEY" : "k BIGINT NOT NULL",
                                   "j BIGINT NOT NULL DEFAULT 0", "parent BIGINT"};
    const int column_count = draw(12) == 0 ? 70 : 2 + static_cast<int>(draw(4));
    for (int number = 0; number < column_count; ++number) {
      const Kind& kind = number == 1 ? kKinds[(seed * kTableCount + index) % kKinds.size()] : choose(kKinds);
      const Column& column = table.columns.emplace_back(Column{fmt::format("c{}", number), &kind});
      parts.push_back(
          fmt::format("{} {}{}", column.name, column.kind->declaration, draw(20) == 0 ? " NOT NULL" : ""));
    }
    const char* const direction = choose_text({"", "", " DESC"});
    table.key = key_kind < 2                                                ? "k"
                : key_kind == 2 || *table.columns[0].kind->declaration == 0 ? "k, j"
                                                                            : "k, c0";
    if (key_kind != 0) parts.push_back(fmt::format("PRIMARY KEY ({}{})", table.key, direction));
    if (draw(3) == 0) parts.emplace_back("CHECK (j <> 5 OR k % 8 <> 0)");
    // The last table with a key of one column is the parent, which may be this one.
    if (key_kind < 2) parent_name_ = table.name;
    if (!parent_name_.empty() && draw(3) != 0) {
      parts.push_back(fmt::format("FOREIGN KEY (parent) REFERENCES {} (k) {}", parent_name_,
                                  choose_text({"", "ON DELETE CASCADE", "ON DELETE CASCADE ON UPDATE CASCADE",
                                               "ON DELETE SET NULL", "DEFERRABLE INITIALLY DEFERRED"})));
    }
    definitions_.push_back(
        fmt::format("CREATE TABLE {} ({}){}", table.name, fmt::join(parts, ", "),
                    key_kind >= 2 || (key_kind == 1 && draw(2) == 0) ? " WITHOUT ROWID" : ""));
    definitions_.push_back(fmt::format("CREATE INDEX {0}_parent ON {0} (parent)", table.name));
    for (int64_t count = 1 + draw(3); count > 0; --count) {
      const Column& first =
          table.indexed_columns.emplace_back(count == 1 ? table.columns[1] : choose(table.columns));
      const bool is_unique = draw(5) == 0;
      const char* const order = choose_text({"", "", " DESC"});
      const std::string second = is_unique ? "k, j" : choose(table.columns).name;
      definitions_.push_back(fmt::format("CREATE {}INDEX {}_by_{} ON {} ({}{}, {}){}",
                                         is_unique ? "UNIQUE " : "", table.name, count, table.name,
                                         first.name, order, second, draw(6) == 0 ? " WHERE j > 1" : ""));
    }
    if (draw(3) == 0)
      definitions_.push_back(fmt::format("CREATE INDEX {0}_k ON {0} ((k % 7), j)", table.name));
    if (draw(4) == 0)
      definitions_.push_back(fmt::format("CREATE UNIQUE INDEX {0}_j ON {0} (parent, j)", table.name));
    for (int64_t number = draw(3); number > 0; --number) {
      const char* const trigger = choose_text(
          {"AFTER INSERT ON {0} WHEN NEW.j = 1 BEGIN INSERT INTO log (k, note) VALUES (NEW.k, 'new'); END",
           "AFTER UPDATE ON {0} WHEN NEW.j <> OLD.j BEGIN INSERT INTO log (k) SELECT max(k) FROM {0} WHERE k "
           "< OLD.k; END",
           "AFTER INSERT ON {0} WHEN NEW.j < 3 BEGIN INSERT INTO log (k) VALUES ((SELECT max(id) FROM log)); "
           "END",
           "BEFORE INSERT ON {0} WHEN NEW.k % 11 = 0 BEGIN SELECT RAISE(IGNORE); END",
           "BEFORE INSERT ON {0} WHEN NEW.j = 2 BEGIN DELETE FROM {0} WHERE k BETWEEN NEW.k - 2 AND NEW.k - "
           "1; END",
           "AFTER DELETE ON {0} WHEN OLD.j = 3 BEGIN SELECT enqueue_unique('note', OLD.k % 5); END",
           "AFTER INSERT ON {0} WHEN NEW.j = 4 BEGIN UPDATE {0} SET parent = NULL WHERE k BETWEEN NEW.k AND "
           "NEW.k + 2; END"});
      definitions_.push_back(fmt::format("CREATE TRIGGER {}_{} {}", table.name, number,
                                         fmt::format(fmt::runtime(trigger), table.name)));
    }
  }

  // In `pattern`, each % stands for the letter after it:
  //   t the table, o another, y its key, k a new key parameter, K the last one, j a small integer;
  //   c a new column, C the last one, i a new indexed column; for that: v a parameter, e an expression, a
  //   aggregates; l the names of the columns c0, c1, ..., r parameters for those; % itself.
  void add_template(Purpose purpose, const Table& table, std::string_view pattern) {
    Template& output = templates_[static_cast<int>(purpose)].emplace_back();
    const auto add_parameter = [&](const Kind& kind) {
      output.parameters.push_back(&kind);
      return fmt::format("${}", output.parameters.size());
    };
    std::string last_key;
    const Column* column = table.columns.data();
    const auto expand = [&](char letter) -> std::string {
      std::string list;
      switch (letter) {
        case 't':
          return table.name;
        case 'o':
          return choose(tables_).name;
        case 'y':
          return table.key;
        case 'k':
          return last_key = add_parameter(kKey);
        case 'K':
          return last_key;
        case 'j':
          return add_parameter(kSmallKey);
        case 'c':
          return (column = &choose(table.columns))->name;
        case 'i':
          return (column = &choose(table.indexed_columns))->name;
        case 'C':
          return column->name;
        case 'v':
          return add_parameter(*column->kind);
        case 'e': {
          std::string parameter = add_parameter(*column->kind);
          if (column->kind->expressions.empty() || draw(3) == 0) return parameter;
          return fmt::format(fmt::runtime(choose(column->kind->expressions)), table.name + "." + column->name,
                             parameter, table.name);
        }
        case 'a':
          return fmt::format(fmt::runtime(column->kind->aggregates), column->name);
        case 'l':
          for (const Column& each : table.columns) list += ", " + each.name;
          return list;
        case 'r':
          for (const Column& each : table.columns) list += ", " + add_parameter(*each.kind);
          return list;
        default:
          return "%";
      }
    };
    for (size_t index = 0; index < pattern.size(); ++index)
      output.text += pattern[index] == '%' ? expand(pattern[++index]) : std::string(1, pattern[index]);
  }

  // NOLINTBEGIN(bugprone-suspicious-missing-comma): long patterns take two lines.
  void add_statements(const Table& table) {
    for (const char* pattern :
         {"INSERT INTO %t (k, j%l) VALUES (%k, %j%r)",
          "INSERT INTO %t (k, j%l) VALUES (%k, %j%r), (%K + 1, %j%r), (%K + 2, %j%r) ON CONFLICT DO NOTHING",
          "INSERT INTO %t (k, j, parent%l) VALUES (%k, %j, %k%r) ON CONFLICT DO NOTHING RETURNING *",
          "INSERT INTO %t (k, j%l) VALUES (%k, %j%r) ON CONFLICT (%y) DO UPDATE SET %c = %e, j = excluded.j "
          "RETURNING k, %c",
          "INSERT INTO %t (k, j%l) VALUES (%k, %j%r), (%K + %j, 1%r) ON CONFLICT (%y) DO UPDATE SET %c = "
          "excluded.%C",
          "REPLACE INTO %t (k, j%l) VALUES (%k, %j%r)",
          "INSERT OR IGNORE INTO %t (k, j%l) SELECT k + 1, j%l FROM %t WHERE k BETWEEN %k AND %K + 12",
          "INSERT OR IGNORE INTO %t (k, j, parent%l) SELECT k, j, k%r FROM %o WHERE k >= %k ORDER BY k LIMIT "
          "9"})
      add_template(Purpose::kInsert, table, pattern);
    if (table.key == "k")
      add_template(Purpose::kInsert, table, "INSERT INTO %t (j%l) VALUES (%j%r) RETURNING k");
    for (const char* pattern :
         {"UPDATE %t SET %c = %e WHERE k = %k",
          "UPDATE %t SET %c = %e WHERE k BETWEEN %k AND %K + 9 RETURNING k, %C",
          "UPDATE %t SET %c = %v WHERE k > %k AND k < %K + 40",
          "UPDATE %t SET j = %j, parent = (SELECT min(k) FROM %o WHERE k > %k) WHERE k = %k",
          "UPDATE %t SET %c = %e WHERE %i = %v AND j < 2", "UPDATE %t SET %i = %e WHERE %C = %v AND j > 3",
          "UPDATE %t SET k = %k WHERE k = %k",
          "UPDATE %t SET %c = %e WHERE k IN (%k, %k, %K + 1) RETURNING k",
          "UPDATE OR IGNORE %t SET k = k + 1, j = %j WHERE k BETWEEN %k AND %K + 5",
          "UPDATE log SET note = 'changed' WHERE id = %k"})
      add_template(Purpose::kUpdate, table, pattern);
    for (const char* pattern :
         {"DELETE FROM %t WHERE k = %k",
          "DELETE FROM %t WHERE k IN (SELECT k + 1 FROM %o WHERE k > %k ORDER BY k LIMIT 20)",
          "DELETE FROM %t WHERE k BETWEEN %k AND %K + 30",
          "DELETE FROM %t WHERE k >= %k AND k < %K + 150 AND j <> %j RETURNING k, %c",
          "DELETE FROM %t WHERE %i = %v", "DELETE FROM %t WHERE %i < %v AND k %% 5 = %j",
          "DELETE FROM %t WHERE k = %k OR parent = %k", "DELETE FROM log WHERE id BETWEEN %k AND %K + 50"})
      add_template(Purpose::kDelete, table, pattern);
    for (const char* pattern :
         {"SELECT * FROM %t WHERE k = %k",
          "SELECT first_value(%c) OVER (PARTITION BY j ORDER BY k), row_number() OVER (PARTITION BY j ORDER "
          "BY k) FROM %t WHERE k BETWEEN %k AND %K + 40",
          "SELECT DISTINCT ON (j) j, k FROM %t WHERE k BETWEEN %k AND %K + 40 ORDER BY j, k DESC",
          "SELECT a.k, b.k, random() = 0 FROM %t a LEFT JOIN %o b ON b.k = a.k + 1 OR b.parent = a.k WHERE "
          "a.k BETWEEN %k AND %K + 8",
          "SELECT a.k, b.j FROM %t a LEFT JOIN %o b ON b.k = a.k AND b.j IN (1, 2, %j) AND random() <> 0 "
          "WHERE a.k BETWEEN %k AND %K + 8",
          "SELECT %i < %v, %e FROM %t WHERE k BETWEEN %k AND %K + 200",
          "SELECT k, %c FROM %t WHERE k BETWEEN %k AND %K + 60 ORDER BY %C",
          "SELECT k, %c FROM %t WHERE k BETWEEN %k AND %K + 90 ORDER BY %C DESC, j LIMIT 7 OFFSET %j",
          "SELECT k, j, %c FROM %t WHERE k BETWEEN %k AND %K + 30 ORDER BY k, %C NULLS FIRST",
          "SELECT j, count(DISTINCT %c), %a FROM %t WHERE k BETWEEN %k AND %K + 80 GROUP BY j",
          "SELECT DISTINCT %c FROM %t WHERE k BETWEEN %k AND %K + 40",
          "SELECT k FROM %t WHERE %i IN (%v, %v, %v) AND j IN (0, %j, %j) AND parent NOT IN (SELECT k FROM "
          "%o WHERE k < %j)",
          "SELECT j FROM %t WHERE k BETWEEN %k AND %K + 5 UNION SELECT j + 1 FROM %o WHERE k BETWEEN %K AND "
          "%K + 5",
          "WITH RECURSIVE n(i) AS (SELECT %k UNION ALL SELECT i + 7 FROM n WHERE i < %K + 99) SELECT sum(j) "
          "FROM n JOIN %t ON k = i",
          "WITH c AS MATERIALIZED (SELECT k, j FROM %t WHERE k BETWEEN %k AND %K + 9) SELECT count(*) FROM c "
          "WHERE j < (SELECT max(j) FROM c)",
          "SELECT %c, k, %c FROM %t WHERE k < %k ORDER BY k DESC LIMIT 25 OFFSET %j",
          "SELECT * FROM %t WHERE k <= %k ORDER BY k DESC LIMIT 3",
          "SELECT k, %i FROM %t WHERE %C >= %v ORDER BY %C LIMIT 6",
          "SELECT k, %i FROM %t WHERE %C < %v ORDER BY %C DESC LIMIT 6",
          "SELECT count(%i), sum(j), %a FROM %t WHERE %C > %v",
          "SELECT k, count(%c), %a FROM %t WHERE k BETWEEN %k AND %K + 20 GROUP BY k",
          "SELECT %c IS DISTINCT FROM %v, %C <= %v, %e FROM %t WHERE k BETWEEN %k AND %K + 6",
          "SELECT a.k, b.j, (SELECT count(*) FROM %o c WHERE c.parent = a.k) FROM %t a LEFT JOIN %o b ON b.k "
          "= a.k + 1 WHERE a.k BETWEEN %k AND %K + 8",
          "SELECT EXISTS (SELECT 1 FROM %t WHERE k = %k), enqueue_unique('note', %j), random() <> 0",
          "SELECT last_insert_rowid(), changes()"})
      add_template(Purpose::kRead, table, pattern);
  }
  // NOLINTEND(bugprone-suspicious-missing-comma)

  std::mt19937_64 random_;
  std::vector<std::string> definitions_;
  std::vector<Table> tables_;
  std::string parent_name_;
  std::vector<Template> templates_[4];  // By Purpose.
};

inline const RandomWorkload::Kind RandomWorkload::kKey{
    "BIGINT", Type::kInt8, [](RandomWorkload& self) -> Value { return self.draw(kKeyCount); }};
inline const RandomWorkload::Kind RandomWorkload::kSmallKey{
    "BIGINT", Type::kInt8, [](RandomWorkload& self) -> Value { return self.draw(6); }};
inline const RandomWorkload::Kind RandomWorkload::kText{
    "TEXT",
    Type::kText,
    [](RandomWorkload& self) -> Value { return self.draw_text(); },
    {"substr({0} || {1}, 1, 900)", "lower({1})", "coalesce({1}, {0})", "nullif({0}, {1})"},
    "min({0}), max(length({0}))"};
inline const std::vector<RandomWorkload::Kind> RandomWorkload::kKinds = {
    kText,
    kText,
    {"TEXT COLLATE NOCASE", Type::kText, kText.draw_value, {"upper({1})"}, "max({0})"},
    {"VARCHAR(12)", Type::kText,
     [](RandomWorkload& self) -> Value { return fmt::format("{}.{}", self.draw(50), self.draw(3)); }},
    {"BIGINT",
     Type::kInt8,
     [](RandomWorkload& self) -> Value { return self.draw_integer(63); },
     {"{0} + {1}", "{0} - {1}", "{0} / 3", "({0} % 1000) * 7", "{0} & {1}"},
     "sum({0} % 100000), max({0})"},
    {"INTEGER",
     Type::kInt4,
     [](RandomWorkload& self) -> Value { return self.draw_integer(31); },
     {"{0} + {1}", "-{0}", "CASE WHEN {0} < {1} OR {0} IS NULL THEN 1 ELSE {0} - 1 END"},
     "sum({0}), avg({0})"},
    {"SMALLINT",
     Type::kInt2,
     [](RandomWorkload& self) -> Value { return self.draw_integer(15); },
     {"{0} * {1}"},
     "sum({0})"},
    {"DOUBLE PRECISION",
     Type::kFloat8,
     [](RandomWorkload& self) -> Value { return self.draw_real(); },
     {"{0} + {1}", "{0} / 2"},
     "min({0}), sum({0} * 0)"},
    {"NUMERIC(12, 2)",
     Type::kNumeric,
     [](RandomWorkload& self) -> Value { return fmt::format("{}.{}", self.draw(30), self.draw(4) * 25); },
     {"{0} + {1}"},
     "sum({0})"},
    {"NUMERIC",
     Type::kNumeric,
     [](RandomWorkload& self) -> Value { return fmt::format("{}.{}0", self.draw(30), self.draw(3)); },
     {"{0} - {1}"},
     "max({0})"},
    {"UUID",
     Type::kUuid,
     [](RandomWorkload& self) -> Value {
       return fmt::format("{:08x}-0000-4000-8000-{:012x}", self.draw(50) * 0x10e, self.draw(20));
     },
     {"coalesce({1}, gen_random_uuid())"}},
    {"TIMESTAMPTZ",
     Type::kTimestampTz,
     [](RandomWorkload& self) -> Value {
       return fmt::format("2026-04-{:02} 10:00:{:02}.5+02", 1 + self.draw(28), self.draw(9));
     },
     {"greatest({1}, now())", "{0} + interval '1 day'"},
     "min({0})"},
    {"JSONB",
     Type::kJsonb,
     [](RandomWorkload& self) -> Value {
       return fmt::format(R"({{"n": {}, "text": "{}"}})", self.draw(20), self.draw_text());
     },
     {"coalesce({0} -> 'n', {1})"}},
    {"BOOLEAN",
     Type::kBoolean,
     [](RandomWorkload& self) -> Value { return self.draw(2); },
     {"NOT {0}", "{0} AND {1}", "{0} IS NOT TRUE"}},
    {"BYTEA", Type::kBytea, [](RandomWorkload& self) -> Value { return Blob{self.draw_text()}; }},
    // Untyped columns hold values of several storage classes.
    {"",
     Type::kFloat8,
     [](RandomWorkload& self) -> Value { return self.draw_real(); },
     {"9007199254740993", "{0} + {1}", "'3'", "CASE WHEN {2}.j = {0} THEN 9007199254740993 ELSE '2' END"},
     "max({0})"},
};

}  // namespace quorate::sql
