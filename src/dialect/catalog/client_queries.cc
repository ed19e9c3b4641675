// Answers the catalog queries of psql's \d, asyncpg and pgJDBC, which are recognized by their first words.
// psql reads an answer by column index, and as text.
#include <fmt/format.h>
#include <re2/re2.h>

#include "dialect/catalog/catalog.h"
#include "dialect/catalog/catalog_model.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

using Classes = std::vector<CatalogClass>;

Value format_flag(bool flag) {
  return flag ? "t" : "f";
}

CatalogRows describe_class(const CatalogClass& subject, const Classes& /*classes*/) {
  // psql asks for indexes, foreign keys and triggers only if relhasindex and relhastriggers are set.
  return {{static_cast<int64_t>(subject.checks.size()), std::string(1, subject.kind), "t", "f", "t", "f", "f",
           "f", "f", "", int64_t{0}, "", "p", "d", Null()}};
}

CatalogRows describe_columns(const CatalogClass& subject, const Classes& /*classes*/) {
  CatalogRows rows;
  for (const CatalogColumn& column : subject.columns) {
    const bool is_index = subject.kind == 'i';
    // The last fields, from the storage mode on, are for \d+.
    rows.push_back({column.name, format_type_name(column.type), is_index ? "yes" : column.default_expression,
                    is_index ? column.name : format_flag(column.is_not_null), Null(), "", "", "p",
                    subject.kind == 'v' ? Value() : "", Null(), Null()});
  }
  return rows;
}

CatalogRows describe_indexes(const CatalogClass& subject, const Classes& classes) {
  CatalogRows rows;
  for (const CatalogClass& index : classes) {
    if (index.table_oid != subject.oid) continue;
    rows.push_back({index.name, format_flag(index.constraint_type == "p"), format_flag(index.is_unique), "f",
                    "t",
                    fmt::format(" USING btree {}{}{}", index.key_text,
                                index.predicate.empty() ? "" : " WHERE ", index.predicate),
                    Null(), index.constraint_type, "f", "f", "f", int64_t{0}, "f"});
  }
  return rows;
}

CatalogRows describe_index(const CatalogClass& subject, const Classes& /*classes*/) {
  return {{format_flag(subject.is_unique), format_flag(subject.constraint_type == "p"), "f", "t", "f", "f",
           "f", "f", "btree", subject.table_name, subject.predicate}};
}

CatalogRows describe_checks(const CatalogClass& subject, const Classes& /*classes*/) {
  CatalogRows rows;
  for (const CatalogDefinition& check : subject.checks) rows.push_back({check.name, check.text});
  return rows;
}

CatalogRows describe_foreign_keys(const CatalogClass& subject, const Classes& /*classes*/) {
  CatalogRows rows;
  for (const CatalogDefinition& key : subject.foreign_keys)
    rows.push_back({key.name, subject.name, key.text, "t"});
  return rows;
}

CatalogRows describe_references(const CatalogClass& subject, const Classes& classes) {
  CatalogRows rows;
  for (const CatalogClass& table : classes) {
    for (const CatalogDefinition& key : table.foreign_keys) {
      if (equals_ignoring_case(key.referenced_table, subject.name))
        rows.push_back({key.name, table.name, key.text});
    }
  }
  return rows;
}

CatalogRows describe_triggers(const CatalogClass& subject, const Classes& /*classes*/) {
  CatalogRows rows;
  for (const CatalogDefinition& trigger : subject.triggers)
    rows.push_back({trigger.name, trigger.text, "O", "f", Null()});
  return rows;
}

CatalogRows describe_view(const CatalogClass& subject, const Classes& /*classes*/) {
  return {{subject.sql}};
}

struct PsqlQuery {
  std::string_view prefix;
  // Null for a feature that does not exist here, such as inheritance.
  CatalogRows (*describe)(const CatalogClass& subject, const Classes& classes);
};

constexpr auto kPsqlQueries = std::to_array<PsqlQuery>({
    {"SELECT c.relchecks, c.relkind, c.relhasindex, c.relhasrules,", describe_class},
    {"SELECT a.attname,\n  pg_catalog.format_type(a.atttypid, a.atttypmod),\n", describe_columns},
    {"SELECT c2.relname, i.indisprimary, i.indisunique, i.indisclustered,", describe_indexes},
    {"SELECT i.indisunique, i.indisprimary, i.indisclustered, i.indisvalid,\n", describe_index},
    {"SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true)\n", describe_checks},
    {"SELECT true as sametable, conname,\n", describe_foreign_keys},
    {"SELECT conname, conrelid::pg_catalog.regclass AS ontable,\n", describe_references},
    {"SELECT t.tgname, pg_catalog.pg_get_triggerdef(t.oid, true),", describe_triggers},
    {"SELECT pg_catalog.pg_get_viewdef('", describe_view},
    {"SELECT c.conname, a.attname, c.connoinherit,", nullptr},
    {"SELECT pol.polname, pol.polpermissive,\n", nullptr},
    {"SELECT oid, stxrelid::pg_catalog.regclass,", nullptr},
    {"SELECT pubname\n     , NULL\n", nullptr},
    {"SELECT r.rulename, trim(trailing ';' from pg_catalog.pg_get_ruledef(", nullptr},
    {"SELECT c.oid::pg_catalog.regclass\nFROM pg_catalog.pg_class c, pg_catalog.pg_inherits", nullptr},
    {"SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending,", nullptr},
});

