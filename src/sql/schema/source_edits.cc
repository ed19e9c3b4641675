// A query keeps the names that it knows through aliases: after a rename, "FROM t" becomes "FROM u AS t" or
// "FROM t AS t (id, old_name)". So no reference has to be resolved. Only a trigger's targets and rows have no
// such alias.
#include "sql/schema/source_edits.h"

#include <fmt/ranges.h>

#include "dialect/catalog/domains.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/syntax/identifiers.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/edited_source.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;
using UseKind = TableUse::Kind;

// In a translation, it builds a row as a value.
constexpr std::string_view kRecordCall = "quorate_record(";

bool contains_index(TokenRange range, uint32_t index) {
  return range.begin <= index && index < range.end;
}

// Calls `edit` for each view and trigger whose source has one of `names`.
void edit_queries(TransactionContext& context, const std::set<std::string>& names,
                  absl::FunctionRef<void(EditedSource&)> edit) {
  for (CatalogEntry& entry : context.schema.get_store().list_entries()) {
    if ((entry.kind != kView && entry.kind != kTrigger) ||
        std::ranges::none_of(names, [&](const std::string& name) { return has_name(entry.source, name); }))
      continue;
    EditedSource source(std::move(entry));
    if (!source.is_discarded()) edit(source);
    source.store(context);
  }
}

// Calls `edit` for each reference in the checks, indexes and generated columns of `table` that have `name`.
void edit_expressions(TransactionContext& context, int64_t table_oid, const std::string& name,
                      absl::FunctionRef<void(EditedSource&, const ReferenceUse&)> edit) {
  for (CatalogEntry& entry : context.schema.get_store().list_children(table_oid)) {
    if ((entry.kind != kColumn && entry.kind != kConstraint && entry.kind != kIndex) ||
        !has_name(entry.source, name))
      continue;
    EditedSource source(std::move(entry));
    for (const ReferenceUse& reference : source.get_names().columns) edit(source, reference);
    source.store(context);
  }
}

void rename_table_uses(EditedSource& source, const QualifiedName& old_name, const QualifiedName& new_name) {
  const TokenCursor& cursor = source.get_cursor();
  const ParsedNames& names = source.get_names();
  const std::string bare_name = to_lower(old_name.name);
  std::vector<TokenRange> ranges;
  for (const ObjectPosition& position : names.objects) {
    if (position.role == NameRole::kRelation &&
        equals_ignoring_case(get_stored_name(cursor, position), old_name.get_stored_name()))
      ranges.push_back(get_name_range(position));
  }
  size_t mention_count = 0;
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index)
    mention_count +=
        static_cast<size_t>(cursor.get_token(index).is_identifier() && source.get_name(index) == bare_name);
  const bool needs_alias = bare_name != to_lower(new_name.name) &&
                           (mention_count > ranges.size() || has_name(cursor.get_text(), new_name.name));
  const std::string text = new_name.format_text(
      /*qualifies_public=*/std::ranges::count(names.common_table_names, to_lower(new_name.name)) != 0);
  for (const TokenRange range : ranges) {
    const auto use = std::ranges::find_if(names.tables, [&](const TableUse& candidate) {
      return candidate.name_range.begin == range.begin && candidate.kind != UseKind::kRowType;
    });
    const bool is_visible = use != names.tables.end() && use->alias_range.is_empty();
    source.replace_range(range, is_visible && needs_alias ? text + source.make_alias(*use) : text);
    if (!is_visible || needs_alias) continue;
    for (const TokenRange prefix : source.list_schema_prefixes(*use))
      source.replace_range(prefix, format_identifier(new_name.schema) + ".");
  }
}

// A relation whose columns are about to change.
class RelationChange {
 public:
  RelationChange(TransactionContext& context, const CatalogEntry& relation)
      : context_(context),
        stored_name_(to_lower(relation.name)),
        name_(split_stored_name(context.schema, relation.name)),
        relation_oid_(relation.oid),
        bare_names_{name_.name} {
    CatalogStore& store = context.schema.get_store();
    for (const CatalogEntry& column : store.list_children(relation.oid, kColumn))
      columns_.push_back(column.name);
    for (const CatalogEntry& entry : store.list_children(0, kFunction)) {
      if (!has_name(entry.source, name_.name)) continue;
      const std::string result_sql = parse_sql_function(entry).result_sql;
      TokenCursor result(result_sql);
      if (result_sql.empty() || parse_written_type(result_sql).type != Type::kUnknown ||
          to_lower(read_object_name(result)) != stored_name_)
        continue;
      row_functions_.insert(to_lower(entry.name));
      bare_names_.insert(split_stored_name(context.schema, entry.name).name);
    }
  }

  bool has_whole_row(const EditedSource& source) const {
    return std::ranges::any_of(source.get_names().tables, [&](const TableUse& use) {
      return reads_rows(use) && has_whole_row(source, use);
    });
  }

