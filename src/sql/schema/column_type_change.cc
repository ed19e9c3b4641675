// ALTER COLUMN ... TYPE. The translation of each expression that reads the column depends on its type, so the
// default, the checks, the indexes and the triggers are translated again from their sources.
#include "base/sqlstate.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/stored_columns.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/types/conversion.h"
#include "sql/long_changes/change_claims.h"
#include "sql/long_changes/garbage.h"
#include "sql/request_ids/former_tables.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_columns.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_rewrite.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

// Whether each stored value of `from` is the stored form of the same value of `to`.
bool keeps_stored_values(const DeclaredType& from, const DeclaredType& to) {
  if (from == to) return from.is_exact == to.is_exact;
  if (is_integer_type(from.type) && is_integer_type(to.type))
    return from.type != Type::kOid && to.type != Type::kOid &&
           get_type_size(from.type) <= get_type_size(to.type);
  const auto is_varying_text = [](Type type) { return type == Type::kText || type == Type::kVarchar; };
  const bool is_longer = to.length < 0 || (from.length >= 0 && from.length <= to.length);
  if (is_varying_text(from.type) && is_varying_text(to.type)) return is_longer;
  return from.type == Type::kNumeric && to.type == Type::kNumeric && is_longer && from.scale == to.scale &&
         from.is_exact == to.is_exact;
}

// Whether `expression` is the column, or its cast to `type` that truncates nothing.
bool is_plain_conversion(std::string_view expression, const std::string& column, std::string_view type) {
  const std::string text = normalize_expression(expression);
  const TokenCursor cursor(text);
  if (text.empty()) return true;
  return equals_ignoring_case(unquote_token(cursor.get_token(0)), column) &&
         cursor.get_token(0).is_identifier() &&
         (cursor.get_token_count() == 1 ||
          (cursor.get_token(1).is("::") &&
           equals_ignoring_case(cursor.get_text({2, cursor.get_token_count()}), type)));
}

class TypeChange {
 public:
  TypeChange(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& column,
             TableRewrite& rewrite)
      : context_(context),
        rewrite_(rewrite),
        table_(table),
        column_(column),
        change_(fmt::format(R"(alter type of column "{}" of table "{}")", column.name, table.name)) {}

  void run(std::string_view type, std::string_view expression) {
    const StoredColumn new_column = translate_column(context_, table_.name, type);
    if (!new_column.default_sql.empty() || !new_column.not_null_sql.empty() ||
        !new_column.generated_sql.empty())
      throw SqlException(sqlstate::kUndefinedObject,
                         fmt::format("type {} does not exist", quote_for_message(type)));
    const DeclaredType old_type =
        find_by_name(context_.schema.find_table(table_.name)->columns, column_.name)->type;
    const DeclaredType new_type = parse_declared_type(new_column.type_sql);
    const std::vector<SchemaObject> triggers = list_triggers();
    retain_table_columns(context_, table_.name);
    if (old_type.type != new_type.type) keep_source_types(old_type.type, new_type.type);

    StoredTable table = load_stored_table(context_, table_.name);
    StoredColumn& column = *find_by_name(table.columns, column_.name);
    check_generated_columns(table, column);
    const bool keeps_rows = is_plain_conversion(expression, column_.name, type) &&
                            keeps_stored_values(old_type, new_type) &&
                            equals_ignoring_case(column.collation_sql, new_column.collation_sql);
    if (!keeps_rows && !expression.empty()) check_single_value(expression);
    const std::vector<SchemaObject> indexes = list_affected_indexes(keeps_rows);
    if (!keeps_rows) std::ranges::for_each(indexes, [&](const SchemaObject& index) { drop_index(index); });
    const std::vector<StoredConstraint> checks = extract_checks(table);
    const bool stays_rowid =
        find_rowid_alias(table) == &column && (new_type.type == Type::kInt4 || new_type.type == Type::kInt8);
    if (find_rowid_alias(table) == &column && !stays_rowid) release_rowid_alias(table);
    const bool is_serial = has_serial_rowid_type(column.type_sql) ||
                           find_column_sequence(table.name, column.name, column.default_sql);
    column.type_sql =
        stays_rowid && !table.is_strict ? format_rowid_type(new_type.type, is_serial) : new_column.type_sql;
    column.collation_sql = new_column.collation_sql;
    convert_default(column, new_type, type);
    if (keeps_rows) {
      write_stored_table(context_, table);
    } else {
      rewrite_.replace_definition(
          table, column.name, expression.empty() ? quote_identifier(column.name) : std::string(expression));
    }
    restore_checks(checks, keeps_rows);
    restore_indexes(indexes, keeps_rows);
    retranslate_objects(context_, triggers, change_);
    check_keys(keeps_rows);
  }

