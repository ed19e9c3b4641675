#include "sql/long_changes/load_plan.h"

#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/load_store.h"
#include "sql/long_changes/row_tracker.h"
#include "sql/writes/constraint_timing.h"

namespace quorate::sql {
namespace {

using enum TableLockMode;

bool is_primary_key(SchemaCache& schema, const std::string& table, const std::vector<std::string>& columns) {
  const Table* definition = schema.find_table(table);
  return definition != nullptr && std::ranges::all_of(columns, [&](const std::string& name) {
           return std::ranges::any_of(definition->columns, [&](const TableColumn& column) {
             return column.is_key && equals_ignoring_case(column.name, name);
           });
         });
}

// Adds the views that the definition or the triggers of `table` may read, directly or through other views.
// SQLite does not report a view of which a statement reads no column.
void add_named_views(SchemaCache& schema, const std::string& table, std::set<std::string>& views) {
  for (const SchemaObject& object : schema.list_table_objects(table)) {
    if (object.type != "trigger" && object.type != "view") continue;
    for (const CatalogEntry& view : schema.list_catalog_entries(0, ObjectKind::kView)) {
      if (has_name(object.sql, view.name) && views.insert(view.name).second)
        add_named_views(schema, view.name, views);
    }
  }
}

std::vector<TableLock> list_locks(SchemaCache& schema, const std::string& target,
                                  const PreparedStatement& insert) {
  std::map<std::string, TableLockMode> modes;
  const auto add_lock = [&](const std::string& table, TableLockMode mode) {
    TableLockMode& strongest = modes.try_emplace(to_lower(table), mode).first->second;
    strongest = std::max(strongest, mode);
  };
  const TableTraits& target_traits = schema.get_traits(target);
  for (const std::string& table : insert.queried_tables) add_lock(table, kContents);
  std::set<std::string> views;
  for (const std::string& table : insert.written_tables) {
    add_lock(table, kFork);
    add_named_views(schema, table, views);
    for (const ForeignKey& key : schema.get_traits(table).foreign_keys)
      add_lock(key.parent, is_primary_key(schema, key.parent, key.parent_columns) ? kPrimaryKeys : kRows);
    // The load may then remove the parent of a new row.
    if (target_traits.has_trigger || target_traits.may_replace_rows) {
      for (const std::string& child : schema.list_referring_tables(table)) add_lock(child, kContents);
    }
  }
  for (const std::string& view : views) add_lock(view, kContents);
  std::vector<TableLock> locks;
  for (const auto& [table, mode] : modes) {
    if (schema.find_table(table) != nullptr) locks.push_back({table, mode});
  }
  return locks;
}

// Their effects are in no tree of the load, and so could not be undone.
bool calls_job_or_sequence_function(const SchemaObject& object) {
  return has_token(object.sql, [](const Token& token, const Token& next) {
    return token.is_any({"enqueue", "enqueue_unique", "retry_job", "delete_job", "setval"}) && next.is("(");
  });
}

bool lacks_autoincrement_counter(TransactionContext& context, const std::string& table) {
  int is_autoincrement = 0;
  for (const TableColumn& column : context.schema.find_table(table)->columns) {
    if (!column.is_key) continue;
    sqlite3_table_column_metadata(context.connection.get_handle(), "main", table.c_str(), column.name.c_str(),
                                  nullptr, nullptr, nullptr, nullptr, &is_autoincrement);
  }
  return is_autoincrement != 0 &&
         context.connection.run_query("SELECT 1 FROM sqlite_sequence WHERE name = ?1 COLLATE NOCASE", {table})
             .empty();
}

// Also completes `definition` for a table that the block has emptied.
std::string find_obstacle(TransactionContext& context, LoadDefinition& definition) {
  const TableTraits& traits = context.schema.get_traits(definition.table);
  if (traits.has_self_reference && (traits.has_trigger || traits.may_replace_rows))
    return "its table has both a foreign key to itself and a trigger or a REPLACE clause";
  for (const auto& [table, mode] : definition.locks) {
    if (mode == kFork &&
        std::ranges::any_of(context.schema.list_table_objects(table), calls_job_or_sequence_function))
      return fmt::format("the table \"{}\" has a trigger or a default that calls setval or changes jobs",
                         table);
    // SQLite counts violations, and a step cannot lower the count of the client's block.
    if (mode == kFork && has_deferred_violation(context) &&
        !context.schema.list_referring_tables(table).empty())
      return "its transaction has rows that violate a deferred foreign key";
    const auto written = std::ranges::find_if(context.block_written_tables, [&](const auto& entry) {
      return equals_ignoring_case(entry.first, table);
    });
    // The load reads a reloaded table in the earlier load's forks.
    if (written == context.block_written_tables.end() ||
        (written->second == BlockWrite::kReloaded && mode != kFork))
      continue;
    if (table != definition.table ||
        !context.connection.run_query(fmt::format("SELECT 1 FROM {} LIMIT 1", quote_identifier(table)))
             .empty())
      return fmt::format("its transaction has already written the table \"{}\"", table);
    if (lacks_autoincrement_counter(context, table))
      definition.restarted_sequences.push_back({kAutoincrementCounter});
    definition.starts_empty = true;
  }
  return "";
}

// The first counters of the sequences from which the load may draw values for the rows of `lock.table`.
std::vector<std::string> list_drawn_counters(SchemaCache& schema, const TableLock& lock) {
  std::vector<std::string> counters;
  const Table* table = schema.find_table(lock.table);
  if (lock.mode != kFork || table == nullptr) return counters;
  for (const TableColumn& column : table->columns) {
    if (const auto sequence = find_column_sequence(table->name, column.name, column.default_expression))
      counters.push_back(sequence->counter);
  }
  for (const SchemaObject& object : schema.list_table_objects(lock.table)) {
    for (const std::string& name : list_drawn_sequences(object.sql)) {
      if (const auto sequence = find_sequence(schema, name)) counters.push_back(sequence->counter);
    }
  }
  return counters;
}

std::vector<RestartedSequence> list_restarted_sequences(TransactionContext& context,
                                                        std::span<const TableLock> locks) {
  std::vector<RestartedSequence> sequences;
  for (const TableLock& lock : locks) {
    for (const std::string& first_counter : list_drawn_counters(context.schema, lock)) {
      const SequenceState& state = context.schema.get_sequence_state(first_counter);
      if (std::ranges::count(context.sequences.restart_counters, state.counter) != 0)
        sequences.push_back({first_counter, state.counter, state.offset});
    }
  }
  return sequences;
}

// A row stores an enum value as its label.
void add_enum_labels(Hasher& hasher, SchemaCache& schema, const Table& table) {
  for (const TableColumn& column : table.columns) {
    if (const EnumType* type = schema.find_enum(column.type.type)) {
      for (const auto& [label, position] : type->positions) hasher.add_values(label, position);
    }
  }
}

void add_definitions(Hasher& hasher, SchemaCache& schema, const TableLock& lock) {
  for (const SchemaObject& object : schema.list_table_objects(lock.table))
    hasher.add_values(object.name, object.sql);
  const Table* table = schema.find_table(lock.table);
  if (lock.mode != kFork || table == nullptr) return;
  hasher.add_values(schema.list_referring_tables(lock.table));
  add_enum_labels(hasher, schema, *table);
  for (const std::string& counter : list_drawn_counters(schema, lock)) {
    const SequenceOptions& options = schema.get_counter_options(counter);
    hasher.add_values(counter, options.increment, options.get_minimum(), options.get_maximum(),
                      options.is_cyclic);
  }
}

// Also covers the table's OID, the root pages, the enums that its triggers and checks use, and the positions
// of the sequences. Only the transaction that publishes `id` may restart those, since the load has drawn from
// its states.
Digest hash_table_storage(TransactionContext& context, LoadId id, const TableLock& lock) {
  Hasher hasher;
  add_definitions(hasher, context.schema, lock);
  for (const auto& [name, root] : list_trees(context, lock.table)) hasher.add_values(root);
  hasher.add_values(context.schema.find_table_oid(lock.table));
  for (const SchemaObject& object : context.schema.list_table_objects(lock.table)) {
    if (lock.mode == kFork || object.type == "view")
      hasher.add_values(describe_named_enums(context.schema, object.sql));
  }
  const LoadLocks& locks = context.rows.get_load_locks();
  if (locks.is_enforced() && std::ranges::count(locks.list_published_ids(), id) == 0) {
    for (const std::string& counter : list_drawn_counters(context.schema, lock))
      hasher.add_values(context.schema.get_sequence_state(counter).counter);
  }
  return hasher.take_digest();
}

}  // namespace

LoadPlan plan_load(TransactionContext& context, const std::string& table, const CompiledStatement& insert) {
  LoadPlan plan{.definition = {to_lower(table), list_locks(context.schema, table, insert.get_prepared())},
                .columns = insert.get_translation().columns};
  plan.definition.schema_digest = hash_locked_definitions(context, plan.definition.locks);
  plan.definition.restarted_sequences = list_restarted_sequences(context, plan.definition.locks);
  plan.obstacle = find_obstacle(context, plan.definition);
  plan.has_deferred_key = std::ranges::any_of(plan.definition.locks, [&](const TableLock& lock) {
    return lock.mode == kFork && context.schema.get_traits(lock.table).has_deferred_key;
  });
  for (const LoadLocks::Load& load : context.rows.get_load_locks().list_loads())
    plan.unpublished_load_ids.push_back(load.id);
  plan.violated_load_ids = context.rows.get_load_locks().get_violated_ids();
  return plan;
}

Digest hash_locked_definitions(TransactionContext& context, std::span<const TableLock> locks) {
  Hasher hasher;
  for (const TableLock& lock : locks) add_definitions(hasher, context.schema, lock);
  return hasher.take_digest();
}

void guard_locked_definitions(TransactionContext& context, absl::FunctionRef<void()> change_schema) {
  LoadLocks& locks = context.rows.get_load_locks();
  struct LockDigest {
    LoadId id = 0;
    TableLock lock;
    Digest digest{};
  };
  std::vector<LockDigest> digests;
  for (const LoadLocks::Load& load : locks.list_loads()) {
    for (const TableLock& lock : load.definition.locks)
      digests.push_back({load.id, lock, hash_table_storage(context, load.id, lock)});
  }
  change_schema();
  if (!digests.empty()) context.schema.clear();
  for (const auto& [id, lock, digest] : digests) {
    if (hash_table_storage(context, id, lock) != digest) locks.report_schema_conflict(id, lock.table);
  }
}

}  // namespace quorate::sql