  void add_columns(std::span<const std::string> new_names) const {
    edit_uses([&](EditedSource& source, const TableUse& use) { hide_new_columns(source, use, new_names); },
              new_names);
  }

  void rename_column(const std::string& column, const std::string& new_name) const {
    const size_t position = find_position(column);
    const auto keep_name = [&](EditedSource& source, const TableUse& use) {
      if (position < use.column_names.size() ||
          !(source.may_read(use, column) || source.may_read(use, new_name) || has_star(source, use)))
        return;
      check_no_whole_row(source, use, column);
      source.set_column_list(use,
                             std::span<const std::string>(list_visible_columns(use)).first(position + 1));
    };
    edit_uses(keep_name, std::array{column, new_name},
              [&](EditedSource& source) { rename_trigger_column(source, column, new_name); });
  }

  void drop_column(const std::string& column) const {
    const size_t position = find_position(column);
    const auto remove_name = [&](EditedSource& source, const TableUse& use) {
      std::vector<std::string> names = use.column_names;
      if (position < names.size()) {
        names.erase(names.begin() + static_cast<ptrdiff_t>(position));
        return source.set_column_list(use, names);
      }
      // The subquery of hide_new_columns also lists the columns that its view does not read.
      const TokenCursor& cursor = source.get_cursor();
      for (const ReferenceUse& reference : source.get_names().columns) {
        if (reference.block_number == use.block_number && has_last_name(cursor, reference, column) &&
            cursor.get_token(reference.range.begin - 1).is_any({"SELECT", ","}) &&
            cursor.get_token(reference.range.begin + 1).is_any({",", "FROM"}) &&
            source.list_block_tables(use.block_number).size() == 1)
          source.replace_range(reference.range, "NULL AS " + format_identifier(column));
      }
    };
    edit_uses(remove_name, {&column, 1});
  }

 private:
  size_t find_position(const std::string& column) const {
    return std::ranges::find(columns_, to_lower(column),
                             [](const std::string& name) { return to_lower(name); }) -
           columns_.begin();
  }

  bool reads_rows(const TableUse& use) const {
    return use.kind == UseKind::kFunction ? row_functions_.contains(use.stored_name)
                                          : use.kind == UseKind::kRelation && use.stored_name == stored_name_;
  }

  std::vector<std::string> list_visible_columns(const TableUse& use) const {
    std::vector<std::string> names = use.column_names;
    for (size_t index = names.size(); index < columns_.size(); ++index) names.push_back(columns_[index]);
    return names;
  }

  // Calls `edit_use` for each item of FROM that has the relation's columns.
  void edit_uses(
      absl::FunctionRef<void(EditedSource&, const TableUse&)> edit_use,
      std::span<const std::string> changed_names,
      absl::FunctionRef<void(EditedSource&)> edit_trigger = [](EditedSource&) {}) const {
    edit_queries(context_, bare_names_, [&](EditedSource& source) {
      const ParsedNames& names = source.get_names();
      const auto is_mentioned = [&](const std::string& name) {
        return has_name(source.get_cursor().get_text(), name);
      };
      for (const TableUse& use : names.tables) {
        if (reads_rows(use)) edit_use(source, use);
        if (use.kind == UseKind::kRowType && use.stored_name == stored_name_ &&
            (!names.stars.empty() || !names.column_set_blocks.empty() ||
             std::ranges::any_of(changed_names, is_mentioned)))
          source.discard();
      }
      if (source.get_entry().kind == kTrigger) edit_trigger(source);
    });
  }

  static std::vector<ReferenceUse> list_stars(const EditedSource& source, const TableUse& use) {
    std::vector<ReferenceUse> stars = source.get_names().stars;
    std::erase_if(stars, [&](const ReferenceUse& star) {
      const std::string qualifier = source.get_qualifier(star);
      if (star.block_number == use.block_number) return !qualifier.empty() && qualifier != use.visible_name;
      return qualifier != use.visible_name || std::ranges::count(source.list_block_tables(star.block_number),
                                                                 qualifier, &TableUse::visible_name) != 0;
    });
    return stars;
  }

  static bool has_star(const EditedSource& source, const TableUse& use) {
    return !source.get_names().column_set_blocks.empty() || !list_stars(source, use).empty();
  }

  bool has_whole_row(const EditedSource& source, const TableUse& use) const {
    const bool is_column_name = std::ranges::any_of(list_visible_columns(use), [&](const std::string& name) {
      return equals_ignoring_case(name, use.visible_name);
    });
    return std::ranges::any_of(source.get_names().columns, [&](const ReferenceUse& reference) {
      const std::string qualifier = source.get_qualifier(reference);
      return qualifier.empty()
                 ? !is_column_name && has_last_name(source.get_cursor(), reference, use.visible_name)
                 : qualifier == use.visible_name &&
                       source.get_cursor().get_token(reference.range.end - 1).is("*");
    });
  }

