#include "sql/schema/object_drop.h"

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/source_names.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/table_names.h"
#include "sql/procedure.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/dependents.h"
#include "sql/schema/domain_definition.h"
#include "sql/schema/function_definition.h"
#include "sql/schema/materialized_views.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/sqlite_definition.h"
#include "sql/schema/table_columns.h"
#include "sql/schema/table_constraints.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

// Drops the objects of one statement. They may depend on each other.
class Dropper {
 public:
  Dropper(TransactionContext& context, std::vector<CatalogEntry> targets, bool cascades)
      : context_(context),
        store_(context.schema.get_store()),
        targets_(std::move(targets)),
        cascades_(cascades) {}

  void drop_targets() {
    for (const CatalogEntry& target : targets_) drop_entry(target);
  }

 private:
  void drop_entry(const CatalogEntry& entry) {
    // An earlier object may have taken it along.
    if (entry.oid != kPublicSchemaOid && !store_.find_entry({entry.kind}, entry.name)) return;
    if (const auto table = is_materialized_query(entry)
                               ? store_.find_entry({kTable}, get_materialized_name(entry.name))
                               : std::nullopt)
      return drop_entry(*table);
    const std::string change = fmt::format(R"(drop {} "{}")", describe_kind(entry.kind), entry.name);
    release_functions(entry, change);
    switch (entry.kind) {
      case kTable:
      case kView:
        release_relation(entry, change);
        break;
      case kIndex:
        release_index(entry, change);
        break;
      case kSequence:
        if (entry.has_property(property::kIdentity))
          throw SqlException(kDependentObjectsStillExist,
                             fmt::format("cannot {} because an identity column requires it", change));
        release_sequence(context_, entry, change, cascades_);
        break;
      case kEnum:
        release_enum(entry, change);
        break;
      case kDomain:
        for (const auto& [table, column] :
             list_domain_columns(context_, entry, change, list_dropped_oids())) {
          check_may_drop(change, "table", table.name);
          drop_column(context_, table, column.name, cascades_);
        }
        break;
      case kFunction:
        for (const SchemaObject& user : list_function_users(context_, entry, change, list_dropped_oids()))
          drop_dependent(change, user.type == "view" ? kView : kTrigger, user.name);
        break;
      case kSchema:
        release_schema(entry, change);
        break;
      default:
        break;
    }
    if (const std::optional<SchemaObject> object = find_object(entry)) run_sqlite_drop(context_, *object);
    if (entry.kind == kProcedure) drop_procedure(context_, {.name = entry.name});
    store_.remove_entry(entry);
    if (entry.oid == kPublicSchemaOid)
      store_.add_entry(
          {.oid = entry.oid, .kind = kSchema, .name = entry.name, .properties = {{property::kDropped, ""}}});
    context_.schema.clear();
    if (is_materialized_view(entry))
      drop_entry(store_.find_entry({kView}, get_query_name(entry.name)).value());
  }

  // The objects that the statement drops in any case.
  std::set<int64_t> list_dropped_oids() const {
    std::set<int64_t> oids = bound_oids_;
    oids.insert(postponed_oids_.begin(), postponed_oids_.end());
    return oids;
  }

  std::optional<SchemaObject> find_object(const CatalogEntry& entry) const {
    for (SchemaObject& object : context_.schema.list_objects()) {
      if (object.type == describe_kind(entry.kind) && equals_ignoring_case(object.name, entry.name))
        return std::move(object);
    }
    return std::nullopt;
  }

  void check_may_drop(const std::string& change, std::string_view type, const std::string& name) const {
    if (!cascades_ && find_by_name(targets_, name) == nullptr) throw_dependent_error(change, type, name);
  }

  void drop_dependent(const std::string& change, ObjectKind kind, const std::string& name) {
    const std::optional<CatalogEntry> entry = store_.find_entry({kind}, name);
    const bool is_query = entry && is_materialized_query(*entry);
    check_may_drop(change, is_query ? "materialized view" : describe_kind(kind),
                   is_query ? get_materialized_name(name) : name);
    if (entry) drop_entry(*entry);
  }

  void release_functions(const CatalogEntry& entry, const std::string& change) {
    // Functions may call each other, and a table's default may call one that reads the table.
    if (std::ranges::count(std::array{kTable, kView, kSequence, kEnum, kDomain, kFunction}, entry.kind) ==
            0 ||
        !bound_oids_.insert(entry.oid).second)
      return;
    for (const CatalogEntry& function : list_bound_functions(context_, entry)) {
      if (!postponed_oids_.contains(function.oid)) drop_dependent(change, kFunction, function.name);
    }
  }