 private:
  // PostgreSQL keeps the types that the column has given to the other operands of its expressions, and to its
  // default. So they are written into the sources.
  void keep_source_types(Type old_type, Type new_type) const {
    if (old_type == Type::kUnknown || is_text_type(old_type) || is_enum_type(old_type) ||
        is_enum_array_type(old_type))
      return;
    for (CatalogEntry& entry : context_.schema.get_store().list_children(table_.oid)) {
      const TokenCursor cursor(entry.source);
      const std::optional<ParsedNames> names =
          entry.kind == ObjectKind::kIndex || entry.kind == ObjectKind::kConstraint
              ? find_names(cursor, get_source_syntax(entry.kind))
              : std::nullopt;
      if (entry.oid != column_.oid && !(names && has_column_reference(cursor, *names, column_.name)))
        continue;
      const bool loses_fraction =
          names && is_number_type(old_type) && !is_integer_type(old_type) && is_integer_type(new_type);
      if (loses_fraction) entry.source = cast_dividends(cursor, *names, entry.kind, old_type);
      const TimeZoneScope time_zone(get_source_zone(entry));
      entry.source = pin_time_constants(context_.schema, table_, entry);
      entry.source = cast_literals(context_.schema, table_, entry, old_type);
      context_.schema.get_store().update_entry(entry);
    }
  }

  // Keeps a division from becoming one of integers.
  std::string cast_dividends(const TokenCursor& cursor, const ParsedNames& names, ObjectKind kind,
                             Type type) const {
    std::set<uint32_t> operand_indexes;  // An index's plain keys and included columns are no operands.
    bool has_division = false;
    for (uint32_t index = 0, depth = kind == ObjectKind::kIndex ? 0 : 2; index < cursor.get_token_count();
         ++index) {
      const Token& token = cursor.get_token(index);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : token.is("WHERE") ? 2 : 0;
      has_division |= token.is("/");
      if (depth > 1) operand_indexes.insert(index);
    }
    std::vector<TextEdit> edits;
    for (const ReferenceUse& reference : names.columns) {
      if (has_division && has_last_name(cursor, reference, column_.name) &&
          operand_indexes.contains(reference.range.begin))
        edits.push_back({reference.range,
                         fmt::format("{}::{}", cursor.get_text(reference.range), format_type_name({type}))});
    }
    return apply_text_edits(cursor, edits);
  }

  // In the select list of the copy, a set-returning function would delete or repeat rows, and a window
  // function would see only those of one step. A condition refuses both.
  void check_single_value(std::string_view expression) const {
    translate_generated_definition(
        context_, fmt::format("SELECT 1 FROM {} WHERE ({}\n) IS NULL",
                              split_stored_name(context_.schema, table_.name).format_text(), expression));
  }