  // An alias or a subquery would also fix the fields of the relation's whole row.
  void check_no_whole_row(EditedSource& source, const TableUse& use, const std::string& column) const {
    if (!has_whole_row(source, use)) return;
    const CatalogEntry& entry = source.get_entry();
    if (entry.kind == kTrigger) return source.discard();
    if (context_.schema.find_table(entry.name)->view_sql.find(kRecordCall) == std::string::npos) return;
    throw_dependent_error(fmt::format(R"(change column "{}" in the whole row of "{}")", column, name_.name),
                          "view", entry.name);
  }

  void hide_new_columns(EditedSource& source, const TableUse& use,
                        std::span<const std::string> new_names) const {
    // As in PostgreSQL, the * of a trigger's statement stands for the current columns.
    const bool is_view = source.get_entry().kind == kView;
    const std::vector<ReferenceUse> stars = is_view ? list_stars(source, use) : std::vector<ReferenceUse>();
    const auto can_expand = [&](const ReferenceUse& star) {
      return star.block_number == use.block_number &&
             (!source.get_qualifier(star).empty() || source.list_block_tables(use.block_number).size() == 1);
    };
    if (is_view &&
        !(source.get_names().column_set_blocks.empty() && std::ranges::all_of(stars, can_expand))) {
      check_no_whole_row(source, use, new_names.front());
      if (use.kind == UseKind::kFunction) return source.discard();
      // ONLY takes no subquery.
      const uint32_t begin = use.name_range.begin;
      return source.replace_range(
          {source.get_cursor().get_token(begin - 1).is("ONLY") ? begin - 1 : begin, use.name_range.end},
          fmt::format("(SELECT {} FROM {}){}", format_identifiers(columns_),
                      source.get_cursor().get_text(use.name_range),
                      use.alias_range.is_empty() ? source.make_alias(use) : ""));
    }
    std::vector<std::string> names = list_visible_columns(use);
    for (const ReferenceUse& star : stars) {
      const std::string prefix = source.get_qualifier(star).empty() ? "" : source.format_qualifier(use) + ".";
      std::vector<std::string> items;
      items.reserve(names.size());
      for (const std::string& name : names) items.push_back(prefix + format_identifier(name));
      source.replace_range(star.range, " " + fmt::to_string(fmt::join(items, ", ")) + " ");
    }
    const auto is_listed = [&](const std::string& name) {
      return std::ranges::any_of(names,
                                 [&](const std::string& other) { return equals_ignoring_case(name, other); });
    };
    const auto is_taken = [&](const std::string& name) {
      return source.may_read(use, name) || is_listed(name);
    };
    if (std::ranges::none_of(new_names, is_taken)) return;
    check_no_whole_row(source, use, new_names.front());
    for (std::string name : new_names) {
      while (is_taken(name)) name += "_1";
      names.push_back(std::move(name));
    }
    source.set_column_list(use, names);
  }

  // Renames the references to the trigger's rows and to the targets of its writes.
  void rename_trigger_column(EditedSource& source, const std::string& column,
                             const std::string& new_name) const {
    const ParsedNames& names = source.get_names();
    const auto rename_reference = [&](const ReferenceUse& reference) {
      if (has_last_name(source.get_cursor(), reference, column))
        source.replace_range({reference.range.end - 1, reference.range.end}, quote_identifier(new_name));
    };
    const auto rename_targets = [&](uint32_t block_number) {
      for (const ReferenceUse& target : names.target_columns) {
        if (target.block_number == block_number) rename_reference(target);
      }
    };
    const auto count_tables = [&](const std::string& name, TokenRange range) {
      return std::ranges::count_if(names.tables, [&](const TableUse& use) {
        return use.visible_name == name && contains_index(range, use.end_index - 1);
      });
    };
    if (source.get_entry().parent_oid == relation_oid_) {
      rename_targets(0);
      for (const ReferenceUse& reference : names.columns) {
        const std::string qualifier = source.get_qualifier(reference);
        if (qualifier != "new" && qualifier != "old") continue;
        rename_reference(reference);
        if (count_tables(qualifier, {0, source.get_cursor().get_token_count()}) != 0) source.discard();
      }
    }
    for (const TableUse& target : names.tables) {
      if (target.kind != UseKind::kTarget || target.stored_name != stored_name_) continue;
      rename_targets(target.block_number);
      const WriteUse& write = *std::ranges::find(names.writes, target.block_number, &WriteUse::block_number);
      for (const ReferenceUse& reference : names.columns) {
        const bool is_new_name = has_last_name(source.get_cursor(), reference, new_name);
        if (!contains_index(write.range, reference.range.begin) ||
            contains_index(write.source_range, reference.range.begin) ||
            !(is_new_name || has_last_name(source.get_cursor(), reference, column)))
          continue;
        const std::string qualifier = source.get_qualifier(reference);
        const std::vector<const TableUse*> tables = source.list_block_tables(reference.block_number);
        if (qualifier.empty() && reference.block_number != target.block_number && !is_new_name &&
            tables.size() == 1 && reads_rows(*tables.front()) && tables.front()->column_names.empty())
          continue;  // It keeps its name through the alias of its own table.
        if (!qualifier.empty() && qualifier != "excluded" && qualifier != target.visible_name) continue;
        rename_reference(reference);
        // Which table has the column depends on the other tables.
        if (qualifier.empty()
                ? is_new_name || reference.block_number != target.block_number || tables.size() > 1
                : count_tables(qualifier, write.range) > (qualifier == "excluded" ? 0 : 1))
          source.discard();
      }
    }
  }

