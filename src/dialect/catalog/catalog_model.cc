#include "dialect/catalog/catalog_model.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "dialect/catalog/key_ranks.h"
#include "dialect/catalog/stored_columns.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

constexpr int64_t kFirstUserOid = 16384;

CatalogClass& add_class(std::vector<CatalogClass>& classes, CatalogClass added) {
  added.oid = kFirstUserOid + static_cast<int64_t>(classes.size());
  return classes.emplace_back(std::move(added));
}

// A view whose table or column has been dropped has no columns, and must not hide the other objects.
std::vector<CatalogColumn> load_columns(const SchemaObject& object, Schema& schema) {
  const Table* table = nullptr;
  try {
    table = schema.find_table(object.name);
  } catch (const SqlException& exception) {
    if (!exception.get_error().sqlstate.starts_with("42")) throw;
  }
  std::vector<CatalogColumn> columns;
  if (table == nullptr) return columns;
  for (const TableColumn& column : table->columns) {
    if (!column.is_hidden)
      columns.push_back(
          {fold_stored_column_name(column.name, object.sql), column.type, false, column.default_expression});
  }
  return columns;
}

CatalogClass make_index(std::string name, const CatalogClass& table, const std::vector<std::string>& keys) {
  CatalogClass index{.name = std::move(name), .kind = 'i', .table_oid = table.oid, .table_name = table.name};
  for (const std::string& key : keys) {
    const CatalogColumn* column = find_by_name(table.columns, key);
    index.columns.push_back({key, column != nullptr ? column->type : DeclaredType()});
  }
  index.key_text = fmt::format("({})", fmt::join(keys, ", "));
  return index;
}

void collect_column_names(const Expression& expression, const TokenCursor& cursor, const CatalogClass& table,
                          std::set<std::string>& names) {
  if (expression.kind == ExpressionKind::kColumn) {
    const std::string name = unquote_token(cursor.get_token(expression.token_index));
    if (const CatalogColumn* column = find_by_name(table.columns, name)) names.insert(column->name);
  }
  for (const Expression& operand : expression.operands) collect_column_names(operand, cursor, table, names);
}

// The name that PostgreSQL would give the constraint, after those with `earlier_names`.
std::string get_constraint_name(const Constraint& constraint, const std::string& table,
                                const std::set<std::string>& earlier_names) {
  if (!constraint.name.empty()) return constraint.name;
  if (constraint.kind == ConstraintKind::kPrimaryKey) return table + "_pkey";
  const std::string_view suffix = constraint.kind == ConstraintKind::kUnique  ? "key"
                                  : constraint.kind == ConstraintKind::kCheck ? "check"
                                                                              : "fkey";
  const std::string base_name = fmt::format("{}_{}{}{}", table, fmt::join(constraint.columns, "_"),
                                            constraint.columns.empty() ? "" : "_", suffix);
  std::string name = base_name;
  for (int number = 1; earlier_names.contains(name); ++number) name = base_name + std::to_string(number);
  return name;
}

// Completes `table` from its CREATE TABLE text, and returns the indexes of its constraints.
std::vector<CatalogClass> load_constraints(CatalogClass& table) {
  TokenCursor cursor(table.sql);
  if (!cursor.accept_sequence({"CREATE", "TABLE"})) return {};
  Rewriter rewriter(cursor);
  Parser parser(cursor, rewriter);
  parser.parse_table_name();
  TableDefinition definition = parser.parse_table_definition();
  for (const ColumnDefinition& column : definition.columns) {
    if (CatalogColumn* found = find_by_name(table.columns, column.name))
      found->is_not_null = column.is_not_null;
  }
  std::vector<CatalogClass> indexes;
  std::set<std::string> names;
  for (Constraint& constraint : definition.constraints) {
    constraint.name = fold_stored_name(constraint.name, table.sql);
    for (std::string& column : constraint.columns) column = fold_stored_column_name(column, table.sql);
    if (constraint.condition) {
      // Wherever it is written, a CHECK is named after its column only if it reads exactly one.
      std::set<std::string> columns;
      collect_column_names(*constraint.condition, cursor, table, columns);
      constraint.columns.assign(columns.size() == 1 ? columns.begin() : columns.end(), columns.end());
    }
    const std::string name = get_constraint_name(constraint, table.name, names);
    names.insert(name);
    if (constraint.kind == ConstraintKind::kCheck) {
      table.checks.push_back({name, fmt::format("CHECK ({})", cursor.get_text(constraint.condition->range))});
    } else if (constraint.kind == ConstraintKind::kForeignKey) {
      table.foreign_keys.push_back(
          {name,
           fmt::format("FOREIGN KEY ({}) {}", fmt::join(constraint.columns, ", "),
                       remove_key_rank(cursor.get_text(constraint.references_range))),
           constraint.referenced_table});
    } else {
      CatalogClass& index = indexes.emplace_back(make_index(name, table, constraint.columns));
      index.constraint_type = constraint.kind == ConstraintKind::kPrimaryKey ? "p" : "u";
      index.is_unique = true;
    }
  }
  return indexes;
}

