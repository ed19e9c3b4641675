#include "sql/schema/label_rename.h"

#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/function_definition.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

class LabelRename {
 public:
  LabelRename(TransactionContext& context, const CatalogEntry& type, std::string old_label,
              std::string new_label)
      : context_(context),
        store_(context.schema.get_store()),
        type_(static_cast<Type>(type.oid)),
        old_label_(std::move(old_label)),
        new_label_(std::move(new_label)),
        change_(fmt::format("rename label {}", quote_for_message(old_label_))) {}

  void run(CatalogEntry label) {
    // The types of the literals must be found while the old label exists.
    const std::vector<std::pair<CatalogEntry, CatalogEntry>> edited_entries = edit_sources();
    label.name = new_label_;
    store_.update_entry(label);
    // An index may compare the labels by order, so the old name keeps its position until no row has it.
    const CatalogEntry old_name = store_.add_entry(
        {.kind = kLabel, .parent_oid = label.parent_oid, .name = old_label_, .number = label.number});
    for (const auto& [parent, entry] : edited_entries) store_.update_entry(entry);
    context_.schema.clear();
    std::set<std::string> table_names;
    for (const CatalogEntry& table : store_.list_children(0, kTable)) {
      if (update_rows(table.name)) table_names.insert(table.name);
    }
    store_.remove_entry(old_name);
    context_.schema.clear();
    for (const auto& [parent, entry] : edited_entries) translate_again(parent, entry);
    for (const std::string& name : table_names) clear_missing_values(name);
    // What remains is in a check, an index, an inlined body or a definition without a source.
    for (const SchemaObject& object : context_.schema.list_objects()) {
      const bool may_use_type = table_names.contains(object.table_name) || object.type == "view" ||
                                object.type == "trigger" || has_name(object.sql, format_enum_name(type_));
      if (may_use_type && has_label(object.sql)) throw_dependent_error(change_, object.type, object.name);
    }
  }

 private:
  // `sql` is a translation, in which an array is JSON.
  bool has_label(const std::string& sql) const {
    const std::string array = format_array(std::vector<Value>{old_label_}, Type::kText);
    const std::string_view element = std::string_view(array).substr(1, array.size() - 2);
    return has_token(sql, [&](const Token& token, const Token&) {
      if (token.kind != TokenKind::kString) return false;
      const std::string text = unquote_token(token);
      return text == old_label_ || text.find(element) != std::string::npos;
    });
  }

  std::string rename_elements(const std::string& text) const {
    std::vector<Value> elements = parse_array(text, Type::kText);
    if (std::ranges::count(elements, Value(old_label_)) == 0) return text;
    std::ranges::replace(elements, Value(old_label_), Value(new_label_));
    Value array = format_array(elements, Type::kText);
    cast_value(array, Type::kTextArray, {Type::kText});
    return std::get<std::string>(array);
  }

  // Returns whether the source of `entry` has changed.
  bool edit_source(const CatalogEntry& parent, CatalogEntry& entry) const {
    const TimeZoneScope time_zone(get_source_zone(entry));
    const TokenCursor cursor(entry.source);
    std::vector<TextEdit> edits;
    const auto is_candidate = [&](const std::string& text) {
      return text == old_label_ || strip_whitespace(text).starts_with('{');
    };
    for (const auto& [index, type] : list_typed_literals(context_.schema, parent, entry, is_candidate)) {
      const std::string text = unquote_token(cursor.get_token(index));
      const std::string new_text = type.type == get_array_type(type_)         ? rename_elements(text)
                                   : type.type == type_ && text == old_label_ ? new_label_
                                                                              : text;
      if (new_text != text) edits.push_back({{index, index + 1}, quote_literal(new_text)});
    }
    entry.source = apply_text_edits(cursor, edits);
    return !edits.empty();
  }

  // Returns each changed entry, behind its parent.
  std::vector<std::pair<CatalogEntry, CatalogEntry>> edit_sources() const {
    std::map<int64_t, CatalogEntry> entries = {{0, {}}};
    for (CatalogEntry& entry : store_.list_entries()) entries[entry.oid] = std::move(entry);
    std::vector<std::pair<CatalogEntry, CatalogEntry>> edited_entries;
    for (auto [oid, entry] : entries) {
      if (entry.kind == kDomain) {
        CatalogEntry value{.kind = kColumn, .source = entry.get_property(property::kDomainDefault)};
        if (!edit_source(entry, value)) continue;
        entry.properties[property::kDomainDefault] = value.source;
      } else if (entry.kind == kSequence || entry.source.empty() ||
                 !edit_source(entries.at(entry.parent_oid), entry)) {
        continue;
      }
      edited_entries.emplace_back(entries.at(entry.parent_oid), entry);
    }
    return edited_entries;
  }

  // Returns whether the table has a column of the type.
  bool update_rows(const std::string& table) const {
    bool has_column = false;
    for (const TableColumn& column : std::vector(context_.schema.find_table(table)->columns)) {
      const bool is_array = column.type.type == get_array_type(type_);
      if (!is_array && column.type.type != type_) continue;
      has_column = true;
      if (column.is_generated) continue;
      const std::string name = quote_identifier(column.name);
      const std::string old_text = quote_literal(old_label_);
      const std::string new_text = quote_literal(new_label_);
      run_unchecked_write(
          context_, table,
          is_array ? translate_generated_definition(
                         context_,
                         fmt::format("UPDATE {0} SET {1} = array_replace({1}::text[], {2}, {3})::{4} "
                                     "WHERE {2} = ANY({1}::text[])",
                                     split_stored_name(context_.schema, table).format_text(), name, old_text,
                                     new_text, format_written_type(context_.schema, column.type)))
                         .text
                   : fmt::format("UPDATE {0} SET {1} = {3} WHERE {1} = {2}", quote_identifier(table), name,
                                 old_text, new_text));
    }
    return has_column;
  }

  void translate_again(const CatalogEntry& parent, const CatalogEntry& entry) const {
    if (entry.kind == kFunction) {
      retranslate_objects(context_, list_function_users(context_, entry, change_), change_);
    } else if (entry.kind == kView || entry.kind == kTrigger) {
      retranslate_objects(context_, std::array{load_schema_object(context_, entry)}, change_);
    } else if (entry.parent_oid != 0 && parent.kind == kTable &&
               (entry.kind != kColumn || !try_retranslate_default(context_, parent, entry))) {
      throw_dependent_error(change_,
                            entry.kind == kIndex    ? "index"
                            : entry.kind == kColumn ? "column"
                                                    : "constraint",
                            entry.name);
    }
  }

  // update_rows has written each row that took the label from there.
  void clear_missing_values(const std::string& table) const {
    StoredTable definition = load_stored_table(context_, table);
    bool is_changed = false;
    for (StoredColumn& column : definition.columns) {
      const Type type = parse_declared_type(column.type_sql).type;
      if ((type != type_ && type != get_array_type(type_)) || !has_label(column.missing_sql)) continue;
      column.missing_sql = column.default_sql.empty() ? "" : "NULL";
      is_changed = true;
    }
    if (is_changed) write_stored_table(context_, definition);
  }

  TransactionContext& context_;
  CatalogStore& store_;
  const Type type_;
  const std::string old_label_;
  const std::string new_label_;
  const std::string change_;
};

}  // namespace

void rename_label(TransactionContext& context, const CatalogEntry& type, CatalogEntry label,
                  const std::string& new_label) {
  LabelRename rename(context, type, label.name, new_label);
  rename.run(std::move(label));
}

}  // namespace quorate::sql
