#include "sql/schema/domain_definition.h"

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/dependents.h"
#include "sql/schema/function_definition.h"
#include "sql/schema/grants.h"
#include "sql/schema/table_constraints.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

// A column whose type a statement declares or changes.
struct TypedColumn {
  std::string name;
  std::optional<CatalogEntry> domain;
  bool is_new = false;
};

std::string format_hidden_check(const CatalogEntry& domain, const CatalogEntry& check,
                                const CatalogEntry& column) {
  return fmt::format("CONSTRAINT {} CHECK ({})",
                     quote_identifier(format_hidden_check_name(domain.name, check.name, column.number)),
                     format_domain_condition(check, quote_identifier(column.name)));
}

// Adds a check, or with the empty `name` NOT NULL, to `domain` and to its columns.
void add_check(TransactionContext& context, const CatalogEntry& domain, std::string name,
               std::string_view condition, bool is_valid) {
  CatalogStore& store = context.schema.get_store();
  if (store.find_child(domain.oid, kConstraint, name)) {
    if (name.empty()) return;
    throw SqlException(sqlstate::kDuplicateObject,
                       fmt::format("constraint {} of the domain already exists", quote_for_message(name)));
  }
  CatalogEntry check{.kind = kConstraint,
                     .parent_oid = domain.oid,
                     .name = std::move(name),
                     .source = simplify_string_forms(condition)};
  if (has_token(condition, [](const Token& token, const Token&) { return token.is("SELECT"); }))
    throw SqlException(sqlstate::kFeatureNotSupported, "cannot use subquery in check constraint");
  translate_generated_definition(
      context, "SELECT 1 WHERE " + format_domain_condition(check, "(" + domain.source + ")"));
  check.source = pin_time_constants(context.schema, domain, check);
  if (!is_valid) check.properties[property::kNotValid];
  store.add_entry(check);
  for (const auto& [table, column] : list_domain_columns(context, domain, "add a constraint to the domain"))
    add_constraint(context, table.name, format_hidden_check(domain, check, column), is_valid);
}

void remove_check(TransactionContext& context, const CatalogEntry& domain, const std::string& name,
                  bool if_exists) {
  const std::optional<CatalogEntry> check =
      context.schema.get_store().find_child(domain.oid, kConstraint, name);
  if (!check && if_exists) return;
  if (!check)
    throw SqlException(sqlstate::kUndefinedObject,
                       fmt::format("constraint {} of the domain does not exist", quote_for_message(name)));
  for (const auto& [table, column] : list_domain_columns(context, domain, "drop a constraint of the domain"))
    drop_constraint(context, table.name, format_hidden_check_name(domain.name, check->name, column.number),
                    /*cascades=*/false);
  context.schema.get_store().remove_entry(*check);
}

void read_constraint(TransactionContext& context, const CatalogEntry& domain, TokenCursor& cursor) {
  std::string name = cursor.accept_token("CONSTRAINT") ? cursor.read_name() : "";
  if (cursor.accept_token("NULL")) return;
  if (cursor.accept_sequence({"NOT", "NULL"}))
    return add_check(context, domain, "", "VALUE IS NOT NULL", true);
  cursor.expect_token("CHECK");
  cursor.expect_token("(");
  const std::string_view condition = cursor.get_text(skip_terms_until(cursor, {}));
  cursor.expect_token(")");
  if (name.empty()) {
    name = generate_object_name(
        split_stored_name(context.schema, domain.name).name, {}, "check", [&](const std::string& candidate) {
          return context.schema.get_store().find_child(domain.oid, kConstraint, candidate).has_value();
        });
  }
  add_check(context, domain, std::move(name), condition, !cursor.accept_sequence({"NOT", "VALID"}));
}

// Appends the edits that replace each domain with its base type and its default.
std::vector<TypedColumn> list_typed_columns(TransactionContext& context, TokenCursor& cursor,
                                            const ParsedNames& names, std::vector<TextEdit>& edits) {
  std::vector<TypedColumn> columns;
  for (const auto& [name_index, index, is_new] : names.column_types) {
    const TypedColumn& column = columns.emplace_back(fold_identifier(cursor.get_token(name_index)),
                                                     find_domain(context.schema, cursor, index), is_new);
    if (!column.domain) continue;
    const uint32_t end = index + (cursor.get_token(index + 1).is(".") ? 3 : 1);
    cursor.set_index(end);
    std::string text = format_written_type(
        context.schema,
        find_user_type(context.schema, column.domain->name, cursor.peek_token().is_any({"[", "ARRAY"})));
    do {
      skip_terms_until(cursor, {",", "DEFAULT", "GENERATED"});
    } while (cursor.get_token(cursor.get_index() - 1).is("SET") &&
             cursor.accept_token("DEFAULT"));  // The action of a foreign key.
    if (is_new && column.domain->has_property(property::kDomainDefault) &&
        !cursor.peek_token().is_any({"DEFAULT", "GENERATED"}))
      text += " DEFAULT " + column.domain->get_property(property::kDomainDefault);
    edits.push_back({{index, end}, std::move(text)});
  }
  return columns;
}

}  // namespace

