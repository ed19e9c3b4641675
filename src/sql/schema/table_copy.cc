#include "sql/schema/table_copy.h"

#include <fmt/ranges.h>

#include "dialect/catalog/definition_text.h"
#include "dialect/functions/locale_collations.h"
#include "sql/privilege_check.h"
#include "sql/schema/definition_support.h"

namespace quorate::sql {
namespace {

// The words behind INCLUDING, in lower case.
using CopiedParts = std::set<std::string>;

CopiedParts read_copied_parts(TokenCursor& cursor) {
  const CopiedParts all_parts = {"comments", "compression", "constraints", "defaults", "generated",
                                 "identity", "indexes",     "statistics",  "storage"};
  CopiedParts parts;
  while (cursor.peek_token().is_any({"INCLUDING", "EXCLUDING"})) {
    const bool includes = cursor.read_token().is("INCLUDING");
    const std::string word = to_lower(cursor.peek_token().text);
    if (word != "all" && !all_parts.contains(word)) cursor.throw_syntax_error();
    cursor.read_token();
    for (const std::string& part : word == "all" ? all_parts : CopiedParts{word}) {
      parts.erase(part);
      if (includes) parts.insert(part);
    }
  }
  return parts;
}

std::string format_column(SchemaCache& schema, const CatalogColumn& column, const CopiedParts& parts,
                          bool is_table) {
  const CatalogDomain* domain = schema.get_catalog().find_domain(column.domain_oid);
  std::string sql = quote_identifier(column.name) + " " +
                    (domain != nullptr ? domain->name.format_text(/*qualifies_public=*/true)
                                       : format_written_type(schema, column.type));
  if (const LocaleCode code = get_locale_code(column.collation); column.collation != TextCollation::kDefault)
    sql += " COLLATE " + quote_identifier(code != 0 ? format_collation_name(code) : "C");
  if (!column.sqlite_collation.empty()) sql += " COLLATE " + column.sqlite_collation;
  if (column.is_not_null && is_table) sql += " NOT NULL";
  if (column.identity != '\0' && parts.contains("identity"))
    sql += fmt::format(" GENERATED {} AS IDENTITY", column.identity == 'a' ? "ALWAYS" : "BY DEFAULT");
  if (column.generated != '\0' && parts.contains("generated"))
    sql += fmt::format(" GENERATED ALWAYS AS ({}){}", column.default_text,
                       column.generated == 's' ? " STORED" : "");
  if (column.generated == '\0' && !column.default_text.empty() && parts.contains("defaults"))
    sql += " DEFAULT " + column.default_text;
  return sql;
}

// `cursor` is behind LIKE. Appends the statements for the indexes of `table` to `statements`.
std::string expand_clause(TransactionContext& context, TokenCursor& cursor, std::string_view table,
                          std::vector<std::string>& statements) {
  const std::string name = get_relation_entry(context, read_qualified_name(cursor).get_stored_name(),
                                              {ObjectKind::kTable, ObjectKind::kView})
                               .name;
  check_privileges(context, ObjectKind::kTable, name, kSelect);
  const CopiedParts parts = read_copied_parts(cursor);
  const CatalogRelation& source = *context.schema.get_catalog().find_relation(name);
  std::vector<std::string> items;
  items.reserve(source.columns.size());
  for (const CatalogColumn& column : source.columns)
    items.push_back(format_column(context.schema, column, parts, source.entry.kind == ObjectKind::kTable));
  for (const CatalogConstraint* constraint : source.constraints) {
    const StoredConstraint& definition = constraint->definition;
    const std::string sql = format_constraint(*constraint, /*is_pretty=*/false, /*qualifies_public=*/false);
    if (definition.is_key() && parts.contains("indexes"))
      statements.push_back(fmt::format("ALTER TABLE {} ADD {}", table, sql));
    if (definition.kind == ConstraintKind::kCheck && parts.contains("constraints"))
      statements.push_back(
          fmt::format("ALTER TABLE {} ADD CONSTRAINT {} {}", table, quote_identifier(definition.name), sql));
  }
  for (const CatalogRelation* index : source.indexes) {
    if (index->entry.parent_oid == 0 || !parts.contains("indexes")) continue;
    statements.push_back(fmt::format("CREATE {}INDEX ON {} {}", index->is_unique ? "UNIQUE " : "", table,
                                     get_index_body(format_index(*index, false))));
  }
  return fmt::to_string(fmt::join(items, ", "));
}

}  // namespace

std::vector<std::string> expand_like_clauses(TransactionContext& context, const StatementPlan& plan) {
  if (plan.get_parsed().verb != "CREATE TABLE") return {};
  TokenCursor cursor(plan.get_text());
  while (!cursor.accept_token("TABLE")) cursor.read_token();
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const QualifiedName table = read_qualified_name(cursor);
  std::vector<std::string> statements(1);
  std::vector<TextEdit> edits;
  for (bool has_item = cursor.accept_token("("); has_item; has_item = cursor.accept_token(",")) {
    if (const uint32_t begin = cursor.get_index(); cursor.accept_token("LIKE")) {
      std::string items = expand_clause(context, cursor, table.format_text(), statements);
      edits.push_back({cursor.get_range_from(begin), std::move(items)});
    }
    skip_terms_until(cursor, {","});
  }
  if (edits.empty()) return {};
  if (if_not_exists && find_relation_entry(context, table.get_stored_name())) statements.resize(1);
  statements.front() = apply_text_edits(cursor, edits);
  return statements;
}

}  // namespace quorate::sql