  TransactionContext& context_;
  const std::string stored_name_;  // In lower case.
  const QualifiedName name_;
  const int64_t relation_oid_;
  std::vector<std::string> columns_;
  std::set<std::string> row_functions_;  // The stored names of the functions that return its rows.
  std::set<std::string> bare_names_;     // Of the relation and of those functions.
};

}  // namespace

void follow_table_rename(TransactionContext& context, const std::string& table,
                         const QualifiedName& new_name) {
  const QualifiedName name = split_stored_name(context.schema, table);
  edit_queries(context, {name.name},
               [&](EditedSource& source) { rename_table_uses(source, name, new_name); });
  edit_expressions(context, context.schema.find_table_oid(table), name.name,
                   [](EditedSource& source, const ReferenceUse& reference) {
                     if (!source.get_qualifier(reference).empty())
                       source.replace_range({reference.range.begin, reference.range.end - 1}, "");
                   });
}

void follow_type_rename(TransactionContext& context, const std::string& type, const QualifiedName& new_name) {
  const std::string bare_name = split_stored_name(context.schema, type).name;
  // A built-in type hides an unqualified name.
  const auto is_built_in = [](const std::string& name) {
    return parse_written_type(name).type != Type::kUnknown;
  };
  const auto rename_type = [&](ObjectKind kind, std::string& text) {
    if (!has_name(text, bare_name)) return false;
    EditedSource source({.kind = kind, .source = text});
    for (const ObjectPosition& position : source.get_names().objects) {
      if (position.role == NameRole::kType && (position.has_schema || !is_built_in(bare_name)) &&
          equals_ignoring_case(get_stored_name(source.get_cursor(), position), type))
        source.replace_range(get_name_range(position), new_name.format_text(is_built_in(new_name.name)));
    }
    const std::string old_text = std::exchange(text, source.render_text());
    return text != old_text;
  };
  for (CatalogEntry& entry : context.schema.get_store().list_entries()) {
    bool is_changed = rename_type(entry.kind, entry.source);
    if (entry.kind == kDomain && entry.has_property(property::kDomainDefault))
      is_changed |= rename_type(kColumn, entry.properties[property::kDomainDefault]);
    if (is_changed) context.schema.get_store().update_entry(entry);
  }
}

void follow_new_columns(TransactionContext& context, const CatalogEntry& relation,
                        std::span<const std::string> new_names) {
  for (const std::string& name : new_names) check_new_column_unbound(context, relation, name);
  RelationChange(context, relation).add_columns(new_names);
}

void follow_column_rename(TransactionContext& context, const CatalogEntry& relation,
                          const std::string& column, const std::string& new_name) {
  check_new_column_unbound(context, relation, new_name);
  RelationChange(context, relation).rename_column(column, new_name);
  edit_expressions(context, relation.oid, column, [&](EditedSource& source, const ReferenceUse& reference) {
    if (has_last_name(source.get_cursor(), reference, column))
      source.replace_range(reference.range, quote_identifier(new_name));
  });
}

void follow_column_drop(TransactionContext& context, const CatalogEntry& relation,
                        const std::string& column) {
  RelationChange(context, relation).drop_column(column);
}

std::vector<SchemaObject> list_whole_row_users(TransactionContext& context, const std::string& relation) {
  CatalogStore& store = context.schema.get_store();
  std::vector<SchemaObject> objects = context.schema.list_objects();
  std::erase_if(objects, [&](const SchemaObject& object) {
    if (object.sql.find(kRecordCall) == std::string::npos || !mentions_name(object, relation)) return true;
    if (object.type == "trigger") return false;
    const EditedSource source(store.find_entry({kView}, object.name).value());
    if (source.is_discarded()) return !reads_relation(object, relation);
    return !RelationChange(context, store.find_entry({kTable, kView}, relation).value())
                .has_whole_row(source);
  });
  return objects;
}

}  // namespace quorate::sql