// asyncpg asks for the element type of each array type that it meets.
constexpr std::string_view kAsyncpgTypePrefix = "WITH RECURSIVE typeinfo_tree(";
constexpr std::string_view kAsyncpgTypeQuery = R"(
    SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype::bytea AS kind, NULL AS basetype,
           t.typelem AS elemtype, t.typdelim::bytea AS elemdelim, NULL AS range_subtype, NULL AS attrtypoids,
           NULL AS attrnames, 0 AS depth, NULL AS basetype_name, e.typname AS elemtype_name,
           NULL AS range_subtype_name
    FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_type e ON e.oid = t.typelem
    WHERE t.oid = ANY($1::oid[]))";

// pgJDBC looks up each type that it has not built in, such as jsonb.
constexpr std::string_view kJdbcTypePrefixes[] = {"SELECT typinput='",
                                                  "SELECT pg_type.oid, typname   FROM",
                                                  "SELECT t.oid, t.typname   FROM",
                                                  "SELECT t.typarray, arr.typname   FROM",
                                                  "SELECT n.nspname = ANY(current_schemas(true)),",
                                                  "SELECT e.oid, n.nspname = ANY(current_schemas(true)),"};

// Removes the parts that rank types by the search path, on which all of them are.
std::string simplify_jdbc_query(std::string text) {
  static const std::pair<RE2, const char*> kReplacements[] = {
      {R"(typinput='(pg_catalog\.)?array_in'::regproc)", "typelem <> 0"},
      {R"(LEFT +JOIN \(select ns\.oid as nspoid.*?ON sp\.nspoid = typnamespace)", ""},
      {R"(ORDER BY sp\.r,)", "ORDER BY"},
      {R"(= ANY ?\(current_schemas\(true\)\))", "IN ('pg_catalog', 'public')"}};
  for (const auto& [pattern, replacement] : kReplacements) RE2::Replace(&text, pattern, replacement);
  return text;
}

size_t count_result_columns(std::string_view query) {
  size_t column_count = 1;
  for (TokenCursor cursor(query); !cursor.is_at_end() && !cursor.peek_token().is("FROM");) {
    if (cursor.peek_token().is("(")) {
      cursor.skip_parentheses();
    } else if (cursor.read_token().is(",")) {
      check_column_count(++column_count);
    }
  }
  return column_count;
}

CatalogRows answer_psql_query(const PsqlQuery& query, std::string_view text, Schema& schema) {
  static const RE2 kOidPattern(R"('(\d+)')");
  int64_t oid = 0;
  if (query.describe == nullptr || !RE2::PartialMatch(text, kOidPattern, &oid)) return {};
  Classes classes = load_catalog_classes(schema);
  const auto subject = std::ranges::find(classes, oid, &CatalogClass::oid);
  if (subject == classes.end()) return {};
  resolve_view_columns(*subject, schema);
  return query.describe(*subject, classes);
}

}  // namespace

std::optional<std::string> answer_client_query(std::string_view text, Schema& schema) {
  text = strip_leading_whitespace(text);
  if (text.starts_with(kAsyncpgTypePrefix)) return std::string(kAsyncpgTypeQuery);
  if (std::ranges::any_of(kJdbcTypePrefixes,
                          [&](std::string_view prefix) { return text.starts_with(prefix); })) {
    if (std::string query = simplify_jdbc_query(std::string(text)); query != text) return query;
  }
  const auto* query = std::ranges::find_if(
      kPsqlQueries, [&](const PsqlQuery& candidate) { return text.starts_with(candidate.prefix); });
  if (query == kPsqlQueries.end()) return std::nullopt;
  CatalogRows rows = answer_psql_query(*query, text, schema);
  // A newer psql may select more columns, and crashes if one is missing.
  const size_t column_count = count_result_columns(text);
  for (std::vector<Value>& row : rows) row.resize(std::max(row.size(), column_count));
  // psql looks up only the columns of foreign keys by name.
  std::vector<std::string> names = {"conname", "ontable", "condef", "sametable"};
  if (!rows.empty()) names.resize(rows.front().size(), "?column?");
  return format_constant_query(names, rows);
}

}  // namespace quorate::sql