CatalogClass load_index(const SchemaObject& object, const CatalogClass& table) {
  TokenCursor cursor(object.sql);
  Rewriter rewriter(cursor);
  while (!cursor.accept_token("(")) cursor.read_token();
  const uint32_t keys_begin = cursor.get_index() - 1;
  std::vector<Expression> terms;
  Parser(cursor, rewriter).parse_ordering_terms(terms);
  cursor.expect_token(")");
  std::vector<std::string> keys;
  keys.reserve(terms.size());
  for (const Expression& term : terms) keys.emplace_back(cursor.get_text(term.range));
  CatalogClass index = make_index(fold_stored_name(object.name, object.sql), table, keys);
  index.is_unique = cursor.get_token(1).is("UNIQUE");
  index.key_text = cursor.get_text(cursor.get_range_from(keys_begin));
  if (cursor.accept_token("WHERE"))
    index.predicate = cursor.get_text({cursor.get_index(), cursor.get_token_count()});
  return index;
}

}  // namespace

std::vector<CatalogClass> load_catalog_classes(Schema& schema) {
  return load_catalog_classes(schema, schema.list_objects());
}

std::vector<CatalogClass> load_catalog_classes(Schema& schema, std::span<const SchemaObject> objects) {
  std::vector<CatalogClass> classes;
  absl::flat_hash_map<std::string, size_t> table_indexes;  // In `classes`, by lower-case name.
  for (const SchemaObject& object : objects) {
    if (object.type != "table" && object.type != "view") continue;
    table_indexes[to_lower(object.name)] = classes.size();
    CatalogClass& table = add_class(classes, {.name = fold_stored_name(object.name, object.sql),
                                              .kind = object.type == "view" ? 'v' : 'r',
                                              .sql = object.sql,
                                              .columns = load_columns(object, schema)});
    for (CatalogClass& index : load_constraints(table)) add_class(classes, std::move(index));
  }
  for (const SchemaObject& object : objects) {
    const auto entry = table_indexes.find(to_lower(object.table_name));
    if (entry == table_indexes.end() || object.sql.empty()) continue;
    if (object.type == "trigger")
      classes[entry->second].triggers.push_back({fold_stored_name(object.name, object.sql), object.sql});
    if (object.type == "index") add_class(classes, load_index(object, classes[entry->second]));
  }
  return classes;
}

void resolve_view_columns(CatalogClass& entry, Schema& schema) {
  if (entry.kind != 'v' || entry.columns.empty()) return;
  const std::string query = "SELECT * FROM " + quote_identifier(entry.name);
  const Translation translation = translate_statement(query, parse_statement(query), schema, {});
  for (size_t index = 0; index < std::min(entry.columns.size(), translation.result_types.size()); ++index) {
    entry.columns[index].type = translation.result_types[index];
  }
}

std::string format_constant_query(std::span<const std::string> column_names, const CatalogRows& rows) {
  std::vector<std::string> items;
  for (const std::string& name : column_names) {
    items.push_back(fmt::format("{} AS {}", rows.empty() ? "NULL" : fmt::format("column{}", items.size() + 1),
                                quote_identifier(name)));
  }
  if (rows.empty()) return fmt::format("SELECT {} WHERE 0", fmt::join(items, ", "));
  std::vector<std::string> tuples;
  for (const std::vector<Value>& row : rows) {
    std::vector<std::string> literals;
    for (const Value& value : row) {
      const auto* text = std::get_if<std::string>(&value);
      const auto* integer = std::get_if<int64_t>(&value);
      literals.push_back(text != nullptr      ? quote_literal(*text)
                         : integer != nullptr ? std::to_string(*integer)
                                              : "NULL");
    }
    tuples.push_back(fmt::format("({})", fmt::join(literals, ", ")));
  }
  return fmt::format("SELECT {} FROM (VALUES {})", fmt::join(items, ", "), fmt::join(tuples, ", "));
}

}  // namespace quorate::sql
