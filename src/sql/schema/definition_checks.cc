#include "sql/schema/definition_checks.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "sql/schema/dependents.h"
#include "sql/writes/zone_dependent_keys.h"

namespace quorate::sql {
namespace {

// The stored forms must compare as the values do, which a date and a timestamp do not.
bool may_refer_to(Type child, Type parent) {
  if (child == parent || child == Type::kUnknown || parent == Type::kUnknown) return true;
  if (is_integer_type(child)) return is_number_type(parent);
  if (is_number_type(child)) return is_float_type(parent);
  if (is_datetime_type(child) && is_datetime_type(parent))
    return child != Type::kDate && parent != Type::kDate;
  return is_text_type(child) && is_text_type(parent);
}

// The pairs that may_refer_to allows, but for which SQLite would compare or copy a value without its cast.
bool needs_key_cast(const DeclaredType& child, const DeclaredType& parent, const ForeignKey& key) {
  if (child.type == Type::kUnknown || parent.type == Type::kUnknown) return false;
  if (child.is_exact && !parent.is_exact) return true;
  if (parent.type == Type::kFloat4 && child.type != Type::kFloat4) return true;
  if (!key.cascades_update) return false;
  if (child.type == Type::kChar) return parent.type != Type::kChar;
  return child.is_exact && child.length >= 0 && child.scale != parent.scale;
}

void check_key_types(SchemaCache& schema, const Table& child, const Table& parent, const ForeignKey& key) {
  const std::vector<std::string>& parent_columns = key.parent_columns;
  for (size_t index = 0; index < std::min(key.columns.size(), parent_columns.size()); ++index) {
    const TableColumn& column = *find_by_name(child.columns, key.columns[index]);
    const TableColumn* parent_column = find_by_name(parent.columns, parent_columns[index]);
    if (parent_column == nullptr) {
      throw SqlException(sqlstate::kUndefinedColumn,
                         fmt::format("column \"{}\" referenced in foreign key constraint does not exist",
                                     parent_columns[index]));
    }
    if (may_refer_to(column.type.type, parent_column->type.type)) {
      const bool is_refused = is_zone_dependent(column.type.type, parent_column->type.type)
                                  ? needs_utc(schema, child.name, key)
                                  : needs_key_cast(column.type, parent_column->type, key);
      if (!is_refused) continue;
      throw SqlException(Error{
          .sqlstate = sqlstate::kFeatureNotSupported,
          .message = fmt::format("this foreign key from type {} to type {} is not supported",
                                 format_type_name(column.type), format_type_name(parent_column->type)),
          .hint =
              fmt::format(R"(Give column "{}" the type of column "{}".)", column.name, parent_column->name)});
    }
    throw SqlException(
        sqlstate::kDatatypeMismatch,
        fmt::format(R"(foreign key columns "{}" and "{}" are of incompatible types: {} and {})", column.name,
                    parent_column->name, format_type_name(column.type),
                    format_type_name(parent_column->type)));
  }
}

// SQLite looks for the parent's unique index when it compiles a write of the key.
bool has_parent_index(TransactionContext& context, const std::string& child, const ForeignKey& key) {
  const bool is_generated =
      find_by_name(context.schema.find_table(child)->columns, key.columns[0])->is_generated;
  try {
    context.connection.prepare_statement(
        is_generated ? fmt::format("INSERT INTO {} DEFAULT VALUES", quote_identifier(child))
                     : fmt::format("UPDATE {} SET {} = NULL", quote_identifier(child),
                                   quote_identifier(key.columns[0])));
  } catch (const SqlException& exception) {
    return exception.get_error().sqlstate != sqlstate::kInvalidForeignKey;
  }
  return true;
}

void check_defaults(TransactionContext& context, const Table& table) {
  for (const TableColumn& column : table.columns) {
    if (!contains_character(column.default_expression, '(')) continue;
    context.connection.prepare_statement("SELECT " + column.default_expression);
    for (TokenCursor cursor(column.default_expression); !cursor.is_at_end(); cursor.read_token()) {
      if (cursor.accept_sequence({"nextval", "("}) && cursor.peek_token().kind == TokenKind::kString)
        context.schema.get_sequence(unquote_token(cursor.peek_token()));
    }
  }
}

}  // namespace

void check_new_object(TransactionContext& context, const SchemaObject& object) {
  try {
    // SQLite resolves a view's query when it lists the columns.
    const Table& table = *context.schema.find_table(object.table_name);
    if (object.type == "table") check_defaults(context, table);
    if (object.type == "trigger") list_column_accesses(context, object);
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = 0;
    throw SqlException(std::move(error));
  }
}

void check_foreign_keys(TransactionContext& context, const std::string& table,
                        std::span<const ForeignKey> earlier_keys) {
  for (const ForeignKey& key : context.schema.get_traits(table).foreign_keys) {
    const auto is_key = [&](const ForeignKey& other) {
      return other.columns == key.columns && other.parent == key.parent &&
             other.parent_columns == key.parent_columns;
    };
    if (std::ranges::any_of(earlier_keys, is_key)) continue;
    const Table* parent = context.schema.find_table(key.parent);
    if (parent == nullptr)
      throw SqlException(sqlstate::kUndefinedTable,
                         fmt::format("relation \"{}\" does not exist", key.parent));
    if (!parent->view_sql.empty()) {
      throw SqlException(sqlstate::kWrongObjectType,
                         fmt::format("referenced relation \"{}\" is not a table", key.parent));
    }
    if (key.parent_columns.empty()) {
      throw SqlException(sqlstate::kUndefinedObject,
                         fmt::format("there is no primary key for referenced table \"{}\"", key.parent));
    }
    check_key_types(context.schema, *context.schema.find_table(table), *parent, key);
    if (has_parent_index(context, table, key)) continue;
    throw SqlException(
        sqlstate::kInvalidForeignKey,
        fmt::format("there is no unique constraint matching given keys for referenced table \"{}\"",
                    key.parent));
  }
}

}  // namespace quorate::sql