  std::vector<SchemaObject> list_triggers() const {
    std::vector<SchemaObject> objects = list_column_users(context_, table_.name, column_.name);
    if (const auto view = std::ranges::find(objects, "view", &SchemaObject::type); view != objects.end()) {
      throw SqlException(
          Error{.sqlstate = sqlstate::kFeatureNotSupported,
                .message = "cannot alter type of a column used by a view or rule",
                .detail = fmt::format(R"(View "{}" depends on column "{}".)", view->name, column_.name)});
    }
    if (const auto functions = list_column_functions(context_, table_, column_.name); !functions.empty()) {
      throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                               .message = "cannot alter type of a column used by a function or procedure",
                               .detail = fmt::format(R"(Function "{}" depends on column "{}".)",
                                                     functions.front().name, column_.name)});
    }
    return objects;
  }

  void check_generated_columns(const StoredTable& table, const StoredColumn& column) const {
    const auto reads_it = [&](const StoredColumn& other) {
      return reads_column(other.generated_sql, column.name);
    };
    if (column.generated_sql.empty() && std::ranges::none_of(table.columns, reads_it)) return;
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "cannot alter type of a generated column, or of a column that one uses");
  }

  // Leaves out the indexes of plain columns if the rows stay.
  std::vector<SchemaObject> list_affected_indexes(bool keeps_rows) const {
    std::vector<SchemaObject> indexes = list_column_indexes(context_, table_, column_.name);
    std::erase_if(indexes, [&](const SchemaObject& index) {
      const IndexDefinition definition = parse_index_body(get_index_body(index.sql));
      return keeps_rows && definition.predicate.empty() &&
             std::ranges::count(definition.keys, "", &IndexKey::column) == 0;
    });
    return indexes;
  }

  void drop_index(const SchemaObject& index) const {
    detach_large_trees(context_, index.name);
    context_.connection.run_query("DROP INDEX " + quote_identifier(index.name));
  }

  std::string translate_index(const SchemaObject& index) const {
    const CatalogEntry entry =
        context_.schema.get_store().find_child(table_.oid, ObjectKind::kIndex, index.name).value();
    const TimeZoneScope time_zone(get_source_zone(entry));
    const QualifiedName name = split_stored_name(context_.schema, table_.name);
    return translate_generated_definition(
               context_, fmt::format("CREATE {} INDEX {} ON {} {}",
                                     index.sql.starts_with("CREATE UNIQUE") ? "UNIQUE" : "",
                                     quote_identifier(split_stored_name(context_.schema, entry.name).name),
                                     name.format_text(), get_source(entry, get_index_body(index.sql))))
        .text;
  }

  // If the rows stay, `indexes` still exist.
  void restore_indexes(std::span<const SchemaObject> indexes, bool keeps_rows) const {
    for (const SchemaObject& index : indexes) {
      const std::string sql = translate_index(index);
      if (keeps_rows) {
        if (get_index_body(sql) == get_index_body(index.sql)) continue;
        drop_index(index);
        // No change in steps could build it on the committed table, which has the old type.
        rewrite_.replace_definition(load_stored_table(context_, table_.name));
      }
      context_.connection.run_query(sql);
    }
  }

  std::vector<StoredConstraint> extract_checks(StoredTable& table) const {
    std::vector<StoredConstraint> checks;
    std::erase_if(table.constraints, [&](const StoredConstraint& constraint) {
      const bool is_affected =
          constraint.kind == ConstraintKind::kCheck && constraint.has_column(column_.name);
      if (is_affected) checks.push_back(constraint);
      return is_affected;
    });
    return checks;
  }

  void restore_checks(std::span<const StoredConstraint> checks, bool keeps_rows) const {
    if (checks.empty()) return;
    StoredTable table = load_stored_table(context_, table_.name);
    for (const StoredConstraint& old_check : checks) {
      const CatalogEntry entry = get_constraint_entry(context_, table_, old_check);
      const TimeZoneScope time_zone(get_source_zone(entry));
      StoredConstraint& check = table.constraints.emplace_back(
          translate_constraint(context_, table, "CHECK " + get_source(entry, old_check.condition_sql)));
      check.name = old_check.name;
      if (!entry.has_property(property::kNotValid) && !(keeps_rows && check.sql == old_check.sql))
        validate_constraint(context_, table_.name, check);
    }
    write_stored_table(context_, table);
  }

  // A translation that calls none of Quorate's functions serves as the source of an opaque object.
  std::string get_source(const CatalogEntry& entry, std::string_view translation) const {
    if (!entry.source.empty()) return entry.source;
    if (translation.find("quorate_") != std::string_view::npos)
      throw_dependent_error(change_,
                            entry.kind == ObjectKind::kIndex    ? "index"
                            : entry.kind == ObjectKind::kColumn ? "the default of column"
                                                                : "constraint",
                            entry.name);
    return std::string(translation);
  }

  void convert_default(StoredColumn& column, const DeclaredType& type, std::string_view type_text) const {
    std::optional<CatalogEntry> identity = find_identity_sequence(context_, column_);
    if (const auto sequence = find_column_sequence(table_.name, column.name, column.default_sql)) {
      if (!is_integer_type(type.type))
        throw SqlException(sqlstate::kDatatypeMismatch,
                           "a serial or identity column must have an integer type");
      replace_default(column, column_, format_sequence_call(*sequence, type.type));
      if (!identity) return;
      SequenceOptions options = get_sequence_options(*identity);
      // As in PostgreSQL, a bound that was the old type's follows the type.
      if (options.declared_maximum == get_max_integer(options.type)) options.declared_maximum.reset();
      if (options.declared_minimum == -get_max_integer(options.type) - 1)
        options.declared_minimum = -get_max_integer(type.type) - 1;
      options.type = type.type;
      set_sequence_options(*identity, options);
      context_.schema.get_store().update_entry(*identity);
    } else if (!column.default_sql.empty()) {
      // As in PostgreSQL, a string has the old type, and any other default keeps its own.
      const TimeZoneScope time_zone(get_source_zone(column_));
      const DeclaredType old_type =
          find_by_name(context_.schema.find_table(table_.name)->columns, column_.name)->type;
      const std::string source = get_source(column_, column.default_sql);
      const std::string expression = normalize_expression(source);
      const TokenCursor cursor(expression);
      const bool is_string = cursor.get_token_count() == 1 && cursor.peek_token().kind == TokenKind::kString;
      const std::string value = old_type.type == Type::kUnknown || !is_string
                                    ? fmt::format("({}\n)", source)
                                    : fmt::format("CAST(({}\n) AS {})", source,
                                                  format_written_type(context_.schema, {old_type.type}));
      replace_default(column, column_,
                      translate_column(context_, table_.name, fmt::format("{} DEFAULT {}", type_text, value))
                          .default_sql);
    }
  }

  void check_keys(bool keeps_rows) const {
    std::vector<KeyReference> keys = list_key_references(context_, table_.name);
    std::erase_if(keys, [&](const KeyReference& reference) {
      return std::ranges::none_of(reference.key.referenced_columns, [&](const std::string& name) {
        return equals_ignoring_case(name, column_.name);
      });
    });
    for (StoredConstraint& key : load_stored_table(context_, table_.name).constraints) {
      if (key.kind == ConstraintKind::kForeignKey && key.has_column(column_.name))
        keys.push_back({table_.name, std::move(key)});
    }
    for (const auto& [table, key] : keys) {
      check_foreign_keys(context_, table);
      const CatalogEntry entry =
          get_constraint_entry(context_, get_relation_entry(context_, table, {ObjectKind::kTable}), key);
      if (!keeps_rows && !entry.has_property(property::kNotValid))
        rewrite_.run_after_copy(
            [&context = context_, table, key] { validate_constraint(context, table, key); });
    }
  }

  TransactionContext& context_;
  TableRewrite& rewrite_;
  const CatalogEntry& table_;
  const CatalogEntry& column_;
  const std::string change_;
};

}  // namespace

void change_column_type(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& column,
                        std::string_view type, std::string_view expression, TableRewrite& rewrite) {
  undo_table_changes(context, table.name, column.name);
  TypeChange(context, table, column, rewrite).run(type, expression);
}

}  // namespace quorate::sql