  void release_relation(const CatalogEntry& relation, const std::string& change) {
    // An earlier release's views may read each other.
    if (!visited_oids_.insert(relation.oid).second) return;
    for (const SchemaObject& object : context_.schema.list_objects()) {
      if (object.type == "view" && !equals_ignoring_case(object.name, relation.name) &&
          reads_relation(object, relation.name))
        drop_dependent(change, kView, object.name);
    }
    if (relation.kind != kTable) return;
    for (const auto& [child, key] : list_key_references(context_, relation.name)) {
      if (equals_ignoring_case(child, relation.name)) continue;
      check_may_drop(change, "table", child);
      drop_constraint(context_, child, key.name, /*cascades=*/false);
    }
    for (const CatalogEntry& sequence : store_.list_children(relation.oid, kSequence))
      release_sequence(context_, sequence, change, cascades_, &relation);
  }

  void release_index(const CatalogEntry& index, const std::string& change) {
    const SchemaObject object = find_object(index).value();
    if (const auto columns = find_unique_columns(object))
      release_unique_key(context_, object.table_name, *columns, /*is_primary=*/false, change, cascades_);
  }

  void release_enum(const CatalogEntry& entry, const std::string& change) {
    const auto type = static_cast<Type>(entry.oid);
    const auto is_dropped_type = [&](Type other) { return other == type || other == get_array_type(type); };
    for (const SchemaObject& object : context_.schema.list_objects()) {
      const ResolvedColumns results = object.type == "view"
                                          ? parse_view_summary(object.sql).value_or(ViewSummary()).columns
                                          : ResolvedColumns();
      const auto mentions_type = [&](Type other) { return has_name(object.sql, format_enum_name(other)); };
      if ((object.type == "view" && (mentions_type(type) || mentions_type(get_array_type(type)))) ||
          std::ranges::any_of(results, is_dropped_type,
                              [](const ResolvedColumn& column) { return column.type.declared.type; }))
        drop_dependent(change, kView, object.name);
    }
    for (const CatalogEntry& domain : store_.list_children(0, kDomain)) {
      if (is_dropped_type(get_base_type(context_.schema, domain).type))
        drop_dependent(change, kDomain, domain.name);
    }
    for (const CatalogEntry& table : store_.list_children(0, kTable)) {
      for (const TableColumn& column : std::vector(context_.schema.find_table(table.name)->columns)) {
        if (!is_dropped_type(column.type.type)) continue;
        check_may_drop(change, "table", table.name);
        drop_column(context_, table, column.name, cascades_);
      }
      release_casts(table, entry, change);
    }
  }

  // Those to the enum `type` in the checks, the indexes and the columns' expressions of `table`.
  void release_casts(const CatalogEntry& table, const CatalogEntry& type, const std::string& change) {
    for (const CatalogEntry& part : store_.list_children(table.oid)) {
      if (part.kind == kTrigger || !list_named_objects(part, NameRole::kType).contains(to_lower(type.name)) ||
          !store_.find_child(table.oid, part.kind, part.name))
        continue;
      check_may_drop(change, "table", table.name);
      if (part.kind == kIndex) {
        drop_entry(part);
      } else if (part.kind == kConstraint) {
        drop_constraint(context_, table.name, part.name, cascades_);
      } else if (find_by_name(context_.schema.find_table(table.name)->columns, part.name)->is_generated) {
        drop_column(context_, table, part.name, cascades_);
      } else {
        set_column_default(context_, table, part.name, "");
      }
    }
  }

  void release_schema(const CatalogEntry& schema, const std::string& change) {
    const std::vector<CatalogEntry> entries = store_.list_children(0);
    // A bound function must not be dropped before the other tables of the schema that call it.
    for (const CatalogEntry& entry : entries) {
      if ((entry.kind == kFunction || entry.kind == kDomain) &&
          is_schema_member(context_, entry, schema.name))
        postponed_oids_.insert(entry.oid);
    }
    // Functions and types go last, since tables and views may use them.
    for (const bool drops_functions : {false, true}) {
      for (const CatalogEntry& entry : entries) {
        if ((entry.kind == kFunction || entry.kind == kDomain || entry.kind == kEnum) != drops_functions)
          continue;
        if (entry.kind == kDefaultPrivileges && entry.name == schema.name) store_.remove_entry(entry);
        if (is_schema_member(context_, entry, schema.name)) drop_dependent(change, entry.kind, entry.name);
      }
    }
  }