void create_domain(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "DOMAIN"});
  const QualifiedName name = read_qualified_name(cursor);
  check_type_name_free(context, name);
  cursor.accept_token("AS");
  if (find_domain(context.schema, cursor, cursor.get_index()))
    cursor.throw_unsupported(cursor.get_index(), "a domain of a domain");
  cursor.set_type_lookup(
      [&](const std::string& type, bool is_array) { return find_user_type(context.schema, type, is_array); });
  const std::string base_type = format_written_type(context.schema, cursor.read_type());
  if (base_type.empty()) cursor.throw_syntax_error();
  CatalogStore& store = context.schema.get_store();
  CatalogEntry domain =
      store.add_entry({.kind = kDomain, .name = name.get_stored_name(), .source = "NULL::" + base_type});
  while (!cursor.is_at_end()) {
    if (cursor.peek_token().is("COLLATE"))
      cursor.throw_unsupported(cursor.get_index(), "a collation of a domain");
    if (!cursor.accept_token("DEFAULT")) {
      read_constraint(context, domain, cursor);
      continue;
    }
    const uint32_t begin = cursor.get_index();
    skip_term(cursor);
    skip_terms_until(cursor, {"CONSTRAINT", "NOT", "NULL", "CHECK", "COLLATE"});
    const std::string value = simplify_string_forms(cursor.get_text(cursor.get_range_from(begin)));
    translate_generated_definition(context, fmt::format("SELECT CAST({} AS {})", value, base_type));
    domain.properties[property::kDomainDefault] =
        pin_time_constants(context.schema, domain, {.kind = kColumn, .source = value});
    store.update_entry(domain);
  }
}

void alter_domain(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "DOMAIN"});
  CatalogEntry domain = get_named_entry(context, kDomain, read_qualified_name(cursor).get_stored_name());
  if (cursor.accept_token("ADD") || (cursor.peek_token(1).is("NOT") && cursor.accept_token("SET"))) {
    read_constraint(context, domain, cursor);
  } else if (cursor.accept_sequence({"DROP", "NOT", "NULL"})) {
    remove_check(context, domain, "", /*if_exists=*/true);
  } else if (cursor.accept_sequence({"DROP", "CONSTRAINT"})) {
    const bool if_exists = cursor.accept_sequence({"IF", "EXISTS"});
    remove_check(context, domain, cursor.read_folded_name(), if_exists);
    read_cascade(cursor);
  } else if (!accept_owner_change(context, domain, cursor)) {
    cursor.throw_unsupported(cursor.get_index(), "this form of ALTER DOMAIN");
  }
}

std::vector<std::pair<CatalogEntry, CatalogEntry>> list_domain_columns(
    TransactionContext& context, const CatalogEntry& domain, std::string_view change,
    const std::set<int64_t>& dropped_oids) {
  const std::vector<CatalogEntry> entries = context.schema.get_store().list_entries();
  std::vector<std::pair<CatalogEntry, CatalogEntry>> columns;
  for (const CatalogEntry& entry : entries) {
    if (entry.get_property(property::kDomainOid) == std::to_string(domain.oid))
      columns.emplace_back(*std::ranges::find(entries, entry.parent_oid, &CatalogEntry::oid), entry);
    if (dropped_oids.contains(entry.oid) || dropped_oids.contains(entry.parent_oid) ||
        !list_named_objects(entry, NameRole::kType).contains(to_lower(domain.name)))
      continue;
    // A function's casts, also those of its arguments, are copied only into the definitions that call it.
    if (entry.kind != kFunction) throw_dependent_error(change, describe_kind(entry.kind), entry.name);
    for (const SchemaObject& user : list_function_users(context, entry, change, dropped_oids))
      throw_dependent_error(change, user.type, user.name);
  }
  return columns;
}

bool run_with_base_types(TransactionContext& context, std::string_view text,
                         absl::FunctionRef<void(const std::string&)> run_statement) {
  CatalogStore& store = context.schema.get_store();
  if (!store.has_table() || store.list_children(0, kDomain).empty()) return false;
  TokenCursor cursor(text);
  std::vector<TextEdit> edits;
  const ParsedNames names = parse_names(cursor, TextSyntax::kStatement);
  std::vector<TypedColumn> columns = list_typed_columns(context, cursor, names, edits);
  if (columns.empty()) return false;
  cursor.set_index(names.objects.front().index);
  const QualifiedName table_name = read_qualified_name(cursor);
  const auto find_column = [&](const TypedColumn& column) {
    const std::optional<CatalogEntry> table = store.find_entry({kTable}, table_name.get_stored_name());
    return table ? store.find_child(table->oid, kColumn, column.name) : std::nullopt;
  };
  const auto store_column = [&](const CatalogEntry& column) {
    context.connection.run_as_ddl([&] { store.update_entry(column); });
  };
  const auto alter_table = [&](const std::string& action) {
    run_statement(fmt::format("ALTER TABLE {} {}", table_name.format_text(), action));
  };
  for (const TypedColumn& column : columns) {
    std::optional<CatalogEntry> entry = column.is_new ? std::nullopt : find_column(column);
    if (!entry || entry->properties.erase(property::kDomainOid) == 0) continue;
    store_column(*entry);
    for (const CatalogEntry& check : store.list_children(entry->parent_oid, kConstraint)) {
      if (is_hidden_check(check.name) && check.name.ends_with(fmt::format(" {}", entry->number)))
        alter_table("DROP CONSTRAINT " + quote_identifier(check.name));
    }
  }
  if (edits.empty()) return false;
  const int64_t first_oid = store.read_next_oid();
  run_statement(apply_text_edits(cursor, edits));
  for (const TypedColumn& column : columns) {
    std::optional<CatalogEntry> entry = column.domain ? find_column(column) : std::nullopt;
    if (!entry || (column.is_new && entry->oid < first_oid)) continue;  // IF NOT EXISTS has skipped it.
    entry->properties[property::kDomainOid] = std::to_string(column.domain->oid);
    store_column(*entry);
    for (const CatalogEntry& check : store.list_children(column.domain->oid))
      alter_table("ADD " + format_hidden_check(*column.domain, check, *entry));
  }
  return true;
}

}  // namespace quorate::sql