  TransactionContext& context_;
  CatalogStore& store_;
  const std::vector<CatalogEntry> targets_;
  const bool cascades_;
  std::set<int64_t> visited_oids_;
  std::set<int64_t> bound_oids_;      // The objects whose functions have been released.
  std::set<int64_t> postponed_oids_;  // The functions and domains of the dropped schemas.
};

ObjectKind get_dropped_kind(const Token& keyword) {
  for (const ObjectKind kind :
       {kTable, kView, kIndex, kTrigger, kSequence, kEnum, kDomain, kExtension, kFunction}) {
    if (keyword.is(describe_kind(kind))) return kind;
  }
  return kSchema;
}

// Returns nothing if `if_exists` skips it.
std::optional<CatalogEntry> find_target(TransactionContext& context, ObjectKind kind, const std::string& name,
                                        bool if_exists) {
  if (std::optional<CatalogEntry> entry = context.schema.get_store().find_entry({kind}, name)) return entry;
  if (kind == kSchema && name == kPublicSchema) return CatalogEntry{kPublicSchemaOid, kSchema, 0, name};
  if (const std::optional<CatalogEntry> other = kind == kTrigger || kind == kEnum || kind == kDomain ||
                                                        kind == kSchema || kind == kExtension ||
                                                        kind == kFunction
                                                    ? std::nullopt
                                                    : find_relation_entry(context, name)) {
    if (kind != kIndex || other->kind != kKey) return get_relation_entry(context, name, {kind});
    throw SqlException(Error{.sqlstate = kDependentObjectsStillExist,
                             .message = fmt::format("cannot drop index {} because a constraint requires it",
                                                    quote_for_message(name)),
                             .hint = "Use ALTER TABLE ... DROP CONSTRAINT."});
  }
  if (if_exists) return std::nullopt;
  const bool is_relation = kind == kTable || kind == kView || kind == kSequence;
  throw SqlException(is_relation         ? sqlstate::kUndefinedTable
                     : kind == kFunction ? sqlstate::kUndefinedFunction
                     : kind == kSchema   ? sqlstate::kInvalidSchemaName
                                         : sqlstate::kUndefinedObject,
                     fmt::format("{} {} does not exist", describe_kind(kind), quote_for_message(name)));
}

}  // namespace

void drop_objects(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("DROP");
  const bool is_materialized = cursor.accept_sequence({"MATERIALIZED", "VIEW"});
  const ObjectKind kind = is_materialized ? kTable : get_dropped_kind(cursor.read_token());
  if (kind == kIndex) cursor.accept_token("CONCURRENTLY");
  const bool if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  std::vector<CatalogEntry> targets;
  do {
    const std::string name = read_qualified_name(cursor).get_stored_name();
    std::optional<CatalogEntry> target = find_target(context, kind, name, if_exists);
    if (target && is_materialized) get_materialized_view(context, name);
    if (target && !is_materialized) check_not_materialized(*target);
    if (kind == kFunction && cursor.peek_token().is("(")) cursor.skip_parentheses();
    // The names of triggers are unique in the database, so the table only has to match.
    if (kind == kTrigger && cursor.accept_token("ON")) {
      const std::optional<CatalogEntry> table =
          find_relation_entry(context, read_qualified_name(cursor).get_stored_name());
      if (target && (!table || table->oid != target->parent_oid)) target.reset();
      if (!target && !if_exists)
        throw SqlException(sqlstate::kUndefinedObject,
                           fmt::format("the table has no trigger {}", quote_for_message(name)));
    }
    if (target) targets.push_back(std::move(*target));
  } while (cursor.accept_token(","));
  const bool cascades = read_cascade(cursor);
  cursor.expect_end();
  Dropper(context, std::move(targets), cascades).drop_targets();
}

void drop_dependent_object(TransactionContext& context, const SchemaObject& object) {
  if (auto entry =
          context.schema.get_store().find_entry({object.type == "view" ? kView : kTrigger}, object.name))
    Dropper(context, {std::move(*entry)}, /*cascades=*/true).drop_targets();
}

void drop_dependent_function(TransactionContext& context, const CatalogEntry& function) {
  Dropper(context, {function}, /*cascades=*/true).drop_targets();
}

}  // namespace quorate::sql
